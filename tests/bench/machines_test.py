"""scripts/machines, with every machine on loopback."""

import json
import os
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "scripts/machines"
HOSTS = 2


def free_ports(count):
    """The first of so many in a row, below those that the kernel hands out."""
    for first in range(10000 + os.getpid() % 1000 * 16, 32000, count):
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue
    raise OSError("no free ports")


def run_on_loopback(tmp_path, options, flags):
    common = ["--kit", tmp_path / "kit", "--data", tmp_path / "data", "--servers", "127.0.0.1",
              "--port", str(free_ports(12)), "--peers", "4", "--domains", "16", "--hosts", str(HOSTS),
              "--stripes", "2", *options.split()]
    try:
        for command in ("pack", "fresh", "serve"):
            subprocess.run([SCRIPT, command, *common, "--index", "0"], check=True)
        hosts = [
            subprocess.Popen([SCRIPT, "load", *common, "--index", str(host), "--", *flags.split()],
                             stdout=subprocess.PIPE, text=True)
            for host in range(HOSTS)
        ]
        outputs = [host.communicate()[0] for host in hosts]
        assert [host.returncode for host in hosts] == [0] * HOSTS, outputs
        return json.loads(outputs[0])
    finally:
        subprocess.run([SCRIPT, "stop", *common], check=True)


@pytest.mark.parametrize("options", ["--mirrors 1", "--mirrors 3", "--mirrors 3 --relay"])
def test_the_hosts_rows_are_all_verified(tmp_path, options):
    report = run_on_loopback(tmp_path, options, "--rate 500 --seconds 1")
    assert report["appends_verified"] == report["appends"] > 0
    assert report["lost_peers"] == 0


def test_the_kit_holds_no_columns_and_a_warm_up_is_verified(tmp_path):
    report = run_on_loopback(tmp_path, "--mirrors 1 --domains 2048", "--rate 500 --seconds 0.5 --warm-up 0.5")
    assert report["appends_verified"] == report["appends"] + report["warm_up_appends"] > report["appends"] > 0
    (region,) = (tmp_path / "kit").glob("region-*")
    assert region.stat().st_size < 2048 * 64


def test_half_the_peers_are_killed_and_each_row_is_followed_once(tmp_path):
    flags = "--rate 500 --seconds 1 --kill-half-at 0.5 --followers 1"
    report = run_on_loopback(tmp_path, "--mirrors 1", flags)
    assert report["faults"]["restart"] == 2
    assert 0 < report["followed_rows"] <= report["promises"]["appends"]["checked"]


def test_a_mix_in_parts_has_every_kind_of_call_and_each_row_is_verified(tmp_path):
    flags = "--rate 500 --seconds 1 --mix --timeout-ms 60000"
    report = run_on_loopback(tmp_path, "--mirrors 1 --new-columns 64", flags)
    calls = report["mix_calls"]
    assert all(calls.values()) and not any(report["mix_timeouts"].values())
    assert report["rows_dropped_unread"] == 0
    assert report["appends_verified"] == (report["appends"] + sum(calls.values()) - calls["truncate"]
                                          + 3 * calls["joint"])


def needs(system):
    server = shutil.which(os.environ.get(f"{system.upper()}_SERVER", f"{system}-server"))
    return pytest.mark.skipif(not server, reason=f"no {system}-server")


@needs("nats")
@pytest.mark.parametrize("options, flags", [("", ""), ("--unsynced --mirrors 1", "--stream-per-host")])
def test_nats_gets_the_same_load_and_gives_it_back(tmp_path, options, flags):
    report = run_on_loopback(tmp_path, f"--nats {options}", f"--rate 500 --seconds 0.5 --warm-up 0.5 {flags}")
    assert report["appends_verified"] == report["acknowledged"] > 0


@needs("valkey")
@pytest.mark.parametrize("api", ["xadd", "append", "lock", "submit"])
def test_valkey_gets_the_same_load(tmp_path, api):
    report = run_on_loopback(tmp_path, "--valkey", f"--rate 500 --seconds 1 --api {api}")
    assert report["appends_per_s"] > 0
    assert (report["grants_per_s"] == 0) == (api in ("xadd", "append"))


def test_a_long_run_replaces_a_destroyed_server_with_a_new_one_and_is_plotted(tmp_path):
    layout = ["--kit", tmp_path / "kit", "--servers", ",".join(f"127.0.0.{n}" for n in range(1, 5)),
              "--first", "3", "--port", str(free_ports(1)), "--peers", "4", "--domains", "16", "--hosts", "1",
              "--stripes", "2", "--new-columns", "256"]
    timetable = ["--at", "0:join:3", "--at", "2:destroy:1", "--at", "2:drain:1"]
    load = "--rate 500 --seconds 5 --double 1,2 --timeout-ms 60000".split()
    servers = [[*layout, "--data", tmp_path / f"data-{index}"] for index in range(4)]
    roles = [["--host", "0", *layout], *(["--server", str(index), *its] for index, its in enumerate(servers))]
    logs = [tmp_path / f"{number}.log" for number in range(len(roles))]
    subprocess.run([SCRIPT, "pack", *layout], check=True)
    machines = []
    try:
        for role, log in zip(roles, logs):
            with log.open("w") as output:
                command = [SCRIPT.with_name("long-run"), *role, *timetable, "--", *load]
                machines.append(subprocess.Popen(command, stdout=output, stderr=output))
        for machine, log in zip(machines, logs):
            assert machine.wait() == 0, log.read_text()
    finally:
        for machine in machines:
            machine.kill()
        for server in servers:
            subprocess.run([SCRIPT, "stop", *server], check=True)
    report = json.loads(logs[0].read_text().splitlines()[-1])
    assert report["violations"] == 0 and report["appends_verified"] >= report["appends"] > 0
    table = subprocess.check_output([SCRIPT.with_name("plot-run"), tmp_path / "run.png", *logs], text=True)
    assert all(f"| {step} |" in table for step in ("join", "destroy", "drain"))
    assert (tmp_path / "run.png").read_bytes().startswith(b"\x89PNG")
