// The one interface between the library and shared memory. It has no read-modify-write.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "fablock/options.hpp"
#include "platform/fail.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

using Address = std::uint64_t;  // Bytes from the start of the region.
using Seat = std::uint32_t;
inline constexpr Seat kNoSeat = ~Seat{0};
using Life = std::uint32_t;  // A seat's first life is 1.

inline constexpr std::size_t kLineBytes = 64;
using Line = std::array<std::uint64_t, kLineBytes / sizeof(std::uint64_t)>;
using LateLine = std::function<Line()>;  // Waits for a read that is under way, and gives a copy of the line.

// Every format keeps the table's id here. A pool needs it only to name the table's jobs.
inline constexpr Address kTableIdAddress = 16;

struct AddressRange {
  Address begin = 0;
  Address end = 0;

  bool operator==(const AddressRange&) const = default;
};

// Bytes to read, and where to put them.
struct Copy {
  Address address = 0;
  std::span<std::byte> into{};
};
using Copies = std::span<const Copy>;

// Bytes to write, and where.
struct Post {
  Address address = 0;
  std::span<const std::byte> bytes{};
};

using Stripes = std::uint64_t;  // A bit for each.
inline constexpr Stripes kEveryStripe = ~Stripes{0};
constexpr Stripes only_stripe(std::uint32_t stripe) { return Stripes{1} << stripe; }

// Each office has a seat for its steward, beyond the peers'. It is valid on the office's stripe only.
inline constexpr std::uint32_t kOfficeSeatsOfAStripe = 16;
constexpr Seat office_seat(std::uint32_t stripe, std::uint32_t shard = 0) {
  return kMaxPeers + stripe * kOfficeSeatsOfAStripe + shard;
}
constexpr bool is_office_seat(Seat seat) { return seat >= kMaxPeers && seat != kNoSeat; }
constexpr std::uint32_t stripe_of_office_seat(Seat seat) {
  return (seat - kMaxPeers) / kOfficeSeatsOfAStripe;
}

class BatchStream;
// Over a network a stream answers in order. So the side one is for batches that must not wait behind the main
// one's, which also carries the life's loads and stores. They have no order but what tickets give them.
enum class StreamKind : std::uint8_t { main, side };

// One life's path to the memory, through a cache that nothing keeps coherent.
//
//   To publish:     store, flush, fence.
//   To read fresh:  invalidate, fence, load. The fence between a publish and the invalidate matters too.
//
// Only an aligned 8-byte word is atomic, and a write-back covers its whole line. docs/fabric.md lists all
// else that may happen. Any thread may call any method; a fence orders the calling thread's own accesses.
//
// Once the life is revoked nothing that it stores lands, a load that starts later throws Errc::revoked, and
// so does complete(). Any call may throw it sooner. A back end that is unsure whether a write landed throws
// Errc::revoked from then on, and the library revokes that life before it takes another.
class Fabric {
 public:
  virtual ~Fabric() = default;

  virtual void load(Address address, std::span<std::byte> into) = 0;
  virtual void store(Address address, std::span<const std::byte> bytes) = 0;
  virtual void flush(Address address, std::size_t size) = 0;
  // Also says that a load follows, so that lines invalidated together can be fetched together.
  virtual void invalidate(Address address, std::size_t size) = 0;
  // Earlier flushes and invalidations take effect before any later access. Over a network they may still be
  // waiting to travel with the next load.
  virtual void fence() = 0;
  // Lets those accesses travel now, and waits for nothing.
  virtual void dispatch() {}
  // A fence that returns only when the flushes have landed and the life still had access after them.
  virtual void complete() = 0;
  // A load can see a store that another peer of this host has not flushed yet, and that other hosts therefore
  // cannot. This writes such a line back, so call it before acting in their sight on what was loaded.
  // It also fails if a revocation overtook that load, which may then have seen the seat's next life.
  virtual void secure(Address line) {
    invalidate(line, kLineBytes);
    complete();
  }

  // Stores and flushes each, in no order. Where every store waits for the memory, these share the waits.
  virtual void post_all(std::span<const Post> posts) {
    for (const Post& post : posts) {
      store(post.address, post.bytes);
      flush(post.address, post.bytes.size());
    }
  }

  // A write-back covers whole lines, so this comes before a store that begins or ends inside one.
  void refresh_edges(AddressRange range) {
    if ((range.begin | range.end) % kLineBytes == 0) return;
    for (const Address edge : {range.begin, range.end}) {
      if (edge % kLineBytes != 0) invalidate(edge - edge % kLineBytes, kLineBytes);
    }
    fence();
  }

  // Stores and flushes zeros over whole words of one stripe's data, and gives their space back where the back
  // end can. Like any write it may be left half done, and never lands after the life's revocation.
  virtual void discard(Address address, std::uint64_t size) {
    static constexpr std::array<std::byte, 4096> kZeros{};
    if (size != 0) refresh_edges({address, address + size});
    for (const Address end = address + size; address < end;) {
      const std::size_t piece = std::min<std::uint64_t>(kZeros.size() - address % kLineBytes, end - address);
      store(address, std::span(kZeros).first(piece));
      flush(address, piece);
      address += piece;
    }
  }

