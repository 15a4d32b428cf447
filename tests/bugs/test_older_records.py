"""Damage that hides a column's newest rows."""
import fablock
import pytest

from files import find_all, overwrite, peek
from known import known_bug, promised, promised_outcome
from machines import empty_the_memory
from peers import Peer
from records import LINE, TABLE, die_before_a_commit, record_of

PAGE = 4096


def rows_of(region):
    return list(map(bytes, fablock.ColumnReader(region, "events").read()))


@pytest.mark.parametrize("unlocks", [False, True])
@pytest.mark.parametrize("word", [0, 4])
@pytest.mark.parametrize("size", [1, 8], ids=["tag", "word"])
def test_damaged_tag_drops_confirmed_row(scene, size, word, unlocks):
    region = scene.region(domains=4, size="16M")
    holder = Peer(scene, region).holding("events")
    tag = record_of(region, holder) + LINE - 8 * word - size
    holder.run("guard.unlock(); guard = table.column('events')" if unlocks else "pass")
    before = peek(region, tag, size)
    holder.run("guard.append(b'confirmed')")
    holder.process.end()
    overwrite(region, tag, before)
    status, said = scene.attempt("append", region, "events", stdin="next")
    assert status in (0, 65), said
    promised(status == 65 or b"confirmed" in rows_of(region), "the row was overwritten")


def region_whose_page_went_back(scene, later_holds):
    """Gives it, the rows that were confirmed, and the last epoch."""
    region = scene.region(domains=256, size="64M")
    writer = Peer(scene, region).holding("events")
    page = record_of(region, writer) // PAGE * PAGE
    writer.run("guard.unlock()")
    old = peek(region, page, PAGE)
    highest = writer.run(f"max(table.column('events').append(b'late').epoch for _ in range({later_holds}))")
    writer.run("table.close()")
    overwrite(region, page, old)
    return region, [b"row"] * 2 + [b"late"] * later_holds, highest


@pytest.mark.parametrize("later_holds", [1, 5])
def test_page_that_went_back_repeats_epochs(scene, later_holds):
    region, confirmed, highest = region_whose_page_went_back(scene, later_holds)
    for _ in range(2 * later_holds):  # Each try could spend one of the lost epochs.
        status, said = scene.attempt("append", region, "events", stdin="next")
        promised(status == 65, f"an append gave {status}: {said}")
    scene.restore_with_loss(region)
    assert rows_of(region) == confirmed and scene.grant(region, "events")[0] > highest


@pytest.mark.parametrize("later_holds", [1, 5])
def test_page_that_went_back_passes_after_a_restart(scene, later_holds):
    """The next grant then skips to the clock's floor, which is past the lost epochs."""
    region, confirmed, _ = region_whose_page_went_back(scene, later_holds)
    empty_the_memory(region)
    status, said = scene.attempt("append", region, "events", stdin="next")
    promised(status == 65 and "events" in said, f"an append gave {status}: {said}")
    scene.restore_with_loss(region)
    assert rows_of(region) == confirmed


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize("later_holds", [1, 5])
def test_page_from_before_the_first_row_passes_a_lock(scene, later_holds, restarted):
    region = scene.region(domains=256, size="64M")
    writer = Peer(scene, region)
    assert writer.can_lock("events")
    table = peek(region, TABLE, 1 << 20)
    page = record_of(region, writer.holding("events")) // PAGE * PAGE
    writer.run(f"guard.unlock(); [table.column('events').append(b'row') for _ in range({later_holds - 1})]")
    writer.run("table.close()")
    overwrite(region, page, table[page - TABLE:][:PAGE])
    if restarted:
        empty_the_memory(region)
    status, said = scene.attempt("run", region, "events", "--", "true")
    promised(status == 65 and "older than its rows" in said, f"a lock gave {status}: {said}")
    scene.restore_with_loss(region)
    assert rows_of(region) == [b"row"] * (later_holds + 1)


@pytest.mark.parametrize("later_holds, rows", [(1, "1 row"), (5, "5 rows")])
def test_check_passes_page_that_went_back(scene, later_holds, rows):
    region, _, _ = region_whose_page_went_back(scene, later_holds)
    status, said = scene.attempt("check", region)
    promised(status == 1 and "older than its rows" in said, said)
    assert rows in scene.attempt("restore", region)[1]
    scene.restore_with_loss(region)
    scene.fablock("check", region)


