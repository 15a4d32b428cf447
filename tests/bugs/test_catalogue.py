"""Creating, removing and growing domains."""

import pytest

from known import promised
from peers import Peer
from scene import eventually


@pytest.mark.parametrize("holder", ["another peer", "its own peer"])
def test_deleted_name_waits_for_stranger(scene, holder):
    """A removed domain's handle fails with Deleted, whoever holds the domain that was made next."""
    region = scene.region()
    worker, other = Peer(scene, region), Peer(scene, region)
    worker.run("job = table.domain('job'); job.lock().unlock()")
    other.run("table.remove('job')")
    (other if holder == "another peer" else worker).holding("unrelated")
    promised(worker.attempt("job.lock()") == "Deleted" and worker.can_lock("job", None), worker.value)


def test_paused_waiter_blocks_all_creations(scene):
    """Others wait for a paused peer only for what it holds. This one waits for a domain that is removed."""
    region = scene.region()
    holder, remover, standby = sorted((Peer(scene, region) for _ in range(3)), key=lambda peer: peer.seat)
    holder.holding("job")
    remover.begin("table.remove('job')")  # The next seat after the holder's is served first.
    eventually(lambda: scene.domain(region, "job")["waiters"])
    standby.begin("table.lock('job')")
    eventually(lambda: len(scene.domain(region, "job")["waiters"]) == 2)
    standby.process.pause()
    holder.run("guard.unlock()")
    assert remover.outcome() == "done"
    promised(holder.attempt("table.domain('unrelated')") == "done", holder.value)


@pytest.mark.parametrize("kind", ["dataset", "restored column"])
def test_grow_refuses_free_space_behind(scene, kind):
    """A domain whose rows have not wrapped grows into the free space after it, with no copy."""
    region = scene.region(domains=8, size="64M")
    maker = Peer(scene, region)
    if kind == "dataset":
        maker.run("table.dataset('one', {'n': 'int64'}, 20 << 20).append((1,))")
    else:
        maker.run("table.column('one', 20 << 20).append(b'row')")
    assert maker.process.finish()[0] == 0
    if kind == "restored column":
        scene.fablock("restore", region)
    promised((ending := scene.attempt("grow", region, "one", "40M"))[0] == 0, ending)
