# outgoing-connection-keeps-server-from-its-port

State: fixed.

**Who found it.** CI, which refused the second pass of stage 4 for one run of `test_a_client_that_the_kernel_connects_to_itself_finds_no_server`, under the thread sanitizer.

**How it showed.** `fablock status` found no server, and ended. `fablock serve` then failed with "Address already in use", and would have done so for a minute.

**Cause.** The kernel picks the port of an outgoing connection, and may pick that of a local server that is down. A client that found itself connected to itself reset that connection. But a call that was given up before its handler ran was closed in the ordinary way, and left the port in `TIME_WAIT`.
That was only the narrowest case. Any outgoing connection of a client, a relay or a mirror kept a server from its port for as long as it lasted, since Linux shares a port only if both sockets ask for that. It needs a server's port to be in the kernel's range, as those of `--listen HOST:0` and `fablock cluster` are.

**Fix.** Clients, relays and mirrors each had their own way to connect, and only the clients' reset a connection to itself. All now use `dial()`, which also sets `SO_REUSEADDR`. Another program's connection can still take the port.

**Test.** `test_outgoing_connection_keeps_server_from_its_port` failed for each of the three without the fix. With each `connect` slowed by 20 ms to 1.1 s under `strace`, CI's scene failed in 8 runs of 8 before, and in none after.

The test that CI failed rested on luck in two more ways. It gave the server one second to start, and now waits for its line. It left the kernel one port, so two calls that overlapped gave "Cannot assign requested address". Now the first call still gets the server's port, in 57 tries of 57, and a second gets another.

**Cost.** One system call for each connection.

**Not chosen.** Setting `SO_LINGER` before the call would have mended CI's case alone, and servers would have seen resets from callers that only gave up.