def test_backup_hides_old_record_from_append(scene):
    region, confirmed, _ = region_whose_page_went_back(scene, 1)
    scene.fablock("backup", region, scene.folder / "backup")
    status, said = scene.attempt("append", region, "events", stdin="next")
    promised(status == 65, f"an append gave {status}: {said}")
    scene.restore_with_loss(region)
    assert rows_of(region) == confirmed


@pytest.mark.parametrize("later_holds", [1, 5])
@pytest.mark.parametrize("options", [[], ["--no-locks"]])
def test_backup_drops_rows_past_old_record(scene, later_holds, options):
    region, _, _ = region_whose_page_went_back(scene, later_holds)
    scene.fablock("backup", *options, region, backup := scene.folder / "backup")
    status, said = scene.attempt("restore", backup)
    promised(status == 65 and "events" in said, said)
    assert len(find_all(backup, b"late")) >= later_holds


@pytest.mark.parametrize("later_holds", [1, 5])
def test_page_that_went_back_repeats_a_locks_epoch(scene, later_holds):
    region, _, highest = region_whose_page_went_back(scene, later_holds)
    peer = Peer(scene, region)
    outcome = peer.attempt("table.lock('events').epoch")
    assert outcome in ("done", "Corrupt")
    promised(outcome == "Corrupt" or peer.value > highest, f"epoch {peer.value} after {highest}")


