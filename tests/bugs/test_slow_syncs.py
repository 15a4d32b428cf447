"""A sync of the whole file can take as long as other peers keep writing. No other call should wait for it."""
from known import known_bug, promised
from peers import STUCK, Peer


def stalling_peer(scene, region, sync):
    peer = Peer(scene, region, inside=("env", f"LD_PRELOAD={scene.program('stalled_sync')}"), lease=2)
    peer.run("small, _ = table.domain('small', 4096), table.domain('behind', 4096)")
    peer.run(f"os.environ['STALL_AT_SYNC'] = '{sync}'")
    return peer


@known_bug
def test_growth_sync_stalls_catalogue(scene):
    region = scene.region()
    grower, creator = stalling_peer(scene, region, 2), Peer(scene, region)
    assert grower.attempt("small.grow(1 << 20)") == "stalled"
    promised(creator.attempt(f"table.domain('new', 4096, {STUCK})") == "done", creator.value)


@known_bug
def test_dead_growers_sync_outruns_deadline(scene):
    region = scene.region()
    grower, creator = stalling_peer(scene, region, 3), stalling_peer(scene, region, 1)
    assert grower.attempt("small.grow(1 << 20)") == "stalled"
    grower.process.end()
    promised(creator.attempt(f"table.domain('new', 4096, {STUCK})") != "stalled", "it waits for a sync")
