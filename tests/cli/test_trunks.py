"""Servers that have a secret, whose clients therefore use trunks."""
import json
import pathlib
import signal
import subprocess

import pytest

from harness import PATIENCE, eventually, fablock


@pytest.fixture(autouse=True)
def secret(tmp_path: pathlib.Path, monkeypatch: pytest.MonkeyPatch) -> None:
    path = tmp_path / "secret"
    path.touch(0o600)
    path.write_text("a secret of more than sixteen bytes")
    monkeypatch.setenv("FABLOCK_SECRET_FILE", str(path))


def test_one_port_reaches_every_stripe_of_its_process(regions):
    region = regions(options=("--stripes", 3))
    server = region.start("serve", region.path, "--listen", "127.0.0.1:0", "--memory", "--threads", 1)
    url = server.stdout.readline().split()[-1].decode()
    one_port = "tcp://" + ",".join(3 * [url.rpartition(",")[2]])
    for name in "abc":
        fablock("append", one_port, name, stdin=name.encode())
    assert [fablock("cat", url, name).stdout for name in "abc"] == [b"a", b"b", b"c"]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_job_and_its_rows_outlast_their_leader(regions, fault):
    region = regions(options=("--mirrors", 3, "--stripes", 1))
    region.name = "tcp://" + "+".join(region.reserve_address() for _ in range(3))
    servers = [region.start("serve", region.path + (f".{mirror}" if mirror else ""), "--mirror", mirror,
                            "--cluster", region, "--memory", "--threads", 1, stderr=subprocess.DEVNULL)
               for mirror in range(3)]
    holder = region.hold("job")
    fablock("append", region, "orders", stdin=b"before\n")

    def settled_roles() -> list[str] | None:
        said = fablock("status", "--json", region, status=None).stdout
        roles = [mirror["role"] for mirror in json.loads(said or "{}").get("mirrors", [])]
        return roles if sorted(roles) == ["follower", "follower", "leader"] else None

    servers[eventually(settled_roles).index("leader")].send_signal(fault)
    fablock("append", region, "orders", stdin=b"after\n")
    assert fablock("cat", region, "orders").stdout == b"before\nafter\n"
    holder.stdin.close()
    assert holder.wait(PATIENCE) == 0
