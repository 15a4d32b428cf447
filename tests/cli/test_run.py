"""`fablock run` when nothing goes wrong with the lock."""
import os
import signal
import subprocess
import sys

import pytest

from harness import EX_UNAVAILABLE, EX_USAGE, FABLOCK, PATIENCE, eventually, fablock, gone


def test_epochs_rise_and_a_new_domain_is_clean(region):
    grants = [region.grant("job") for _ in range(3)]
    assert grants[0][0] < grants[1][0] < grants[2][0]
    assert not any(dirty for _, dirty in grants)


def test_the_command_has_the_standard_streams_and_one_other_descriptor(region):
    assert fablock("run", region, "job", "--", "cat", stdin=b"\x00\xff").stdout == b"\x00\xff"
    done = fablock("run", region, "job", "--", "ls", "/proc/self/fd")
    assert done.stdout.split() == [b"0", b"1", b"10", b"2", b"3"]  # The last is ls's own.
    assert fablock("run", region, "job", "--", "readlink", "/proc/self/fd/10").stdout.startswith(b"pid:[")


def test_the_words_of_the_command_arrive_untouched(region):
    words = ["-n", "--", "[a,b]", "", "status", "--help", "a b", "$HOME", "++"]
    done = fablock("run", region, "status", "--", "printf", "%s\n", *words)
    assert done.stdout.decode().splitlines() == words


@pytest.mark.parametrize("script, status", [("exit 3", 3), ("kill -9 $$", 137), ("kill -TERM $$", 143)])
def test_a_command_that_fails_gives_its_status_and_leaves_the_domain_dirty(region, script, status):
    fablock("run", "--mark-clean", region, "job", "--", "sh", "-c", script, status=status)
    assert region.dirty("job")


def test_only_a_successful_command_with_mark_clean_clears_the_notice(region):
    fablock("run", region, "job", "--", "false", status=1)
    assert region.dirty("job") and region.dirty("job")
    assert region.grant("job", "--mark-clean")[1]
    assert not region.dirty("job")


def test_a_program_that_cannot_be_executed_leaves_the_domain_as_it_was(region):
    done = fablock("run", region, "job", "--", "/no/such/program", status=EX_UNAVAILABLE)
    assert b"/no/such/program" in done.stderr
    assert not region.dirty("job")


@pytest.mark.parametrize("options, status", [
    (["-n"], 1), (["-w", "0"], 1), (["-w", ".05"], 1), (["-n", "-E", "99"], 99),
    (["-w", "0.05", "-E", "0"], 0), (["--nonblock", "--conflict-exit-code", "7"], 7), (["-nE7"], 7),
    (["--nonblocking", "-x"], 1), (["--non", "--conflict=+5"], 5), (["-nn", "-E", "3", "-E", "4"], 4),
    (["-w", "500", "--time=0.05"], 1)])
def test_giving_up_is_silent_and_has_the_status_of_flock(region, options, status):
    holder = region.hold("job")
    done = fablock("run", *options, region, "job", "--", "echo", "ran", status=status)
    assert (done.stdout, done.stderr) == (b"", b"")
    holder.communicate()
    assert not region.grant("job", "-n")[1]


@pytest.mark.parametrize("arguments", [
    ["job"], ["job", "--"], ["job", "echo", "-n", "x"], ["-E", "256", "job", "--", "true"],
    ["-w", "-1", "job", "--", "true"], ["-w", "nan", "job", "--", "true"], ["bad name", "--", "true"]])
def test_bad_usage_is_refused(regions, arguments):
    assert fablock("run", regions(), *arguments, status=EX_USAGE).stderr


def test_commands_exclude_each_other(region, tmp_path):
    counter = tmp_path / "counter"
    counter.write_text("0")
    script = 'count=$(cat "$0"); sleep 0.01; echo $((count + 1)) > "$0"'
    runs = [region.start("run", region, "job", "--", "sh", "-c", script, counter) for _ in range(12)]
    assert [run.wait(PATIENCE) for run in runs] == [0] * 12
    assert counter.read_text() == "12\n"


def test_more_commands_than_seats_take_turns(regions, served):
    region = regions(served, peers=2, dead_after_ms=2000)
    runs = [region.start("run", region, "job", "--", "sleep", "0.02") for _ in range(8)]
    assert [run.wait(PATIENCE) for run in runs] == [0] * 8


@pytest.mark.parametrize("name", ["HUP", "INT", "QUIT", "TERM", "USR1", "USR2"])
def test_signals_reach_the_command_which_keeps_the_lock(region, name):
    holder = region.hold("job", f"trap 'echo caught; exec cat' {name}; echo $$; while :; do sleep 0.01; done",
                         preexec_fn=lambda: signal.signal(signal.Signals["SIG" + name], signal.SIG_DFL))
    holder.send_signal(signal.Signals["SIG" + name])
    assert holder.stdout.readline() == b"caught\n"
    fablock("run", "-n", region, "job", "--", "true", status=1)
    holder.communicate()
    assert holder.returncode == 0 and not region.dirty("job")


