"""fablock-bench in virtual time."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

SMALL = "--peers 8 --domains 16 --rate 40000 --seconds 0.05"
CHAOS = "--peers 6 --domains 8 --rate 5000 --seconds 2 --faults kill,pause,restart --fault-rate 15"
GENERATOR = Path(__file__).parents[2] / "bench/traces/generate.py"


def test_the_report_has_every_promised_key(bench):
    report = bench.report(SMALL)
    for key in """acquires_per_s appends_verified violations timeouts wait_p50_us wait_p99_us wait_p999_us
            lock_p50_us lock_p99_us accesses_per_acquire max_bypass revocations dirty_grants reclaim_max_ms
            outage_max_ms appends_per_s grants_per_s commit_p50_us commit_p99_us commit_p999_us commit_max_us
            offers""".split():
        assert isinstance(report[key], (int, float)), key
    assert f"{report['requests']} appends verified, 0 violations" in bench.run(SMALL).stdout


@pytest.mark.parametrize("lock", "fablock bakery tournament triangle request tuned ticket home".split())
def test_every_append_under_a_real_lock_is_verified(bench, lock):
    report = bench.report(SMALL, "--lock", lock)
    assert report["appends_verified"] == report["requests"] > 1500


@pytest.mark.parametrize("api", ["lock", "append", "submit"])
def test_every_append_through_each_interface_is_verified(bench, api):
    report = bench.report(SMALL, "--api", api)
    assert report["appends_verified"] == report["requests"] > 1500
    assert report["commit_p50_us"] >= report["wait_p50_us"] > 0


@pytest.mark.parametrize("api", ["lock", "append", "submit"])
def test_the_real_word_servers_run_in_virtual_time(bench, api):
    report = bench.report(f"--peers 4 --domains 8 --rate 500 --seconds 1 --api {api} --servers 2 "
                          "--round-trip-us 1000 --faults kill,pause --fault-rate 2")
    assert report["appends_verified"] >= report["appends"] > 100
    assert report["commit_p50_us"] > 1000


def test_a_rows_phases_add_up_to_its_wait_and_show_the_round_trips(bench):
    report = bench.report("--peers 16 --domains 64 --rate 20000 --seconds 0.3 --warm-up 0.3 --api submit "
                          "--mirrors 3 --round-trip-us 2000")
    phases = report["phases_at_p50_us"]
    assert list(phases) == ["queued", "sent", "judged", "committed", "answered"]
    assert sum(phases.values()) == pytest.approx(report["commit_p50_us"], rel=0.15)
    assert phases["sent"] == pytest.approx(1000, rel=0.5)
    assert phases["committed"] > 2000
    assert report["stripes_p99_us"] == [pytest.approx(report["commit_p99_us"], rel=0.25)]


@pytest.mark.parametrize("flags", ["", "--durable"])
def test_every_fault_of_a_mirror_costs_only_time(bench, flags):
    report = bench.report(f"--peers 4 --domains 8 --rate 500 --seconds 5 --api submit --mirrors 3 {flags} "
                          "--round-trip-us 1000 --faults server")
    assert report["appends_verified"] == report["requests"] > 2000
    for fault in "leader_killed", "leader_paused", "follower_killed", "old_disk", "empty_disk":
        assert report["faults"][fault] > 0
    assert (report["revocations"], report["dirty_grants"]) == (0, 0)
    assert report["commit_max_us"] < 1e6


@pytest.mark.parametrize("flags", ["", "--mirrors 3"])
def test_columns_with_retention_take_many_laps_of_rows(bench, flags):
    report = bench.report("--peers 4 --domains 8 --rate 20000 --seconds 0.5 --api submit --retain "
                          f"--column-bytes 8192 {flags}")
    assert report["requests"] == report["appends"] > report["rows_dropped_unread"] > 8000


def test_a_broken_lock_is_caught_by_the_submitted_rows_that_it_loses(bench):
    report = bench.report(SMALL, "--lock", "broken", "--api", "submit", status=1)
    assert report["promises"]["appends"]["broken"] > 0


def test_a_broken_lock_is_caught(bench):
    report = bench.report(SMALL, "--lock", "broken", status=1)
    assert report["promises"]["exclusion"]["broken"] > 0
    assert report["promises"]["appends"]["broken"] > 0


@pytest.mark.parametrize("api", ["lock", "append", "submit"])
def test_no_lock_says_that_it_checks_nothing(bench, api):
    report = bench.report(SMALL, "--lock", "none", "--api", api, "--column-bytes", "4096")
    assert report["appends"] == report["requests"] > 1500
    assert (report["checked"], report["appends_verified"]) == (False, 0)
    assert api != "lock" or report["accesses_per_acquire"] == 0


def test_a_seed_replays_a_run_with_its_faults(bench):
    first = bench.report(CHAOS)
    assert first == bench.report(CHAOS)
    assert first != bench.report(CHAOS, "--seed", "2")
    assert min(first["faults"][kind] for kind in ("kill", "pause", "restart")) >= 8
    assert first["promises"]["dirty"]["checked"] > 0
    assert 0 < first["reclaim_max_ms"] < 250
    assert first["hazards"]["torn_write"] > 0


@pytest.mark.parametrize("flags", ["--workers 1", "--workers 4"])
def test_full_columns_are_verified_and_recycled(bench, flags):
    report = bench.report(f"{CHAOS} {flags}", "--column-bytes", "4096")
    assert report["appends_verified"] > 10 * 8 * 8192 / 128
    assert report["timeouts"] == 0


@pytest.mark.parametrize("domains", ["a", "a+b"])
def test_a_full_column_waits_for_the_audit_with_no_lock_held_and_the_wait_counts(bench, tmp_path, domains):
    # The column holds fewer rows than this, and the simulator audits once a millisecond.
    trace = tmp_path / "trace.csv"
    rows = "".join(f"0,{row % 2},append,{domains},64,0\n" for row in range(200))
    trace.write_text("at_us,peer,op,domains,bytes,hold_us\n" + rows)
    report = bench.report("--column-bytes 1024 --history", tmp_path / "history", "--trace", trace)
    assert report["marks"]["harness.waited_for_audit"] > 0
    assert (report["requests"], report["timeouts"]) == (200, 0)
    assert report["appends_verified"] == report["acquires"]

    events = [json.loads(line) for line in (tmp_path / "history").read_text().splitlines()]
    appends = [event for event in events if event["op"] == "append"]
    assert max(event["ended_ns"] - event["granted_ns"] for event in appends) < 100_000
    assert all((event["answer"] == "done") != event.get("repeat", False) for event in appends)


def test_the_wait_runs_from_the_intended_start(bench, tmp_path):
    trace = tmp_path / "trace.csv"
    trace.write_text("at_us,peer,op,domains,bytes,hold_us\n0,0,append,a,0,5000\n1000,0,append,b,3,0\n")
    report = bench.report("--trace", trace)
    assert 4000 < report["wait_max_us"] < 4050
    assert report["lock_p99_us"] < 50
    assert report["appends_verified"] == 2


@pytest.mark.parametrize("api", ["lock", "append", "submit"])
def test_a_warm_up_is_checked_and_not_timed(bench, tmp_path, api):
    trace = tmp_path / "trace.csv"
    trace.write_text("at_us,peer,op,domains,bytes,hold_us\n0,0,append,a,8,9000\n100,1,append,a,8,0\n"
                     "1500000,1,append,a,8,0\n")
    report = bench.report(f"--api {api} --warm-up 1 --trace", trace)
    assert (report["warm_up_appends"], report["appends"], report["appends_verified"]) == (2, 1, 3)
    assert report["first_second_p99_us"] > 8000 > report["commit_max_us"] >= report["wait_max_us"] > 0
    assert (report["seconds"], report["requests"]) == (0.5, 1)


@pytest.mark.parametrize("fabric, api", [("shm", "lock"), ("tcp", "submit")])
def test_followers_get_and_time_every_row(bench, fabric, api):
    # The thread sanitizer has no room to map the default 2 TB.
    report = bench.report(f"--fabric {fabric} --api {api} --peers 2 --domains 9 --rate 400 --seconds 0.25 "
                          "--dead-after-ms 60000 --followers 2 --pool-gb 16")
    assert report["followed_rows"] == report["followed_rows_timed"] == report["appends"] > 0
    assert report["visible_p99_us"] >= report["visible_p50_us"] > 0


@pytest.mark.parametrize("api", ["lock", "submit"])
def test_a_warm_up_comes_on_top_of_the_seconds_and_not_into_the_rate(bench, api):
    whole = bench.report(f"{SMALL} --api {api} --seconds 0.125")
    report = bench.report(f"{SMALL} --api {api} --seconds 0.0625 --warm-up 0.0625")
    assert report["warm_up_appends"] + report["appends"] == report["appends_verified"] == whole["appends"]
    assert 38000 < report["appends_per_s"] < 42000
    assert report["grants_per_s"] < 42000


@pytest.mark.parametrize("api", ["lock", "append", "submit"])
@pytest.mark.parametrize("domains", ["a", "a+b"])
def test_a_truncation_in_a_trace_drops_the_rows_that_have_been_checked(bench, tmp_path, api, domains):
    lines = [f"{100 * row},{row % 2},append,{domains},64,0" for row in range(600)]
    for row in 500, 250:
        lines.insert(row, f"{100 * row},2,truncate,{domains},,")
    trace = tmp_path / "trace.csv"
    trace.write_text("\n".join(["at_us,peer,op,domains,bytes,hold_us", *lines, "60000,0,read,a,64,0"]))
    report = bench.report(f"--api {api} --trace", trace)
    columns = len(domains.split("+"))
    assert (report["truncations"], report["appends"], report["appends_verified"]) == (2, 600, 600 * columns)
    assert report["truncated_mb"] >= 450 * 128 * columns / 1e6


def test_a_timeout_is_a_miss(bench, tmp_path):
    trace = tmp_path / "trace.csv"
    trace.write_text("at_us,peer,op,domains,bytes,hold_us\n0,0,append,a,8,9000\n100,1,append,a,8,0\n")
    report = bench.report("--timeout-ms 2 --trace", trace)
    assert (report["timeouts"], report["acquires"]) == (1, 1)
    assert report["wait_p99_us"] >= 2000


def test_every_generated_trace_replays(bench, tmp_path):
    flags = "--peers 8 --domains 64 --rate 10000 --seconds 0.2".split()
    subprocess.run([sys.executable, GENERATOR, tmp_path, *flags], check=True, capture_output=True)
    reports = {trace.stem: bench.report("--trace", trace) for trace in tmp_path.glob("*.csv")}
    assert len(reports) == 13
    assert all(report["appends_verified"] > 300 for report in reports.values())
    assert reports["faults_at_peak"]["dirty_grants"] >= 2
    assert reports["spanning_rows"]["acquires"] > reports["spanning_rows"]["requests"]


def test_every_generated_trace_replays_through_submit(bench, tmp_path):
    flags = "--peers 8 --domains 64 --rate 10000 --seconds 0.2".split()
    subprocess.run([sys.executable, GENERATOR, tmp_path, *flags], check=True, capture_output=True)
    reports = {trace.stem: bench.report("--api submit --trace", trace) for trace in tmp_path.glob("*.csv")}
    assert all(report["appends_verified"] >= report["appends"] > 300 for report in reports.values())
    assert reports["host_affine"]["reads_verified"] > 10


def test_submitted_rows_are_verified_through_faults_and_truncations(bench):
    report = bench.report(CHAOS, "--api", "submit", "--column-bytes", "16384")
    assert report["appends_verified"] == report["appends"] > 8 * 16384 / 64
    assert report["revocations"] > 0


def test_sources_go_on_when_their_columns_fill(bench):
    report = bench.report("--peers 4 --domains 16 --rate 100000 --seconds 0.1 --servers 1 --api submit",
                          "--sources", "--column-bytes", "16384")
    assert report["appends_verified"] == report["appends"] == report["requests"] > 1000


def test_the_history_has_every_call(bench, tmp_path):
    report = bench.report(SMALL, "--history", tmp_path / "history")
    events = [json.loads(line) for line in (tmp_path / "history").read_text().splitlines()]
    assert (events[0]["op"], events[-1]["op"]) == ("begin", "end")
    appended = sorted(event["id"] for event in events if event["op"] == "append" and "id" in event)
    assert appended == sorted(event["id"] for event in events if event["op"] == "stored" and "id" in event)
    assert sum(event["op"] == "append" for event in events) == report["requests"]


@pytest.mark.parametrize("lock", ["ticket", "home"])
@pytest.mark.parametrize("fault", ["kill", "pause", "restart"])
def test_a_lock_with_no_recovery_refuses_a_trace_with_a_fault(bench, tmp_path, lock, fault):
    trace = tmp_path / "trace.csv"
    trace.write_text("at_us,peer,op,domains,bytes,hold_us\n"
                     f"0,0,append,a,8,9000\n100,1,append,a,8,0\n500,0,{fault},,0,80000\n")
    done = bench.run("--lock", lock, "--trace", trace)
    assert (done.returncode, done.stdout) == (2, "")
    assert f"cannot recover from the faults in {trace}" in done.stderr


@pytest.mark.parametrize("flags, cause", [
    ("--fabric rdma", "rdma is not"),
    ("--lock spin", "spin not in"),
    ("--peers 1025", "from 1 to 1024"),
    ("--rate nan", "nan is not"),
    ("--faults kill,melt", "melt not in"),
    ("--trace /nowhere.csv", "/nowhere.csv: No such file"),
    ("--peers 2 --domains 2 --history /nowhere/history", "cannot write the history"),
    ("--fabric shm --directory /nowhere", "cannot make a folder in /nowhere"),
    ("--fabric shm --lock ticket", "simulator"),
    ("--fabric shm --lock home", "simulator"),
    ("--lock home --faults kill", "cannot recover"),
    ("--busy 2", "need real processes"),
    ("--fabric shm --servers 2", "need --fabric tcp or sim"),
    ("--fabric tcp --faults server", "needs --mirrors 3"),
    ("--direct", "--direct needs --fabric shm"),
    ("--fabric shm --direct --profile free", "excludes"),
    ("--warm-up -1", "from 0 to"),
    ("--lock atomic", "--lock atomic needs"),
    ("--fabric shm --api submit --lock atomic --rate 1e9 --seconds 1e4", "hold the whole run"),
    ("--prepare", "need --fabric tcp://"),
])
def test_bad_input_is_refused_by_name(bench, flags, cause):
    done = bench.run(flags)
    assert (done.returncode, done.stdout) == (2, "")
    assert cause in done.stderr
