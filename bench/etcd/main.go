// The benchmark's job on etcd's own lock recipe, for comparison. journal/word-server-0.1.md says how to run it.
//
// As etcd's documentation advises, a peer has one client, a worker keeps one session for the whole run, and
// the append is a transaction that checks that the lock is still held. A row's key has its lock's
// revision, which spares etcd the read of a tail. A wait ends when the lock is held.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand"
	"os"
	"sort"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/clientv3"
	"go.etcd.io/etcd/clientv3/concurrency"
)

var (
	endpoints = flag.String("endpoints", "127.0.0.1:2379", "the members of an empty cluster, with commas between")
	part      = flag.Int("part", 0, "this machine's number; part 0 reports for all")
	parts     = flag.Int("parts", 1, "machines")
	peers     = flag.Int("peers", 64, "clients, over all machines")
	workers   = flag.Int("workers", 32, "sessions in each client")
	domains   = flag.Int("domains", 4096, "locks")
	rate      = flag.Float64("rate", 1000, "appends a second, over all peers")
	zipf      = flag.Float64("zipf", 0.99, "skew of the locks' popularity; 0 is uniform")
	length    = flag.Duration("length", 5*time.Second, "length of the load")
	timeout   = flag.Duration("timeout", 2*time.Second, "deadline of each lock")
)

// What one worker, one machine or the whole run has seen.
type tally struct {
	WaitsMicroseconds []int64
	Appends, Misses   int
	InDoubt           int
	Seconds           float64
}

func (total *tally) add(other tally) {
	total.WaitsMicroseconds = append(total.WaitsMicroseconds, other.WaitsMicroseconds...)
	total.Appends += other.Appends
	total.Misses += other.Misses
	total.InDoubt += other.InDoubt
	total.Seconds = math.Max(total.Seconds, other.Seconds)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// Running sums of the domains' weights.
func popularity() []float64 {
	sums := make([]float64, *domains)
	sum := 0.0
	for rank := range sums {
		sum += math.Pow(float64(rank+1), -*zipf)
		sums[rank] = sum
	}
	return sums
}

func appendRow(session *concurrency.Session, domain int, intended time.Time, seen *tally) {
	mutex := concurrency.NewMutex(session, fmt.Sprintf("lock/%d", domain))
	bounded, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	err := mutex.Lock(bounded)
	seen.WaitsMicroseconds = append(seen.WaitsMicroseconds, time.Since(intended).Microseconds())
	if err != nil {
		seen.Misses++
		return
	}
	key := fmt.Sprintf("column/%d/%016x/%x", domain, mutex.Header().Revision, session.Lease())
	row := clientv3.OpPut(key, strings.Repeat("x", 64))
	reply, err := session.Client().Txn(context.Background()).If(mutex.IsOwner()).Then(row).Commit()
	switch {
	case err != nil:
		seen.InDoubt++
	case reply.Succeeded:
		seen.Appends++
	default:
		seen.Misses++
	}
	for mutex.Unlock(context.Background()) != nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// Open loop: a request's wait runs from the time at which it should have started.
func work(session *concurrency.Session, seed int, start time.Time, sums []float64) (seen tally) {
	chance := rand.New(rand.NewSource(int64(seed)))
	meanGap := float64(time.Second) * float64(*peers**workers) / *rate
	for at := time.Duration(0); ; {
		if at += time.Duration(chance.ExpFloat64() * meanGap); at >= *length {
			return seen
		}
		if time.Since(start) > *length+*timeout {
			seen.WaitsMicroseconds = append(seen.WaitsMicroseconds, (time.Since(start) - at).Microseconds())
			seen.Misses++
			continue
		}
		time.Sleep(time.Until(start.Add(at)))
		appendRow(session, sort.SearchFloat64s(sums, chance.Float64()*sums[len(sums)-1]), start.Add(at), &seen)
		seen.Seconds = math.Max(time.Since(start).Seconds(), length.Seconds())
	}
}

// Stores `value` for this part, and waits until every part has stored one.
func meet(client *clientv3.Client, topic string, value []byte) {
	must(client.Put(context.Background(), fmt.Sprintf("%s/%d", topic, *part), string(value)))
	for count(client, topic) < *parts {
		time.Sleep(20 * time.Millisecond)
	}
}

func count(client *clientv3.Client, topic string) int {
	return int(must(client.Get(context.Background(), topic+"/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count)
}

func report(client *clientv3.Client) {
	var total tally
	for _, stored := range must(client.Get(context.Background(), "tally/", clientv3.WithPrefix())).Kvs {
		var one tally
		must(0, json.Unmarshal(stored.Value, &one))
		total.add(one)
	}
	waits := total.WaitsMicroseconds
	sort.Slice(waits, func(i, j int) bool { return waits[i] < waits[j] })
	rows := count(client, "column")
	fmt.Println(string(must(json.Marshal(map[string]any{
		"acquires_per_s": float64(total.Appends) / total.Seconds, "timeouts": total.Misses,
		"wait_p50_us": waits[len(waits)/2], "wait_p99_us": waits[len(waits)*99/100],
		"appends": total.Appends, "rows": rows}))))
	if rows < total.Appends || rows > total.Appends+total.InDoubt {
		os.Exit(1)
	}
}

func main() {
	flag.Parse()
	var sessions []*concurrency.Session
	for peer := *part; peer < *peers; peer += *parts {
		client := must(clientv3.New(clientv3.Config{Endpoints: strings.Split(*endpoints, ",")}))
		for worker := 0; worker < *workers; worker++ {
			sessions = append(sessions, must(concurrency.NewSession(client)))
		}
	}
	client, sums := sessions[0].Client(), popularity()
	meet(client, "ready", nil)

	start := time.Now()
	tallies := make([]tally, len(sessions))
	var running sync.WaitGroup
	for number, session := range sessions {
		running.Add(1)
		go func(number int, session *concurrency.Session) {
			defer running.Done()
			tallies[number] = work(session, number**parts+*part, start, sums)
		}(number, session)
	}
	running.Wait()

	var mine tally
	for _, one := range tallies {
		mine.add(one)
	}
	meet(client, "tally", must(json.Marshal(mine)))
	if *part == 0 {
		report(client)
	}
}
