import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import fablock
import pytest
from conftest import PATIENCE, is_dirty
from fablock import errors


def test_the_next_owner_has_a_higher_epoch_and_sees_the_writes(table, other):
    with table.lock("a", timeout=PATIENCE) as first:
        assert first.held and not first.dirty
        first.write(10, b"hello")
    with other.lock("a") as second:
        assert second.epoch > first.epoch
        assert second.read(10, 5) == b"hello"
    assert not first.held


def test_a_held_domain_is_busy_or_times_out(table, other):
    with other.lock("a"):
        with pytest.raises(fablock.Busy):
            table.try_lock("a")
        with pytest.raises(TimeoutError) as caught:
            table.lock("a", timeout=0.01)
    assert isinstance(caught.value, fablock.Timeout)


def test_an_exception_leaves_the_domain_dirty_until_an_owner_marks_it_clean(table, other):
    with pytest.raises(ZeroDivisionError), table.lock("a") as guard:
        guard.mark_clean()
        1 / 0
    assert is_dirty(other, "a")
    with table.lock("a") as guard:
        assert guard.dirty
        guard.mark_clean()
    assert not is_dirty(other, "a")


def test_a_guard_that_is_dropped_while_held_leaves_the_domain_dirty(table, other):
    table.lock("a")
    assert is_dirty(other, "a")


def test_an_unlocked_guard_is_refused(table):
    with table.lock("a") as guard:
        guard.unlock()
    for call in [guard.unlock, guard.mark_clean, guard.check, guard.__enter__, lambda: guard.read(0, 1)]:
        with pytest.raises(errors.NotHeld):
            call()


def test_a_revoked_section_raises_at_its_end_and_the_table_carries_on(table, revoke):
    with pytest.raises(fablock.Revoked), table.lock("a"):
        before = table.identity
        revoke(table)
    assert is_dirty(table, "a")
    assert table.identity != before


def test_a_revocation_does_not_hide_the_exception_of_the_section(table, revoke):
    with pytest.raises(ZeroDivisionError), table.lock("a"):
        revoke(table)
        1 / 0


def test_several_domains_are_locked_all_or_none(table, other):
    with other.lock("b") as held:
        held.mark_dirty()
        with pytest.raises(fablock.Timeout):
            table.lock_all(["a", "b"], timeout=0.05)
        assert not is_dirty(other, "a")
    with pytest.raises(ZeroDivisionError), table.lock_all(["b", "a"]) as (b, a):
        assert (b.dirty, a.dirty) == (True, False)
        1 / 0
    assert is_dirty(other, "a")


def test_threads_that_name_domains_in_opposite_orders_lose_no_increment(table, other):
    def work(peer, names):
        for _ in range(30):
            with peer.lock_all(names, timeout=PATIENCE) as guards:
                for guard in guards:
                    guard.write(0, bytes([guard.read(0, 1)[0] + 1]))

    with table.lock_all(["a", "b"]) as guards:
        for guard in guards:
            guard.write(0, b"\0")
    with ThreadPoolExecutor() as pool:
        list(pool.map(work, [table, table, other, other], [["a", "b"], ["b", "a"]] * 2))
    with table.lock_all(["a", "b"]) as guards:
        assert [guard.read(0, 1)[0] for guard in guards] == [120, 120]


def test_other_threads_run_while_one_waits(table, other):
    threading.Timer(0.2, other.lock("a").unlock).start()
    with table.lock("a", timeout=PATIENCE) as guard:
        assert not guard.dirty


def test_a_name_follows_the_new_domain_and_a_handle_does_not(table, other):
    handle = table.domain("a")
    with table.lock("a") as old:
        pass
    other.remove("a")
    with pytest.raises(errors.NotFound):
        table.find("a")
    with table.lock("a") as new:
        assert new.epoch > old.epoch
    with pytest.raises(errors.Deleted):
        handle.lock()


def test_a_guard_outlives_its_closed_table(region, other):
    with fablock.Table(region) as table:
        guard = table.lock("a")
    with pytest.raises(errors.InvalidArgument, match="closed"):
        table.lock("a")
    guard.unlock()
    assert not is_dirty(other, "a")


@pytest.mark.parametrize("timeout", [-1, float("nan")])
def test_a_timeout_that_is_no_length_of_time_is_refused(table, timeout):
    for _ in ["new", "known"]:
        with pytest.raises(ValueError, match="timeout"):
            table.lock("a", timeout=timeout)
        table.lock("a", timeout=float("inf")).unlock()


def test_bad_arguments_are_named(table):
    for name in ["", "no spaces", "é", "a\0b", "x" * 49]:
        with pytest.raises(errors.InvalidArgument, match="name"):
            table.lock(name)
    with pytest.raises(TypeError):
        table.lock_all("ab")
    with table.lock("a") as guard:
        for offset, size in [(table.domain("a").size, 1), (0, 2**62)]:
            with pytest.raises(errors.OutOfRange):
                guard.read(offset, size)


def test_formatting_overwrites_only_when_told(tmp_path):
    region = tmp_path / "r\udcffgion"
    with pytest.raises(errors.NotFound, match="gion"):
        fablock.Table(region)
    with pytest.raises(ValueError, match="profile"):
        fablock.format(region, profile="fast")
    fablock.format(region)
    with pytest.raises(errors.AlreadyExists):
        fablock.format(region)
    fablock.format(region, domains=1, dead_after=PATIENCE, overwrite=True)
    with pytest.raises(errors.TableFull):
        fablock.Table(region).lock_all(["a", "b"])


def test_a_stopped_peer_is_revoked_after_its_own_lease(table, region, child):
    holder = child(f"""
        guard = fablock.Table({region!r}, lease=1).lock("a")
        print(flush=True)
        sys.stdin.read()
    """)
    holder.stdout.readline()
    holder.send_signal(signal.SIGSTOP)
    assert is_dirty(table, "a")


@pytest.mark.parametrize("wait", [
    lambda table: table.lock("a"),
    lambda table: table.lock_all(["b", "a"]),
    lambda table: table.column("a").append(b"x"),
    lambda table: table.remove("a"),
])
def test_a_wait_for_ones_own_with_block_is_refused_at_once(table, wait):
    for block in lambda: table.lock("a"), lambda: table.lock_all(["a"]):
        with block(), pytest.raises(errors.InvalidArgument) as refusal:
            wait(table)
        assert not refusal.value.transient
