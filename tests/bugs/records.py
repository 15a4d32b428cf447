"""Finds a domain's lock record in a region's file, by what an append changes."""
from files import overwrite, peek

LINE = 64
TABLE = 2 << 20  # Where the lock table starts. That of a small region fits in the next MiB.


def tag_changes(old, new):
    """Each word of a record ends in a tag. They all change alike, unless it is half written."""
    return {one ^ other for one, other in zip(old[7::8], new[7::8])}


def record_of(region, holder):
    """The offset of the record of a peer's `guard`, which gets two rows."""
    holder.run("guard.append(b'row')")
    before = peek(region, TABLE, 1 << 20)
    holder.run("guard.append(b'row')")
    after = peek(region, TABLE, 1 << 20)
    lines = range(0, len(after), LINE)
    changes = {at: tag_changes(before[at:at + LINE], after[at:at + LINE]) for at in lines}
    [found] = (at for at, change in changes.items() if len(change) == 1 and change != {0})
    return TABLE + found


def die_before_a_commit(region, holder):
    """The holder leaves the row `never committed` past its column's end. It gives the record's offset."""
    record = record_of(region, holder)
    uncommitted = peek(region, record, LINE)
    holder.run("guard.append(b'never committed')")
    holder.process.end()
    overwrite(region, record, uncommitted)
    return record
