"""When the machine or the server is at fault, the command ends, and its message says so."""
import os
import re
import signal
import subprocess
import textwrap

import pytest

from harness import FABLOCK, PATIENCE, fablock

SANITIZED = bool(os.environ.get("FABLOCK_SANITIZE"))


def in_namespaces(script, folder):
    """Runs a script as root of a private mount table and network, and gives what it printed."""
    unshare = "unshare --map-root-user --mount --net --pid --fork --mount-proc --kill-child".split()
    if subprocess.run([*unshare, "true"], capture_output=True).returncode != 0:
        pytest.skip("this system allows no private namespaces")
    loopback_up = ("import fcntl, socket, struct; "
                   "fcntl.ioctl(socket.socket(), 0x8914, struct.pack('16sH22x', b'lo', 1))")  # SIOCSIFFLAGS
    path = f"{os.path.dirname(FABLOCK)}:{os.environ['PATH']}"
    done = subprocess.run([*unshare, "bash", "-ec", f'/usr/bin/python3 -c "{loopback_up}"\n{script}'],
                          cwd=folder, env=os.environ | {"PATH": path}, timeout=PATIENCE, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert done.returncode == 0, done.stdout
    return done.stdout


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "stopped"])
def test_a_dead_server_is_named_and_no_other_owner_is_blamed(regions, blow):
    region = regions(served=True)
    appender = region.start("append", "--lines", "--json", "-w", 1, region, "events")
    appender.stdin.write(b"row\n")
    assert appender.stdout.readline()
    region.server.send_signal(blow)
    os.waitid(os.P_PID, region.server.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
    newcomer = region.start("truncate", "-w", 1, region, "events")
    for said in appender.communicate(b"row\n", PATIENCE)[1], newcomer.communicate(b"", PATIENCE)[1]:
        assert region.name.removeprefix("tcp://").encode() in said and b"another owner" not in said


def test_an_append_to_a_server_whose_disk_is_full_says_so_and_works_once_there_is_room(tmp_path):
    said = in_namespaces("""
        mkdir disk; mount -t tmpfs -o size=48m small disk
        fablock init disk/pool --size 1G --domains 4 --peers 4 --dead-after-ms 60000
        fablock serve disk/pool --listen 127.0.0.1:7411 >served 2>&1 &
        until grep -q tcp: served; do sleep 0.05; done
        echo first | fablock append tcp://127.0.0.1:7411 events
        cat /dev/zero >disk/ballast 2>/dev/null || true
        head -c 30M /dev/zero | tr '\\0' x | fablock append tcp://127.0.0.1:7411 events || echo "status $?"
        rm disk/ballast
        echo second | fablock append tcp://127.0.0.1:7411 events
        fablock cat tcp://127.0.0.1:7411 events""", tmp_path)
    assert re.search(r"disk is full.*\nstatus \d+\nfirst\nsecond\n$", said), said


def test_a_client_that_the_kernel_connects_to_itself_finds_no_server(tmp_path):
    said = in_namespaces("""
        # The kernel tries the odd ports first, so a call gets 7411 unless another call still has it.
        echo 7411 7450 >/proc/sys/net/ipv4/ip_local_port_range
        seq -s , 7413 2 7450 >/proc/sys/net/ipv4/ip_local_reserved_ports
        fablock status tcp://127.0.0.1:7411 || echo "status $?"
        fablock init pool --size 16M --domains 4
        sed '/serving pool/q' <(fablock serve pool --listen 127.0.0.1:7411 2>&1)""", tmp_path)
    assert re.search(r"refused.*\nstatus 69\n.*serving pool", said, re.DOTALL), said


@pytest.mark.parametrize("caller", [
    "fablock status tcp://127.0.0.1:7411",
    "grep -q relaying <(fablock relay tcp://127.0.0.1:7411 2>&1); fablock status tcp://127.0.0.1:7411",
    "fablock serve copy --mirror 1 --cluster tcp://127.0.0.1:7411+127.0.0.1:7412+127.0.0.1:7413",
], ids=["client", "relay", "mirror"])
def test_outgoing_connection_keeps_server_from_its_port(caller, tmp_path):
    (tmp_path / "callee.py").write_text(textwrap.dedent("""
        import signal, socket
        listener = socket.create_server(("127.0.0.1", 7411))
        connection, (_, port) = listener.accept()
        print(port, flush=True)
        signal.pause()"""))
    said = in_namespaces(f"""
        fablock init pool --size 16M --domains 4
        exec 3< <(/usr/bin/python3 callee.py)
        until grep -q ':1CF3 00000000:0000 0A' /proc/net/tcp; do sleep 0.05; done  # 7411 listens.
        ({caller}) >/dev/null 2>&1 &
        read -r port <&3
        sed '/serving pool/q' <(fablock serve pool --listen 127.0.0.1:$port 2>&1)""", tmp_path)
    assert "serving pool" in said, said


def test_a_secret_that_everybody_can_read_is_pointed_out(regions, tmp_path):
    region, secret = regions(), tmp_path / "secret"
    secret.write_text("sixteen bytes or more")
    secret.chmod(0o644)
    server = region.start("serve", region, "--listen", "127.0.0.1:0", "--secret-file", secret)
    assert b"can read the secret" in server.stderr.readline()


@pytest.mark.skipif(SANITIZED, reason="a sanitizer has memory of its own")
def test_a_large_row_is_printed_as_json_in_little_more_memory_than_its_own(regions):
    region, size = regions(domains=1), 64 << 20
    fablock("append", region, "large", stdin=b"\xff" * size)
    cat = region.start("cat", "--json", region, "large", stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(cat.pid, 0)
    assert status == 0
    assert usage.ru_maxrss << 10 < 3 * size  # The region's own pages count too.
