# server-refuses-service-in-its-group

State: partly fixed.

**Found by** a model that tested the operator's tools.

**How it showed.** A process had the region's group from its service manager, and could use the file by path. A server with no secret refused it, and said that it may not read the file.

**Cause.** The kernel tells a server only the user of a TCP socket, so the server looks the groups up in its own database.

**Fix.** The error now says that. To admit such a process, the server would have to find it among all of the machine's, which it often may not see.

Such a search was weighed and not built. Only a server that runs as root could make it. And a socket outlives `exec`, so a user could hand it to a setuid or setgid program, whose groups would then be taken for the caller's. A Unix socket gives the groups safely, but is a new transport.

**Test.** `test_server_refuses_service_in_its_group` in `tests/bugs/test_server_users.py`. It is an expected failure.
