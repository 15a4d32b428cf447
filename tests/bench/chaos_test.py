"""Real processes under SIGKILL and SIGSTOP, at a load scaled to the machine. Only safety is asserted."""

import json
import os
import signal
import socket
import subprocess
import threading
import time

import pytest

PEERS = min(max(len(os.sched_getaffinity(0)), 4), 16)
FAULTS = "--faults kill,pause,restart --fault-rate 12"
POOL = "--pool-gb 16"  # The thread sanitizer has no room to map 2 TB.
PARTS = "--peers 4 --workers 2 --domains 8 --rate 400 --seconds 3"


@pytest.mark.parametrize("flags", [
    f"--fabric shm --peers {PEERS} --rate {PEERS * 1000} --column-bytes 65536",
    f"--fabric shm --peers 4 --workers 3 --rate {PEERS * 500}",
    "--fabric shm --peers 4 --rate 1000 --busy 1",
    f"--fabric shm --api submit --peers {PEERS} --rate {PEERS * 1000} --column-bytes 65536",
    "--fabric tcp --api submit --servers 2 --peers 4 --rate 2000",
    "--fabric tcp --peers 4 --rate 500",
])
def test_killed_and_paused_processes_break_no_promise(bench, flags, tmp_path):
    report = bench.report(f"{flags} --domains 32 --seconds 3 {FAULTS} {POOL} --directory", tmp_path)
    assert report["violations"] == 0
    assert report["appends_verified"] > 0
    assert report["revocations"] > 0
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("fabric", ["shm", "tcp"])
def test_a_mix_under_faults_breaks_no_promise(bench, fabric, tmp_path):
    flags = f"--mix --fabric {fabric} --peers 4 --domains 32 --rate 2000 --seconds 2 --faults kill,pause"
    report = bench.report(f"{flags} --fault-rate 2 {POOL} --directory", tmp_path)
    assert report["violations"] == 0
    assert report["appends_verified"] > 0
    assert report["rows_dropped_unread"] == 0
    assert list(report["mix_p99_us"]) == ["lock", "truncate", "append", "large", "joint", "create"]


def test_lost_paused_old_and_empty_mirrors_lose_no_row(bench, tmp_path):
    flags = "--fabric tcp --mirrors 3 --api submit --peers 4 --domains 16 --rate 1000 --seconds 8"
    report = bench.report(f"{flags} --faults server --dead-after-ms 5000 {POOL} --directory", tmp_path)
    assert report["appends_verified"] == report["appends"] == report["requests"] > 0
    assert report["faults"]["server"] > 0
    assert (report["revocations"], report["dirty_grants"]) == (0, 0)
    assert not list(tmp_path.iterdir())


def test_killed_and_paused_stewards_lose_no_row_and_harm_no_peer(bench, tmp_path):
    flags = "--fabric tcp --api submit --peers 4 --domains 16 --rate 2000 --seconds 1.5 --timeout-ms 60000"
    report = bench.report(f"{flags} --faults steward --dead-after-ms 5000 {POOL} --directory", tmp_path)
    assert report["appends_verified"] == report["appends"] == report["requests"] > 0
    assert report["faults"]["steward_killed"] > 0
    assert (report["revocations"], report["dirty_grants"]) == (0, 0)


@pytest.mark.parametrize("api", ["lock", "submit"])
def test_a_peer_that_the_direct_back_end_kills_is_started_again(bench, tmp_path, api):
    trace = tmp_path / "trace.csv"
    trace.write_text("at_us,peer,op,domains,bytes,hold_us\n0,0,append,a,8,0\n0,1,append,a,8,0\n"
                     "100000,0,pause,,,2000000\n200000,1,append,a,8,0\n2100000,0,append,a,8,0\n")
    report = bench.report(f"--fabric shm --direct --api {api} --dead-after-ms 300 {POOL} --trace", trace)
    assert report["direct"] and report["fenced_peers"] >= 1
    assert report["appends_verified"] == report["appends"] > 0


@pytest.mark.parametrize("mirrors", [1, 3])
def test_a_durable_run_reports_its_disk_and_its_servers_time(bench, mirrors):
    done = bench.run(f"--fabric tcp --mirrors {mirrors} --durable --api submit --peers 2 --domains 4 --json "
                     f"--rate 500 --seconds 0.5 --dead-after-ms 5000 {POOL}")
    if "/var/tmp is in memory" in done.stderr:
        pytest.skip("this machine has no disk there")
    assert done.returncode == 0, done.stderr
    report = json.loads(done.stdout)
    assert report["file_system"] not in (None, "tmpfs")
    assert report["longest_sync_ms"] >= report["longest_log_sync_ms"] > 0
    assert report["total_cpu_us_per_append"] > report["cpu_us_per_append"] > 0