  // Where a file is mapped, makes sure that no store to the range will meet a full disk, or fails as one
  // would.
  virtual void reserve(Address /*address*/, std::size_t /*size*/) {}

  // A fresh read that comes before the thread's later accesses, though the thread does not wait for it until
  // it calls the result. So a line can be read and then overwritten in one round trip.
  virtual LateLine read_later(Address line) {
    invalidate(line, kLineBytes);
    fence();
    Line found;
    load(line, std::as_writable_bytes(std::span(found)));
    return [found] { return found; };
  }

  // Fresh reads in one stripe, each group after the one before it. Over a network they share a round trip.
  virtual void read_in_order(std::span<const Copies> groups) {
    for (const Copies group : groups) {
      for (const Copy& copy : group) invalidate(copy.address, copy.into.size());
      fence();
      for (const Copy& copy : group) load(copy.address, copy.into);
    }
  }

  // Bounds the calling thread's waits for a back end that has stopped answering: past `deadline`, load() and
  // complete() may throw Errc::timeout. What the thread had flushed still lands, in order and before anything
  // that this life does later, or else the life ends.
  virtual void set_deadline(Time /*deadline*/) {}
  virtual Time deadline() const { return kNever; }
  // The stripes where the calling thread's writes are still on their way, so that its accesses to the others
  // must wait. Only a network has any.
  virtual Stripes followed() { return 0; }
  // A fence, after which the thread's accesses wait for every write that this life has made to those stripes,
  // and no longer for its own to the others. Those still land.
  virtual void follow(Stripes /*stripes*/) {}
  // Waits until the thread may store there, and can time out as a load does. A store cannot: it would stay
  // queued behind the silent stripe, and every other thread's accesses to its own would wait behind it.
  virtual void catch_up(Address /*address*/) {}
  // From now on the calling thread's accesses do not queue behind those of other threads. For heartbeats.
  virtual void expedite() {}
  // Whether such an access has been sent to a server and not answered yet. It never waits.
  virtual bool heartbeat_unanswered() const { return false; }
  // Whether that stripe has yet to answer a write of this life. It never waits.
  virtual bool write_unanswered(std::uint32_t /*stripe*/) const { return false; }
  // Ends the attachment: every wait on it, now or later, throws Errc::revoked. Only a network has such waits.
  virtual void shut() {}
  // Names a server that has kept this life waiting for longer than is usual, if one has. It never waits.
  virtual std::string trouble() const { return {}; }

  // Call open_stream() of batch_stream.hpp instead. Null if a batch is best made by the calls above.
  virtual std::shared_ptr<BatchStream> own_stream(std::uint32_t /*stripe*/, StreamKind /*kind*/) {
    return nullptr;
  }
};

// Fixed when a pool is made. The region is `stripes` equal address ranges, each starting with `table_bytes`
// of lock-table lines and going on with domains' data.
struct PoolSpec {
  Backend backend = Backend::shim;
  Profile profile = Profile::serial;
  std::uint32_t seats = 0;
  std::uint32_t stripes = 1;
  std::uint64_t stripe_bytes = 0;
  std::uint64_t table_bytes = 0;

  std::uint64_t size() const { return stripes * stripe_bytes; }
  bool is_table(Address address) const { return address % stripe_bytes < table_bytes; }
  // Above the number of every seat, whether a peer's or an office's.
  Seat seat_limit() const { return office_seat(stripes); }
  // Whether they are all peers' seats, or all of one stripe's offices.
  bool has_seats(Seat first, std::size_t count = 1) const {
    return first + count <= seats ||
           (backend != Backend::direct && is_office_seat(first) && first < seat_limit() &&
            first + count <= office_seat(stripe_of_office_seat(first) + 1));
  }
  void require_seats(Seat first, std::size_t count = 1) const {
    if (!has_seats(first, count)) {
      fail(Errc::invalid_argument, "seat ", first + count - 1, " is not among the region's ", seats);
    }
  }
  bool operator==(const PoolSpec&) const = default;
};

// What a back end declares about itself. It steers waiting and fast paths, never safety.
struct Costs {
  bool network = false;        // Each wait is a round trip, far dearer than the accesses that share it.
  bool cheap_batches = false;  // A further line of a batch costs a small part of the first.
  // A store may rewrite this many aligned bytes, so two writers must not share them.
  std::uint32_t store_granule = kLineBytes;
  Duration access{600};     // A typical fresh read. Over a network it is measured, and so it drifts.
  Duration next_line{600};  // Each further line of a batch.
  // Other peers may be on a network though this one is not. Only a simulated region mixes the two.
  bool remote_peers = false;
};

enum class Cause : std::uint8_t { none, left, silent, exited, link_lost, by_operator, reformatted, restored };

// Revoking this life retires the seat, which a new format does to the pool that it replaces.
inline constexpr Life kRetiredLife = ~Life{0};