# Counts one signal, until a real-time one that is sent after it.
COUNTER = """
import os, signal, sys
counted = int(sys.argv[1])
signal.pthread_sigmask(signal.SIG_BLOCK, [counted, signal.SIGRTMAX])
if sys.argv[2] == "leaves its group":
    os.setpgid(0, 0)
print(flush=True)
signal.sigwait([counted])
print(flush=True)
count = 1
while signal.sigwait([counted, signal.SIGRTMAX]) == counted:
    count += 1
print(count)
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGPIPE, signal.SIGSEGV, signal.SIGRTMIN])
@pytest.mark.parametrize("send, habit", [(os.kill, ""), (os.killpg, ""), (os.killpg, "leaves its group")])
def test_a_signal_reaches_the_command_exactly_once(regions, number, send, habit):
    region = regions()
    job = region.start("run", region, "job", "--", sys.executable, "-c", COUNTER, int(number), habit,
                       start_new_session=True)
    job.stdout.readline()
    send(job.pid, number)
    job.stdout.readline()
    job.send_signal(signal.SIGRTMAX)
    assert job.communicate(timeout=PATIENCE)[0] == b"1\n"


@pytest.mark.parametrize("words", [["run", "job", "--", "true"], ["append", "job"], ["rm", "job"]])
def test_a_command_that_would_wait_for_its_own_lock_is_refused(region, words):
    inner = [FABLOCK, words[0], region, *words[1:]]
    nested = [FABLOCK, "run", region, "other", "--", *inner]
    for command in inner, nested:
        done = fablock("run", region, "job", "--", *command, stdin=b"row", status=EX_USAGE)
        assert b"wait for itself" in done.stderr


def test_trying_ones_own_lock_is_a_conflict_and_a_past_hold_is_none(region, monkeypatch):
    fablock("run", region, "job", "--", FABLOCK, "run", "-n", "-E", 9, region, "job", "--", "true", status=9)
    held = fablock("run", region, "job", "--", "printenv", "FABLOCK_HELD").stdout.decode()
    monkeypatch.setenv("FABLOCK_HELD", held)
    region.grant("job")


@pytest.mark.parametrize("blow", [signal.SIGTERM, signal.SIGKILL])
def test_a_waiter_that_is_ended_runs_nothing_and_blocks_nobody(region, blow):
    holder = region.hold("job")
    waiter = region.queue("job", "echo", "ran")
    waiter.send_signal(blow)
    assert waiter.communicate(timeout=PATIENCE)[0] == b""
    assert [peer["pid"] for peer in region.status()["peers"]] == [holder.pid]
    holder.communicate()
    assert not region.dirty("job")


def test_a_waiter_that_is_revoked_goes_on_waiting(region):
    holder = region.hold("job")
    waiter = region.queue("job", "echo", "ran")
    fablock("revoke", region, region.seat_of(waiter))
    holder.communicate()
    assert waiter.communicate(timeout=PATIENCE)[0] == b"ran\n"


def test_a_stopped_waiter_is_passed_over_until_it_is_continued(region):
    holder = region.hold("job")
    waiter = region.queue("job", "echo", "ran")
    waiter.send_signal(signal.SIGSTOP)
    os.waitpid(waiter.pid, os.WUNTRACED)
    holder.communicate()
    assert not region.dirty("job")
    waiter.send_signal(signal.SIGCONT)
    assert waiter.communicate(timeout=PATIENCE)[0] == b"ran\n"


def test_a_signal_that_came_ignored_stays_ignored(region):
    holder = region.hold("job", preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_IGN))
    holder.send_signal(signal.SIGHUP)
    assert holder.communicate(b"alive")[0] == b"alive"
    assert holder.returncode == 0


def test_the_status_is_kept_when_sigchld_comes_ignored(region):
    done = subprocess.run([FABLOCK, "run", str(region), "job", "--", "false"], timeout=PATIENCE,
                          preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
    assert done.returncode == 1


def test_what_the_command_leaves_running_is_killed_before_the_unlock(region):
    done = fablock("run", region, "job", "--", "sh", "-c", "setsid sleep 600 >/dev/null 2>&1 & echo $!")
    assert gone(int(done.stdout))
    assert b"left running" in done.stderr
    assert region.dirty("job")


def test_what_the_command_leaves_running_may_finish_by_itself(region):
    holder = region.hold("job", "exec 3<&0; cat <&3 & echo $$")
    holder.stdin.write(b"late")
    holder.stdin.close()
    eventually(lambda: gone(holder.pid))
    assert holder.stdout.read() == b"late"
    assert not region.dirty("job")