def test_rows_in_atomic_columns_are_all_verified(bench):
    report = bench.report(f"--fabric shm --api submit --lock atomic --peers 4 --seconds 0.2 {POOL}")
    assert report["appends_verified"] == report["appends"] > 0
    assert (report["file_system"], report["acquires"]) == ("tmpfs", 0)


def test_an_interrupted_run_leaves_nothing_behind(bench, tmp_path):
    flags = f"--fabric shm --peers 2 --domains 2 --rate 100 --seconds 600 {POOL} --progress".split()
    with subprocess.Popen([bench.program, *flags, "--directory", tmp_path], stderr=subprocess.PIPE,
                          text=True) as run:
        run.stderr.readline()
        run.terminate()
        # The pipe ends only when every peer has gone.
        assert "interrupted" in run.stderr.read()
    assert not list(tmp_path.iterdir())


class Server:
    def __init__(self, bench, region, address):
        subprocess.run([bench.fablock, "init", region, "--peers", "4", "--domains", "10"], check=True)
        self.command = [bench.fablock, "serve", region, "--listen", address]
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, text=True)
        self.url = self.process.stdout.readline().split()[-1]

    def kill(self):
        self.process.kill()
        self.process.communicate()


@pytest.fixture
def server(bench, tmp_path):
    """An idle socket keeps its port from other tests while it is down."""
    with socket.socket() as keeper:
        keeper.bind(("127.0.0.1", 0))
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        server = Server(bench, tmp_path / "region", f"127.0.0.1:{keeper.getsockname()[1]}")
        yield server
        server.kill()


@pytest.mark.parametrize("api", ["lock", "append", "submit"])
def test_parts_with_no_history_audit_each_other_through_the_region(bench, server, api):
    flags = f"--fabric {server.url} {PARTS} --api {api} --seconds 2 --faults kill,pause --fault-rate 2"
    assert bench.run(flags, "--prepare").returncode == 0
    with subprocess.Popen([bench.program, *flags.split(), "--part", "1/2", "--json"],
                          stdout=subprocess.PIPE) as other:
        whole = bench.report(flags, "--part", "0/2")
        half = json.load(other.stdout)
    assert whole["appends_verified"] >= whole["appends"] > half["appends"] > 0
    assert whole["faults"]["kill"] > half["faults"]["kill"] > 0


def test_a_part_that_sends_no_accounts_fails_the_run(bench, server):
    flags = f"--fabric {server.url} {PARTS} --api submit --patience 10"
    assert bench.run(flags, "--prepare").returncode == 0
    with subprocess.Popen([bench.program, *flags.split(), "--part", "1/2", "--progress"],
                          stderr=subprocess.PIPE) as lost:
        threading.Thread(target=lambda: (lost.stderr.readline(), lost.kill())).start()
        report = bench.report(flags, "--part", "0/2", status=1)
    assert report["lost_peers"] == 2
    assert report["rows_of_lost_peers"] > 0


def test_parts_outlive_their_server_and_merge_into_one_verdict(bench, server, tmp_path):
    flags = f"--fabric {server.url} {PARTS}"
    histories = [tmp_path / "0.jsonl", tmp_path / "1.jsonl"]
    assert bench.run(flags, "--prepare").returncode == 0
    command = [bench.program, *flags.split(), "--progress"]
    parts = [
        subprocess.Popen([*command, "--part", f"{part}/2", "--history", history],
                         stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        for part, history in enumerate(histories)
    ]
    parts[0].stderr.readline()
    server.process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    server.process.send_signal(signal.SIGCONT)
    time.sleep(0.3)
    server.kill()
    server.start()
    for part in parts:
        errors = part.communicate()[1]
        assert part.returncode == 0, errors

    whole = bench.report(flags, "--merge", *histories)
    assert whole["appends_verified"] > 0
    assert (whole["lost_peers"], whole["unsettled"]) == (0, 0)

    assert bench.report(flags, "--merge", histories[0], status=1)["violations"] == 1
    half = bench.report(flags, "--allow-lost-parts", "--merge", histories[0])
    assert half["lost_peers"] == 2
    assert half["rows_of_lost_peers"] > 0

    assert "give the same flags" in bench.run(flags, "--seed", "9", "--merge", *histories).stderr

    # An acknowledged append that the server does not have.
    events = [json.loads(line) for line in histories[1].read_text().splitlines()]
    next(event for event in events if event["op"] == "append" and event["answer"] == "done")["id"] += 1 << 20
    histories[1].write_text("".join(json.dumps(event, separators=(",", ":")) + "\n" for event in events))
    assert bench.report(flags, "--merge", *histories, status=1)["promises"]["appends"]["broken"] > 0