// Lives of a seat end in order, so the newest revocation stands for all before it.
struct Revocation {
  Life life = 0;
  Seat by = kNoSeat;  // `by` and `cause` are for people. They pick no winner.
  Cause cause = Cause::none;

  // What is stored of `by`: a steward has no seat that people know.
  constexpr Seat by_peer() const { return is_office_seat(by) ? kNoSeat : by; }
};

// How much later than one peer another may find a stripe's new server.
inline constexpr Duration kRecoverySpread = std::chrono::milliseconds(250);

using StartName = std::uint64_t;  // A hash, which is only ever compared.

// The shared memory and its control plane. Thread-safe, and it outlives the Fabrics that it gives out.
// A call that cannot reach the memory throws Errc::unavailable within a bounded time.
class Pool {
 public:
  virtual ~Pool() = default;

  virtual const PoolSpec& spec() const = 0;
  virtual Costs costs() const = 0;
  // When this process last found the memory again, after a failover, a server's restart or a broken
  // connection. Every peer was cut off with it, so silence before kRecoverySpread past this accuses nobody.
  // It reads no memory and never waits.
  virtual Time recovered_at() const { return Time::min(); }
  // As crowd_factor_of(). A crowd waits longer for a slow server, since its calls would make that slower.
  virtual void note_crowd(int /*factor*/) {}
  // Whether its peer is one of a crowd, and has a part in no domain. The stripes are then seldom asked
  // anything.
  virtual void note_quiet(bool /*quiet*/) {}
  // Differs after each start at which the memory may have come back from a snapshot: of a server, of a
  // mirror's lead, or of a file's machine. Processes agree on it. It is 0 for memory that has no such starts.
  virtual StartName start_name() const { return 0; }
  // While a life beats, the stripes after the first are asked now and then. These say whether one has left
  // that unanswered for so long, and for how long it has answered without a break. They never wait.
  virtual bool silent_for(std::uint32_t /*stripe*/, Duration /*length*/) const { return false; }
  virtual Duration answering_for(std::uint32_t /*stripe*/) { return {}; }

  // Whether that stripe's offices have seats, which the calls below then take like any other. It never waits.
  // They have none where a revocation would kill the process, or while a mirror is of an earlier release.
  virtual bool has_office_seats(std::uint32_t /*stripe*/) const { return false; }
  // Whether its server says that a steward runs beside it. It never waits either.
  virtual bool has_standby_steward(std::uint32_t /*stripe*/) const { return false; }

  // Access as that life. Several joiners may attach as the same one. Null if this process may never sit
  // there, or not now: real hardware gives seats to hosts.
  virtual std::unique_ptr<Fabric> attach(Seat seat, Life life) = 0;
  // Access with no seat, which cannot store and is charged nothing.
  virtual std::unique_ptr<Fabric> observe() = 0;
  // Access with no seat, which nothing revokes. Only for writing a table that no peer can be using,
  // or a line on which a late write is harmless.
  virtual std::unique_ptr<Fabric> administer() = 0;

  // Where a file stands in for the memory, waits until the disk has every write that has landed.
  virtual void persist() {}
  // The same for one range, so that it does not wait for what others keep writing elsewhere.
  virtual void persist_part(AddressRange /*range*/) {}

  // Whether its lives end only because its path has stopped leading to its file, which may pass.
  virtual bool awaits_its_path() const { return false; }
  // The same, and the path does lead there again.
  virtual bool has_its_path_back() const { return false; }
  // Lets such a pool be joined again. It fails if another region has used the path meanwhile.
  virtual void resume() {}

  // The first stretch of a range of one stripe's data that may hold anything but zeros. It may stop short of
  // more. If there is none, it is empty and at the range's end. Only a sparse file can tell.
  virtual AddressRange next_written(AddressRange within) { return within; }

  // Ends the seat's lives up to `revocation.life`. Idempotent. It may return before the revocation is
  // complete, and then needs calling again until read_revocations() shows it.
  virtual void revoke(Seat seat, Revocation revocation) = 0;
  // The same, but it waits for no answer, so that several revocations can travel together.
  virtual void post_revocation(Seat seat, Revocation revocation) { revoke(seat, revocation); }
  // The completed revocations of seats `first` onward: no write of those lives can land any more.
  virtual void read_revocations(Seat first, std::span<Revocation> into) = 0;
  // The same for writes to one stripe, and it needs no other. They may still land on the others.
  virtual void read_revocations_on(std::uint32_t /*stripe*/, Seat first, std::span<Revocation> into) {
    read_revocations(first, into);
  }
  // Why a revocation of this seat has not completed, for an operator. Empty if none is held up.
  virtual std::string revocation_obstacle(Seat /*seat*/) { return {}; }

  // Such a seat cannot be attached or revoked, and shows no revocation.
  bool lacks(Seat seat) const {
    return is_office_seat(seat) && !has_office_seats(stripe_of_office_seat(seat));
  }
  Life revoked_through(Seat seat) {
    Revocation revocation;
    read_revocations(seat, {&revocation, 1});
    return revocation.life;
  }
};

}  // namespace fablock::detail
