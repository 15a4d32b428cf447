"""status, top, metrics, check and revoke."""
import json
import os
import pathlib
import re
import signal
import socket
import subprocess

import pytest

from harness import EX_DATAERR, EX_NOINPUT, EX_TEMPFAIL, EX_USAGE, PATIENCE, eventually, fablock, state

ROSTER_BELL_OFFSET = (2 << 20) + 64  # In the file: the region's second line.


def appender(region, name):
    """A peer that holds nothing, and is one process."""
    process = region.start("append", "--lines", "--json", region, name)
    process.stdin.write(b"row\n")
    assert process.stdout.readline()
    return process


def pick(record, *keys):
    return tuple(record[key] for key in keys)


def beaten_ms(status, party):
    """An age is the party's own heartbeats, which a stall leaves out, and then its silence."""
    [peer] = [peer for peer in status["peers"] if peer["pid"] == party["pid"]]
    return party["for_ms"] - peer["last_heartbeat_ms"]


def stop(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


def test_status_names_the_holder_the_waiters_and_what_is_dirty(region):
    fablock("run", region, "broken", "--", "false", status=1)
    region.grant("idle")
    holder = region.hold("job", "echo $FABLOCK_EPOCH; exec cat")
    waiters = [region.queue("job", "true")]
    # They are listed by age, so a stall could cost the first a small lead.
    eventually(lambda: beaten_ms(seen := region.status(), seen["domains"][0]["waiters"][0]) > 2000)
    waiters.append(region.queue("job", "true"))

    status = region.status()
    job, broken = status["domains"]
    assert pick(job, "name", "state", "dirty", "epoch") == ("job", "held", False, holder.numbers[0])
    assert (job["holder"]["pid"], job["holder"]["host"]) == (holder.pid, socket.gethostname())
    assert [waiter["pid"] for waiter in job["waiters"]] == [waiter.pid for waiter in waiters]
    assert pick(broken, "name", "state", "dirty") == ("broken", "free", True)
    assert pick(status["totals"], "peers", "domains", "held", "waiters", "dirty") == (3, 3, 1, 2, 1)
    assert sorted((peer["holds"], peer["waits"]) for peer in status["peers"]) == [(0, 1), (0, 1), (1, 0)]

    text = fablock("status", region).stdout.decode()
    assert re.search(rf"^job +held .* pid {holder.pid}\) +~\S+ +seat \d+ ~\S+, seat \d+ ~", text, re.M)
    assert re.search(r"^broken +free,dirty", text, re.M)


def test_a_hold_is_timed_from_its_grant_and_not_from_its_wait(region):
    def both_are_old():
        [job] = (status := region.status())["domains"]
        return all(beaten_ms(status, party) > 600 for party in (job["holder"], job["waiters"][0]))

    first = region.hold("job")
    second = region.queue("job", "sh", "-c", "echo; exec cat")
    eventually(both_are_old)
    first.communicate()
    second.stdout.readline()
    status = region.status()
    assert status["peers"][0]["up_ms"] - beaten_ms(status, status["domains"][0]["holder"]) > 500


def test_looking_takes_no_seat_and_changes_no_byte(regions, served):
    region = regions(served, peers=1, size="4M")
    fablock("append", region, "events", stdin=b"row")
    table = slice(2 << 20, 6 << 20)  # Without the pool's own label and counters.
    before = pathlib.Path(region.path).read_bytes()[table]
    looks = [["status"], ["top", "-n", "1"], ["metrics"], ["check"]]
    for look in looks:
        fablock(*look, region)
    assert pathlib.Path(region.path).read_bytes()[table] == before
    region.hold("events")
    for look in looks:
        fablock(*look, region)


def test_the_hottest_domain_comes_first(regions, served):
    region = regions(served, size="320M")
    for _ in range(3):
        region.grant("lukewarm")
    with subprocess.Popen(["yes"], stdout=subprocess.PIPE) as lines:
        region.start("append", "--lines", "--size", "200M", region, "hot", stdin=lines.stdout)
        hottest = eventually(lambda: [one for one in region.status()["hottest"] if one["grants_per_s"] > 0])
        lines.kill()
    assert [domain["name"] for domain in hottest] == ["hot"]


def test_the_silence_of_a_stopped_peer_is_given_as_a_lower_bound(region):
    peer = appender(region, "events")
    eventually(lambda: not region.status()["peers"][0]["last_heartbeat_is_lower_bound"])
    stop(peer)
    silent = eventually(lambda: [p for p in region.status("--sample", "0.3")["peers"]
                                 if p["last_heartbeat_is_lower_bound"]])
    assert silent[0]["pid"] == peer.pid and silent[0]["last_heartbeat_ms"] > 0
    assert b"at least" in fablock("status", region).stdout


def test_status_says_who_revoked_whom_and_why(regions, served):
    region = regions(served, dead_after_ms=1000)
    survivor, victim = appender(region, "events"), appender(region, "events")
    stop(victim)
    revocation = eventually(lambda: [r for r in region.status()["revocations"] if r["pid"] == victim.pid])[0]
    assert victim.poll() is None, "a signal from outside the test has ended it"
    assert (revocation["cause"], revocation["by_seat"]) == ("silent", region.seat_of(survivor))
    assert re.search(rb"%d +seat \d+ +it was silent" % victim.pid, fablock("status", region).stdout)


def test_status_says_when_nobody_is_left_to_revoke_the_dead(regions, served):
    region = regions(served, dead_after_ms=50)
    peer = appender(region, "events")
    peer.kill()
    eventually(lambda: b"every peer is silent" in fablock("status", region).stdout)
    appender(region, "events")
    eventually(lambda: peer.pid not in [seated["pid"] for seated in region.status()["peers"]])


def test_a_dead_holder_that_nobody_has_swept_up_after_is_shown(region):
    holder = region.hold("job", "echo $$; exec sleep 600")
    holder.kill()
    holder.communicate()
    status = region.status()
    job = status["domains"][0]
    assert (job["state"], job["dirty"], job["holder"]["pid"]) == ("orphaned", True, holder.pid)
    assert pick(*status["revocations"], "pid", "cause", "reclaimed") == (holder.pid, "exited", False)
    fablock("check", region)


def test_revoke_ends_only_the_life_that_was_asked_for(region):
    holder, bystander = region.hold("job"), region.hold("other")
    seat = region.seat_of(holder)
    fablock("revoke", "--life", 999, region, seat, status=EX_NOINPUT)
    report = json.loads(fablock("revoke", "--json", "--pid", holder.pid, region).stdout)["revocations"]
    assert [(each["seat"], each["complete"]) for each in report] == [(seat, True)]
    holder.wait(PATIENCE)
    status = region.status()
    assert [peer["pid"] for peer in status["peers"]] == [bystander.pid]
    assert pick(*status["revocations"], "pid", "cause", "by_seat") == (holder.pid, "operator", None)
    fablock("revoke", region, seat, status=EX_NOINPUT)


def test_revoke_rings_the_roster_bell_so_that_the_sweep_starts_at_once(region):
    def bell():
        if region.server:  # It writes its pages as it stops.
            region.server.terminate()
            region.server.wait()
        with open(region.path, "rb") as file:
            word = os.pread(file.fileno(), 8, ROSTER_BELL_OFFSET)
        if region.server:
            region.serve()
        return word

    victim = appender(region, "rows")
    victim.send_signal(signal.SIGSTOP)  # No peer is left to ring.
    eventually(lambda: state(victim.pid) == "T")
    before = bell()
    fablock("revoke", "--pid", victim.pid, region)
    assert bell() != before


def test_revoke_reads_a_padded_number_as_decimal(region):
    holder = region.hold("job")
    seat = region.seat_of(holder)
    fablock("revoke", "--life", "08", region, "09", status=EX_NOINPUT)
    fablock("revoke", "--pid", f"0{holder.pid}", region, f"0{seat}")
    assert holder.wait(PATIENCE) != 0


def test_revoke_ends_every_peer_of_a_host(region):
    holders = [region.hold(name) for name in "ab"]
    fablock("revoke", "--of-host", "elsewhere", region, status=EX_NOINPUT)
    assert fablock("revoke", "--of-host", socket.gethostname(), region).stdout.count(b": revoked\n") == 2
    assert all(holder.wait(PATIENCE) != 0 for holder in holders)


@pytest.mark.parametrize("arguments", [[], ["17"], ["-1"], ["one"]])
def test_revoke_needs_a_real_seat(regions, arguments):
    """The region has seats 0 to 15 for its peers, and seat 16 for the tools."""
    fablock("revoke", regions(), *arguments, status=EX_USAGE)


def test_top_streams_reports_when_it_is_not_on_a_terminal(region):
    region.hold("job")
    lines = fablock("top", "--json", "--interval", "0.01", "--count", 3, region).stdout.splitlines()
    assert [json.loads(line)["domains"][0]["name"] for line in lines] == ["job"] * 3
    assert b"\x1b" not in fablock("top", "-n", 1, region).stdout


def parse_metrics(text):
    """Holds the text to the grammar of Prometheus's format."""
    label = r'[a-z_]+="(?:[^"\\\n]|\\["\\n])*"'
    samples, typed = {}, []
    for line in text.splitlines():
        if found := re.fullmatch(r"# TYPE (\w+) (gauge|counter|histogram)", line):
            assert found[1] not in typed
            typed.append(found[1])
        elif not line.startswith("# HELP "):
            found = re.fullmatch(rf"((\w+)(?:\{{{label}(?:,{label})*\}})?) (\S+)", line)
            assert found and re.fullmatch(typed[-1] + "(_bucket|_sum|_count)?", found[2]), line
            series, labelled = re.subn(r',region="[^"]*"|region="[^"]*",?', "", found[1])
            assert labelled == 1 and series.removesuffix("{}") not in samples, line
            samples[series.removesuffix("{}")] = float(found[3])
    return samples


def test_metrics_are_in_prometheus_text_format(region):
    fablock("run", region, "a/b.c-d", "--", "false", status=1)
    holder = region.hold("job", "echo $FABLOCK_EPOCH; exec cat")
    region.queue("job", "true")
    samples = parse_metrics(fablock("metrics", region).stdout.decode())
    assert pick(samples, "fablock_peers", "fablock_domains_held", "fablock_waiters") == (2, 1, 1)
    assert samples['fablock_domain_epochs_total{domain="job"}'] == holder.numbers[0]
    assert samples['fablock_domain_dirty{domain="a/b.c-d"}'] == 1
    assert b"domain=" not in fablock("metrics", "--no-domains", region).stdout
    families = json.loads(fablock("metrics", "--json", region).stdout)
    assert families["fablock_peers"]["samples"][0]["value"] == 2


def metrics_of(region):
    return parse_metrics(fablock("metrics", region).stdout.decode())


def test_two_regions_share_no_series(regions):
    first, second = regions(), regions()
    series = [{line.rpartition(" ")[0] for line in fablock("metrics", *arguments).stdout.decode().splitlines()
               if not line.startswith("#")} for arguments in ([first], [second], ["--label", 'a"b', first])]
    assert series[0] and not series[0] & series[1]
    assert f'fablock_peers{{region="{first}"}}' in series[0] and r'fablock_peers{region="a\"b"}' in series[2]


def test_the_manuals_alert_on_waits_passes_over_a_standby(region):
    manual = (pathlib.Path(__file__).parents[2] / "docs/operating.md").read_text()
    metric, excluded, limit = re.search(r'`(fablock_\w*wait\w*)\{domain!~"(.*)"\} > (\d+)`', manual).groups()
    for domain in ("leader/compactor", "stuck"):
        region.hold(domain)
        region.queue(domain, "true")

    def long_waits():
        return {series.split('"')[1] for series, age in metrics_of(region).items()
                if series.startswith(metric + "{") and age > int(limit)}

    both = eventually(lambda: len(found := long_waits()) == 2 and found)
    assert {domain for domain in both if not re.fullmatch(excluded, domain)} == {"stuck"}


def test_counts_outlast_the_peers_that_made_them(regions, served):
    def names_the_holder():
        """A server that stands still at the deadline is named instead, and then the next wait is judged."""
        said = fablock("run", "--verbose", "-w", 1, region, "job", "--", "true", status=1).stderr.decode()
        timeouts.append(said)
        silent = said == f"fablock: the word server at {region.name.removeprefix('tcp://')} does not answer\n"
        assert silent or f"pid {holder.pid} on " in said
        return not silent

    region, timeouts = regions(served, peers=2), []
    for _ in range(3):
        fablock("append", region, "events", stdin=b"row")
    for _ in range(3):
        holder = region.hold("job")
        eventually(names_the_holder)
        fablock("revoke", "--pid", holder.pid, region)
        assert holder.wait() == EX_TEMPFAIL
    samples = metrics_of(region)
    assert samples["fablock_timeouts_total"] == len(timeouts)
    assert {series: count for series, count in samples.items() if "revocations" in series and count} == {
        'fablock_revocations_total{cause="operator"}': 3}
    buckets = [count for series, count in samples.items() if "commit_seconds_bucket" in series]
    assert buckets == sorted(buckets) and buckets[-1] == samples["fablock_commit_seconds_count"] == 3
    assert samples["fablock_commit_seconds_sum"] > 0


def test_a_host_label_stays_text(region):
    host = os.fsdecode(b'a"} 1\nx\\ \x1b[2J\xff{}')
    process = region.start("run", "--host", host, region, "job", "--", "sh", "-c", "echo; exec cat")
    process.stdout.readline()
    assert region.status()["peers"][0]["host"] == 'a"} 1\nx\\ \x1b[2J\ufffd{}'
    assert rb'a"} 1\x0ax\ \x1b[2J\xff{}' in fablock("status", region).stdout
    samples = parse_metrics(fablock("metrics", region).stdout.decode())
    assert any(r'host="a\"} 1\\x0ax\\ \\x1b[2J\\xff{}"' in series for series in samples)


def test_check_names_the_column_with_a_damaged_row(regions, served):
    region = regions(size="4M")
    fablock("append", region, "sound", stdin=b"other")
    fablock("append", "--lines", region, "events", stdin=b"first\nneedle in a row\n")
    assert fablock("check", region).stdout.startswith(b"ok: checked 2 domains and 3 rows")
    with open(region.path, "r+b") as file:
        file.seek(file.read().index(b"needle"))
        file.write(b"N")
    if served:
        region.serve()
    verdict = json.loads(fablock("check", "--json", region, status=1).stdout)
    assert [(fault["part"], fault["domain"]) for fault in verdict["faults"]] == [("column", "events")]
    assert b"column of events: " in fablock("check", region, status=1).stdout
    fablock("check", "--no-rows", region)
    assert fablock("cat", region, "events", status=EX_DATAERR).stdout == b"first\n"


def test_check_finds_nothing_among_peers_that_work_and_crash(regions, served):
    region = regions(served, dead_after_ms=1000)
    with subprocess.Popen(["yes"], stdout=subprocess.PIPE) as lines:
        for round_ in range(12):
            busy = [region.start("append", "--lines", "--size", "1M", region, name, stdin=lines.stdout)
                    for name in ("c0", "c1", "c0")]
            busy.append(region.start("truncate" if round_ % 3 else "rm", region, f"c{round_ % 2}"))
            fablock("check", region)
            for process in busy:
                process.kill()
            fablock("check", region)
            fablock("revoke", "--of-host", socket.gethostname(), region, status=None)
        lines.kill()


def test_a_host_with_a_long_name_can_be_revoked_by_it(regions):
    region, host = regions(), "worker-" + "0123456789" * 5
    writer = region.start("append", "--lines", "--json", "--host", host, region, "rows")
    writer.stdin.write(b"row\n")
    writer.stdout.readline()
    fablock("revoke", "--of-host", host + "0", region, status=EX_NOINPUT)
    assert b"revoked" in fablock("revoke", "--of-host", host, region).stdout
