# sandboxed-client-behind-relay-never-reconnects

State: fixed.

**Found by** a model that tried to break the fix for [stranger-on-dead-mirrors-port-takes-writes](stranger-on-dead-mirrors-port-takes-writes.md), which had caused it.

**How it showed.** A client that may not open netlink sockets refused its own restarted server for good, once it had used a relay.

**Cause.** Such a client took every server for one that hides its user. That passed while it knew no other, but the relay then told it the true one.

**Fix.** A process that may not ask the kernel makes no check, as with a server on another machine. A stranger cannot bring that about.

**Test.** `test_sandboxed_client_behind_relay_never_reconnects` in `tests/bugs/test_dead_routes.py`.

**Cost.** Such a client or relay is not protected from a stranger on its server's port. It needs a secret.