def test_first_row_after_restore_is_skipped_as_damage(scene):
    region = scene.region()
    scene.fablock("append", "--lines", region, "events", stdin="first\n" + "x" * 200 + "the end\n")
    [end] = find_all(region, b"the end")
    overwrite(region, end // LINE * LINE, bytes(LINE))
    scene.restore_with_loss(region)
    scene.fablock("append", "--lines", region, "events", stdin="second\nthird\n")
    status, said = scene.attempt("cat", "--skip-damaged", region, "events")
    assert status == 65 and "first\n" in said and "third\n" in said, said
    promised("second\n" in said, said)
    assert said.count("skipped") == 1, said


@known_bug
def test_page_that_went_back_repeats_epochs_of_a_domain_with_no_rows(scene):
    scene.grant(region := scene.region(domains=256, size="64M"), "job")
    old = peek(region, TABLE, 1 << 20)
    highest = scene.grant(region, "job")[0]
    overwrite(region, TABLE, old)
    promised(scene.grant(region, "job")[0] > highest, "an epoch was granted again")


def test_settle_confirms_append_that_restore_took_out(scene):
    region = scene.region(domains=4, size="64M")
    writer = Peer(scene, region)
    writer.run("dataset = table.dataset('events', {'text': 'string'}); dataset.append(('old',))")
    token = writer.run("dataset.append(('MIDDLE'.center(20_000),)).token")
    writer.process.end()
    [middle] = find_all(region, b"MIDDLE")
    overwrite(region, middle // PAGE * PAGE, bytes(PAGE))
    scene.restore_with_loss(region)
    assert "MIDDLE" not in scene.fablock("cat", region, "events")
    asker = Peer(scene, region)
    outcome = asker.attempt(f"table.settle({token!r})")
    promised(outcome == "Truncated" or (outcome == "done" and not asker.value), f"{outcome}: {asker.value}")


@known_bug
def test_offset_stored_ahead_of_a_drop_stays_too_high(scene):
    region = scene.region(domains=4, size="64M")
    writer = Peer(scene, region, inside=("env", f"LD_PRELOAD={scene.program('killed_at_sync')}"))
    writer.run("column = table.column('events'); log = column.source('log')")
    writer.run("for offset in 1, 2: log.append(b'sourced', offset)")
    assert writer.attempt("os.environ['KILL_AT_MSYNC'] = '1'; column.truncate()") in ("dead", "hung")
    writer.process.end()
    assert rows_of(region) == [b"sourced"] * 2
    for row in find_all(region, b"sourced"):
        overwrite(region, row, b"damaged")
    scene.restore_with_loss(region)
    promised(Peer(scene, region).run("table.column('events').sources()") == {"log": 0}, "no row was dropped")


@pytest.mark.parametrize("later_deaths, loses_cuts",
                         [(0, False), (8, False), (0, True), pytest.param(8, True, marks=known_bug())])
def test_power_loss_brings_back_dead_writers_row(scene, later_deaths, loses_cuts):
    """The older cuts lie between the lock table and the rows. They are synced, so a region lacks them
    only if it had no room for them."""
    region = scene.region(domains=4, size="16M")
    record = die_before_a_commit(region, Peer(scene, region).holding("events"))
    page = find_all(region, b"never committed")[0] // PAGE * PAGE
    lost_from = record // PAGE * PAGE + PAGE if loses_cuts else page
    on_disk = peek(region, lost_from, page + PAGE - lost_from)
    scene.fablock("append", region, "events", stdin="next")
    for _ in range(later_deaths):
        writer = Peer(scene, region).holding("events")
        writer.run(f"guard.append(bytes({PAGE}))")
        writer.process.end()
    overwrite(region, lost_from, on_disk)
    status, said = scene.attempt("restore", region)
    promised(status == 65 and "never committed" in said, said)
    scene.restore_with_loss(region)
    assert scene.attempt("cat", "--skip-damaged", region, "events")[1].count("never committed") == 0


def test_restore_drops_log_rows_and_keeps_their_offsets(scene):
    def append(row):
        writer = Peer(scene, region)
        writer.run(f"dataset = table.dataset('events', dict(text='string')); {row}; table.close()")
        writer.process.end()

    region = scene.region(domains=4, size="64M")
    append("dataset.source('log').append(('before the gap',), 1)")
    scene.fablock("restore", region)
    append("dataset.source('log').append(('after the gap',), 2)")
    page = find_all(region, b"after the gap")[0] // PAGE * PAGE
    log = peek(region, page, PAGE)
    append("dataset.append(('large row'.center(1 << 20),))")
    for block in find_all(region, b"after the gap") + find_all(region, b"large row"):
        overwrite(region, block - 3 * LINE, bytes(4 * LINE))
    overwrite(region, page, log)
    scene.restore_with_loss(region)
    rows = scene.fablock("cat", region, "events")
    assert "before the gap" in rows and "large row" not in rows
    assert Peer(scene, region).run("table.dataset('events').sources()") == {"log": 2}
    promised(rows.count("after the gap") == 1, rows)


@pytest.mark.parametrize("call", ["events.append(b'next')", "table.lock('events')"], ids=["append", "lock"])
@pytest.mark.parametrize("later_holds", [1, 5])
def test_page_that_went_back_passes_a_peer_that_has_the_column_open(scene, later_holds, call):
    peer = Peer(scene, region := scene.region(domains=256, size="64M")).holding("events")
    page = record_of(region, peer) // PAGE * PAGE
    peer.run("guard.unlock(); events = table.column('events')")
    old = peek(region, page, PAGE)
    writer = Peer(scene, region)
    writer.run(f"for _ in range({later_holds}): table.column('events').append(b'late')")
    overwrite(region, page, old)
    promised_outcome(peer.attempt(call), "Corrupt", bug="done")
    for each in peer, writer:
        each.process.end()
    scene.restore_with_loss(region)
    assert rows_of(region) == [b"row"] * 2 + [b"late"] * later_holds


def test_page_that_went_back_repeats_a_peers_own_epoch(scene):
    peer = Peer(scene, region := scene.region(domains=256, size="64M"))
    peer.run("job = table.domain('job'); guard = job.lock()")
    page = record_of(region, peer) // PAGE * PAGE
    peer.run("guard.unlock()")
    old = peek(region, page, PAGE)
    peer.run("for _ in range(5): job.lock().unlock()")
    overwrite(region, page, old)
    promised_outcome(peer.attempt("job.lock()"), "Corrupt", bug="done")


def test_settle_confirms_row_that_restore_left_damaged(scene):
    writer = Peer(scene, region := scene.region(domains=4, size="64M"))
    token = writer.run("table.column('events').append(b'MIDDLE'.center(20_000)).token")
    sound = writer.run("table.column('events').append(b'sound').token")
    writer.process.end()
    [middle] = find_all(region, b"MIDDLE")
    overwrite(region, middle // PAGE * PAGE, bytes(PAGE))
    scene.restore_with_loss(region)
    asker = Peer(scene, region)
    assert asker.run(f"table.settle({sound!r})")
    promised_outcome(asker.attempt(f"table.settle({token!r})"), "Corrupt", bug="done")
