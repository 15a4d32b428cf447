"""The table's columns. Each runs one cell."""
from call_table.cell import IN_DOUBT
from volumes import fill, small_disk

TIMEOUT = 0.3
MOST_TRIES = 100


def _in_silence(cell, stripes, stopped):
    """Stripe 0 carries out what the caller asks, but no reply comes until the call has ended."""
    cell.open(stripes=stripes, waits=True)
    cell.relays[0].replies.clear()
    # With a stripe that answers, any call may have got its locks, and then it ends in doubt.
    others = [*_own_errors(cell), *["Unavailable"] * (stripes > 1)]
    if stopped or not cell.row.timed:
        cell.expect(ending := cell.call("call_until_stopped()"), "Cancelled", *others)
    else:
        cell.expect(ending := cell.call(f"call({TIMEOUT})"), "Timeout", "CancelledError", *others)
    if stripes > 1:
        cell.check_near_locks(ending)
    cell.relays[0].mend()
    cell.check_afterwards(ending)


def _own_errors(cell):
    """What the call may give in place of the error of its deadline or its stop."""
    doubts = ["UnknownOutcome", "Unavailable", "Pending"] if cell.row.changes else []
    return [*cell.row.errors.split(), *doubts, *["Unavailable"] * bool(cell.row.holds)]


def silent_server(cell):
    _in_silence(cell, stripes=1, stopped=False)


def silent_other_stripe(cell):
    _in_silence(cell, stripes=2, stopped=False)


def stop_in_silence(cell):
    _in_silence(cell, stripes=1, stopped=True)


def stop_in_a_queue(cell):
    cell.open(waits=True)
    cell.witness.run(f"it.hold_all_but({cell.row.holds!r})")
    ending = cell.call("call_until_stopped()")
    cell.expect(ending, "Cancelled", *_own_errors(cell))
    cell.witness.run("it.release()")
    cell.check_afterwards(ending)


def full_disk(cell):
    disk = small_disk(cell.scene, "8M")
    cell.open(disk="disk", waits=False)
    ballast = fill(disk)
    cell.expect(ending := cell.call("call_to_the_end()"), "NoSpace", "UnknownOutcome")
    ballast.unlink()
    cell.check_afterwards(ending)


def _open_with_allocator(cell, stripes):
    cell.open(stripes=stripes, waits=False, inside=("env", f"LD_PRELOAD={cell.scene.program('no_memory')}"))


def _short_of_memory(cell, stripes, refusal):
    """Each try gets one allocation more, until the call has all that it needs or has made its change."""
    _open_with_allocator(cell, stripes)
    for spared in range(MOST_TRIES):
        ending, was_short = cell.call(f"call_short_of_memory({refusal!r}, {spared})")
        cell.expect(ending, *(["MemoryError", "System", *IN_DOUBT] if was_short else []))
        if cell.check_afterwards(ending, may_end_life=was_short) or not was_short:
            return
        cell.ask(cell.caller, "prepare()", f"the table is useless after {ending}")


def no_memory_for_rows(cell):
    _short_of_memory(cell, stripes=1, refusal="refuse_large_allocations")


def no_memory_in_any_thread(cell):
    _open_with_allocator(cell, stripes=1)
    ending, _ = cell.call("call_short_of_memory('refuse_large_allocations_everywhere', 0)")
    cell.expect(ending, "MemoryError", "System", "Cancelled", *_own_errors(cell), *IN_DOUBT)
    cell.check_afterwards(ending, may_end_life=True)


def one_failed_allocation(cell):
    _short_of_memory(cell, stripes=0, refusal="refuse_one_allocation")
