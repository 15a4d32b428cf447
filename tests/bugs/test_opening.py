"""An open waits for its servers until its timeout, and names the true cause when it fails."""
import os

from known import promised
from scene import FABLOCK
from servers import Server

POLICY = ("openssl_conf = all\n[all]\nssl_conf = tls\n"
          "[tls]\nsystem_default = old\n[old]\nMaxProtocol = TLSv1.2\n")


def test_tls_policy_blames_secret(scene):
    secret, policy = scene.folder / "secret", scene.folder / "openssl.cnf"
    secret.touch(0o600)
    secret.write_text(os.urandom(24).hex())
    policy.write_text(POLICY)
    url = Server(scene, scene.region(), "--memory", "--secret-file", secret).start().url
    status, said = scene.start("env", f"OPENSSL_CONF={policy}", FABLOCK, "ls", "--secret-file", secret,
                               url).finish()
    promised(status != 0 and "OpenSSL configuration" in said and "different secrets" not in said, said)


def test_open_waits_for_a_server_that_starts_late(scene):
    server = Server(scene, scene.region(), "--memory")
    peer = scene.python("print('opening'); fablock.Table(sys.argv[1], join_timeout=600)", server.url)
    peer.expect("opening")
    assert scene.attempt("ls", server.url)[0] == os.EX_UNAVAILABLE  # A tool takes no seat, and gives up soon.
    server.start()
    status, said = peer.finish()
    promised(status == 0, said)


def test_lease_fails_opening(scene):
    """A file server holds such a lease on a file that it has read, and gives it up when it is asked."""
    holder = scene.python("""
        import fcntl
        file = os.open(sys.argv[1], os.O_RDONLY)
        signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK))
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        print("leased")
        sys.stdin.read()
    """, region := scene.region())
    holder.expect("leased")
    promised((ending := scene.attempt("append", region, "events", stdin="row")) == (0, ""), ending)
