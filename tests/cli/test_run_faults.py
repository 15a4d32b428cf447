"""The command does not outlive the lock, whatever happens to `fablock run`."""
import os
import select
import signal

import pytest

from harness import EX_TEMPFAIL, PATIENCE, eventually, fablock, gone, process_field, state

# A command with a child, and with a daemon that has left its session and lost its parent. All ignore SIGTERM.
FAMILY = """trap '' TERM HUP; sleep 600 & child=$!
daemon=$(setsid sleep 600 >/dev/null 2>&1 & echo $!); echo $$ $child $daemon; wait"""
# Prints the dirty notice, then those of its arguments that are processes.
SURVIVORS = 'echo $FABLOCK_DIRTY; for pid; do test ! -e /proc/$pid || echo $pid; done'


def keeper_of(holder):
    return int(process_field(holder.numbers[0], 1))


def kill_run(holder):
    holder.kill()


def kill_process_group(holder):
    os.killpg(holder.pid, signal.SIGKILL)


def kill_keeper(holder):
    os.kill(keeper_of(holder), signal.SIGKILL)


def stop_run(holder):
    holder.send_signal(signal.SIGSTOP)


def stop_both(holder):
    """The front goes first, or it would continue the keeper."""
    keeper = keeper_of(holder)
    for pid in holder.pid, keeper:
        os.kill(pid, signal.SIGSTOP)
        eventually(lambda: state(pid) == "T")
    return keeper


def stop_process_group(holder):
    os.killpg(holder.pid, signal.SIGSTOP)


@pytest.mark.parametrize("blow", [kill_run, kill_process_group, kill_keeper])
def test_after_a_kill_every_process_is_gone_before_the_next_grant(region, blow):
    holder = region.hold("job", FAMILY, start_new_session=True)
    heir = region.queue("job", "sh", "-c", SURVIVORS, "sh", *holder.numbers)
    blow(holder)
    assert heir.communicate(timeout=PATIENCE)[0] == b"1\n"
    assert holder.wait(PATIENCE) == (EX_TEMPFAIL if blow is kill_keeper else -signal.SIGKILL)


@pytest.mark.parametrize("blow", [stop_run, stop_process_group])
def test_after_a_long_stop_every_process_is_gone_before_the_next_grant(regions, served, blow):
    region = regions(served, dead_after_ms=1000)
    holder = region.hold("job", FAMILY, start_new_session=True)
    blow(holder)
    assert fablock("run", region, "job", "--", "sh", "-c", SURVIVORS, "sh", *holder.numbers).stdout == b"1\n"
    holder.send_signal(signal.SIGCONT)
    assert b"lost the lock on job" in holder.communicate(timeout=PATIENCE)[1]
    assert holder.returncode == EX_TEMPFAIL


def test_a_short_stop_costs_nothing(region):
    holder = region.hold("job")
    holder.send_signal(signal.SIGSTOP)
    fablock("run", "-w", "0.1", region, "job", "--", "true", status=1)
    holder.send_signal(signal.SIGCONT)
    assert holder.communicate(b"alive")[0] == b"alive"
    assert not region.dirty("job")


def test_a_stopped_keeper_is_continued(region):
    holder = region.hold("job")
    os.kill(keeper_of(holder), signal.SIGSTOP)
    assert holder.communicate(b"alive", timeout=PATIENCE)[0] == b"alive"
    assert holder.returncode == 0


def test_the_command_itself_dies_even_if_both_other_processes_are_killed_together(region):
    holder = region.hold("job", "echo $$; exec sleep 600")
    holder.send_signal(signal.SIGSTOP)
    os.waitpid(holder.pid, os.WUNTRACED)
    kill_keeper(holder)
    holder.kill()
    eventually(lambda: gone(holder.numbers[0]))


def test_a_revocation_waits_for_a_slow_keeper_to_end_every_process_before_the_next_grant(region):
    holder = region.hold("job", FAMILY)
    heir = region.start("append", "--lines", "--json", region, "job")
    heir.stdin.write(b"row\n")
    eventually(lambda: region.domain("job")["waiters"])
    keeper = stop_both(holder)
    revoker = region.start("revoke", "--grace", PATIENCE, "--pid", holder.pid, region)
    assert not select.select([heir.stdout], [], [], 0.5)[0]
    os.kill(keeper, signal.SIGCONT)
    assert b'"dirty":true' in heir.stdout.readline()
    assert all(map(gone, holder.numbers))
    assert revoker.wait(PATIENCE) == 0


def test_a_keeper_that_does_not_answer_is_revoked_after_the_grace(region):
    holder = region.hold("job", FAMILY)
    stop_both(holder)
    fablock("revoke", "--grace", "0.05", "--pid", holder.pid, region)
    assert region.dirty("job")
    holder.send_signal(signal.SIGCONT)
    assert holder.wait(PATIENCE) == EX_TEMPFAIL
    assert all(map(gone, holder.numbers))


def test_a_waiting_run_that_is_revoked_goes_on_waiting(region):
    holder = region.hold("job")
    waiter = region.queue("job", "echo", "ran")
    fablock("revoke", "--grace", "0.05", "--pid", waiter.pid, region)
    holder.communicate(timeout=PATIENCE)
    assert waiter.communicate(timeout=PATIENCE)[0] == b"ran\n"


@pytest.mark.parametrize("grace", [[], ["--grace", 0], ["--grace", 2 * PATIENCE]])
def test_a_revocation_ends_every_process(region, grace):
    holder = region.hold("job", FAMILY)
    fablock("revoke", *grace, region, region.seat_of(holder))
    assert b"lost the lock on job" in holder.communicate(timeout=PATIENCE)[1]
    assert holder.returncode == EX_TEMPFAIL
    assert all(map(gone, holder.numbers))
    assert region.dirty("job")


def test_a_command_that_keeps_forking_leaves_nothing_behind(region):
    forker = "for i in $(seq 300); do (sleep 120 &); test $i != 20 || echo $$; done; sleep 120"
    holder = region.hold("job", forker)
    holder.kill()
    holder.communicate(timeout=PATIENCE)  # Ends once no process has the pipes open.
    assert region.dirty("job")


def test_the_command_is_frozen_while_the_server_does_not_answer(regions):
    region = regions(served=True, dead_after_ms=1000)
    holder = region.hold("job", "exec 3<&0; cat <&3 & echo $$ $!; wait")
    region.server.send_signal(signal.SIGSTOP)
    eventually(lambda: all(state(pid) == "T" for pid in holder.numbers))
    region.server.send_signal(signal.SIGCONT)
    assert holder.communicate(b"alive", timeout=PATIENCE)[0] == b"alive"
    assert holder.returncode == 0 and not region.dirty("job")


def test_the_command_is_ended_when_the_server_stays_away(regions):
    region = regions(served=True, dead_after_ms=1000)
    holder = region.hold("job", FAMILY)
    region.server.kill()
    assert b"lost the lock on job" in holder.communicate(timeout=PATIENCE)[1]
    assert holder.returncode == EX_TEMPFAIL
    assert all(map(gone, holder.numbers))
