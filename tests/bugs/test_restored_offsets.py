"""A disk has some of a source's pages and not others."""
from files import find_all, overwrite, peek
from known import known_bug, promised
from peers import Peer
from records import record_of

PAGE = 4096


def page_of(region, row):
    return find_all(region, b"the row <%d>" % row)[0] // PAGE * PAGE


def send_thirty(writer):
    writer.run("column = table.column('events'); log = column.source('log')")
    writer.run("for offset in range(1, 31): log.append(b'the row <%d>' % offset + bytes(900), offset)")


@known_bug
def test_power_loss_rewinds_offset_past_dropped_rows(scene):
    """The disk has the dropped offset and the later erased pages, but neither the first nor the head."""
    writer = Peer(scene, region := scene.region(domains=4, size="64M")).holding("events")
    table = record_of(region, writer) // PAGE * PAGE
    writer.run("guard.unlock()")
    send_thirty(writer)
    unwritten = {page: peek(region, page, PAGE) for page in (table, page_of(region, 1))}
    writer.run("column.truncate()")
    writer.process.end()
    for page, old in unwritten.items():
        overwrite(region, page, old)
    scene.restore_with_loss(region)
    offsets = Peer(scene, region).run("table.column('events').sources()")
    promised(offsets == {"log": 30}, offsets)


@known_bug
def test_restore_leaves_hole_in_unnamed_source(scene):
    writer = Peer(scene, region := scene.region(domains=4, size="64M"))
    send_thirty(writer)
    writer.run("table.close()")
    writer.process.end()
    overwrite(region, page_of(region, 15), bytes(PAGE))
    status, said = scene.attempt("restore", region)
    assert status == 65, said
    promised("'log'" in said, said)
