"""The command does not outlive the lock, whatever happens to `fablock run`."""
import os
import pathlib
import select
import signal
import subprocess

import pytest

from harness import (EX_OSERR, EX_TEMPFAIL, FABLOCK, PATIENCE, eventually, fablock, frozen, gone, parent_of,
                     stop_with_ancestors)

# A command with a child, and with a daemon that has left its session and lost its parent. All ignore SIGTERM.
FAMILY = """trap '' TERM HUP; sleep 600 & child=$!
daemon=$(setsid sleep 600 >/dev/null 2>&1 & echo $!); echo $$ $child $daemon; wait"""
# Prints the dirty notice, then the state of each of its arguments that is a living process.
SURVIVORS = 'echo $FABLOCK_DIRTY; for pid; do grep -s "^State:.[^ZX]" /proc/$pid/status; done; true'


def keeper_of(holder):
    return parent_of(holder.numbers[0])


def kill_run(holder):
    holder.kill()


def kill_process_group(holder):
    os.killpg(holder.pid, signal.SIGKILL)


def kill_keeper(holder):
    os.kill(keeper_of(holder), signal.SIGKILL)


def stop_run(holder):
    holder.send_signal(signal.SIGSTOP)


def stop_all(holder):
    """On a short lease the keeper soon wakes and exits."""
    stop_with_ancestors(holder.pid, keeper := keeper_of(holder))
    return keeper


def kill_together(holder):
    keeper = stop_all(holder)
    for pid in keeper, parent_of(keeper), holder.pid:
        os.kill(pid, signal.SIGKILL)


def kill_all(holder):
    if "/fablock-job-" not in pathlib.Path(f"/proc/{holder.numbers[0]}/cgroup").read_text():
        pytest.skip("needs the right to make a cgroup")
    kill_together(holder)


def stop_process_group(holder):
    os.killpg(holder.pid, signal.SIGSTOP)


@pytest.mark.parametrize("blow", [kill_run, kill_process_group, kill_keeper, kill_all])
def test_after_a_kill_every_process_is_gone_before_the_next_grant(region, blow):
    holder = region.hold("job", FAMILY, start_new_session=True)
    heir = region.queue("job", "sh", "-c", SURVIVORS, "sh", *holder.numbers)
    blow(holder)
    assert heir.communicate(timeout=PATIENCE)[0] == b"1\n"
    assert holder.wait(PATIENCE) == (EX_TEMPFAIL if blow is kill_keeper else -signal.SIGKILL)


@pytest.mark.parametrize("blow", [stop_run, stop_process_group, stop_all])
def test_after_a_long_stop_every_process_is_gone_before_the_next_grant(regions, served, blow):
    region = regions(served, dead_after_ms=1000)
    holder = region.hold("job", FAMILY, lease=1, start_new_session=True)
    blow(holder)
    assert fablock("run", region, "job", "--", "sh", "-c", SURVIVORS, "sh", *holder.numbers).stdout == b"1\n"
    holder.send_signal(signal.SIGCONT)
    assert b"lost the lock on job" in holder.communicate(timeout=PATIENCE)[1]
    assert holder.returncode == EX_TEMPFAIL


def test_a_newcomer_ends_what_is_left_of_a_job_even_if_it_has_dropped_its_environment(region):
    holder = region.hold("job", "(env -i setsid sleep 600 >/dev/null 2>&1 & echo $$ $!); sleep 600")
    kill_all(holder)
    assert b'"dirty":true' in fablock("append", "--json", region, "job", stdin=b"row").stdout
    assert all(map(gone, holder.numbers))


def test_a_job_outlasts_a_pause_of_many_times_the_regions_dead_after(regions, served):
    region = regions(served, dead_after_ms=50)
    holder = region.start("run", region, "job", "--", "sh", "-c", "echo $$; exec cat")
    holder.numbers = [int(holder.stdout.readline())]
    stop_all(holder)
    fablock("run", "-w", "0.5", region, "job", "--", "true", status=1)
    holder.send_signal(signal.SIGCONT)
    assert holder.communicate(b"alive", timeout=PATIENCE)[0] == b"alive"
    assert holder.returncode == 0


def test_it_refuses_to_run_with_the_proc_of_another_pid_namespace(regions):
    inside = ["unshare", "--user", "--map-root-user", "--pid", "--fork"]
    if subprocess.run([*inside, "true"], capture_output=True).returncode != 0:
        pytest.skip("this system allows no PID namespace")
    done = subprocess.run([*inside, FABLOCK, "run", str(regions()), "job", "--", "true"], capture_output=True)
    assert done.returncode == EX_OSERR and b"/proc" in done.stderr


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


def test_the_command_itself_dies_even_if_all_other_processes_are_killed_together(region):
    holder = region.hold("job", "echo $$; exec sleep 600")
    kill_together(holder)
    eventually(lambda: gone(holder.numbers[0]))


def test_a_revocation_waits_for_a_slow_keeper_to_end_every_process_before_the_next_grant(region):
    holder = region.hold("job", FAMILY)
    heir = region.start("append", "--lines", "--json", region, "job")
    heir.stdin.write(b"row\n")
    eventually(lambda: any(peer["waits"] or peer["queued_threads"] for peer in region.status()["peers"]))
    keeper = stop_all(holder)
    revoker = region.start("revoke", "--grace", PATIENCE, "--pid", holder.pid, region)
    assert not select.select([heir.stdout], [], [], 0.5)[0]
    os.kill(keeper, signal.SIGCONT)
    assert b'"dirty":true' in heir.stdout.readline()
    assert all(map(gone, holder.numbers))
    assert revoker.wait(PATIENCE) == 0


def test_a_keeper_that_does_not_answer_is_revoked_after_the_grace(region):
    holder = region.hold("job", FAMILY)
    stop_all(holder)
    fablock("revoke", "--grace", "0.05", "--pid", holder.pid, region)
    assert all(map(gone, holder.numbers))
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
    holder = region.hold("job", "exec 3<&0; cat <&3 & echo $$ $!; wait", lease=2)
    region.server.send_signal(signal.SIGSTOP)
    eventually(lambda: all(map(frozen, holder.numbers)))
    region.server.send_signal(signal.SIGCONT)
    assert holder.communicate(b"alive", timeout=PATIENCE)[0] == b"alive"
    assert holder.returncode == 0 and not region.dirty("job")


def test_a_command_that_is_frozen_for_a_server_that_stays_away_can_be_ended(regions):
    region = regions(served=True)
    holder = region.hold("job", FAMILY, lease=2)
    region.server.kill()
    assert b"frozen" in holder.stderr.readline()
    eventually(lambda: all(map(frozen, holder.numbers)))
    holder.terminate()
    assert b"lost the lock on job" in holder.communicate(timeout=PATIENCE)[1]
    assert holder.returncode == EX_TEMPFAIL
    assert all(map(gone, holder.numbers))
