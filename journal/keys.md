# Keys

## The problem

A trial as a platform engineer found that a remote reader needed the one secret, which also allowed `rm`. Changing that secret stopped the cluster.

## Where the keys live

| Option | Verdict |
|---|---|
| In the region, changed through the mirrors' log | One command would reach every server. But a mirror needs keys before it has a region, a restore would bring removed keys back, and each stripe's log would need them |
| **In each server's secret file** | Chosen. Operators already copy that file, and no stored format changes. The price is one copy to every server for each step |

TLS names a pre-shared key by an identity, which servers used to ignore. It now carries the key's name, so the handshake has no new message. A name that a server lacks gets a random key, and so fails just as a wrong key does.

A read-only key reuses what a local user with read access already had. The socket's thread marks its attaches, and the core refuses every write and revocation. So those readers also share one connection's worth of a stripe, which may be too little for a large export.

## Which key a server calls with

| Option | Verdict |
|---|---|
| The oldest | Removing it on one server shuts out the two mirrors that still call with it |
| The newest | Between the first server's copy and the last one's, a mirror that reconnects is refused |
| The server lists its keys in its greeting | The caller must wait for that, which is one more round trip, and 32 bytes hold few names |
| **The one that `fablock key use` has put first** | Chosen. It takes one more step, and no moment has a pair of servers with no key in common |

## Running clients

A client reads its file again only after a refusal, and calls again if the key has changed. Reading it before each handshake would put a file system in the way of heartbeats.
A server reads its own each second, and at once for a name that it lacks. Neither follows a plain secret, since a new one there has always meant the next start.

`test_keys.py` replaces the key of three mirrors under two running jobs. The one whose file was replaced keeps its lock, every append succeeds, and the other job is ended. It shares one file among the mirrors, so a rollout that is uneven was only argued.

A relay refuses a read-only key, since servers would see only the relay's. It does not drop a program whose key it has lost. Such a program has the relay's own user, and could read the relay's file.
