# stranger-on-dead-mirrors-port-takes-writes

State: fixed.

**Found by** a model that followed up other testers' leads.

**How it showed.** Three mirrors ran on loopback with no secret, and the leader died. Another user, who could not read the region, listened on its port and said yes to everything. A running
peer sent it data, and up to 34 confirmed writes were in no mirror. A lone server's port could be taken in the same way.

**Cause.** A client believed any welcome that had the region's number, which its own attach had just given away. Only servers asked the kernel who owns the other end of a connection.

**Fix.** A server with no secret now tells each client its file's owner, mode and access list. From its first welcome on, a pool believes nothing from a server until the kernel has said
whose socket it is. That must be root, the client's own user, a user who serves one of its stripes, or one who may write the file. Any other counts as a server that is down, and the error names the user.
A relay asks the kernel about its trunk, and passes the answer to each client. At the opening of a mirrored region, another user's server is borne out only by a mirror of the same user, or by one that names it as its leader.

| Option | Why not |
|---|---|
| Keep the region's number out of the attach | Whoever may read the region knows it |
| Hold the attach back until the check has passed | It was built. It hung behind a proxy that greets only with its first reply, and an attach has nothing that gives a stranger any right |
| Believe only root and the client's own user | The manual lets other users in by the file's mode, and they would all be refused |
| Believe only the user of the first server | Mirrors may belong to different users, and a failover would then never end |

**A slip.** The first version sent the access as a text. A client makes each text printable, which turned the mode into one that let everybody write. The case caught it.

**What is left.** A process that opens a lone server's URL has only that URL. If another user answers there, the bytes and the socket's owner are just what they would be if that user were the
rightful server, who has let this one in by the file's mode. So no rule can refuse the one and admit the other. The same holds if two of three mirrors' ports are taken. A secret covers both.

**Tests.** `test_stranger_on_dead_mirrors_port_takes_writes` and its neighbours in `tests/bugs/test_taken_ports.py`, for mirrors, a lone server, a relay, and mirrors of three users.

**Cost.** With no secret, each connection costs a question to the kernel. The attach and the welcome each use a byte that was zero. A server of an earlier release, or
one whose access list has over 62 entries, tells no access, so its clients follow it only to servers of the same user, of their own, or of root. The relay's socket has a new name.
