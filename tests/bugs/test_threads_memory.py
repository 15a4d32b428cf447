"""An allocation fails in one of the library's own threads."""
import pytest

from known import known_bug, promised
from peers import Peer
from servers import Server


@known_bug(steady=False)
@pytest.mark.parametrize("served", [False, True])
def test_own_thread_aborts_on_memory_shortage(scene, served):
    """Its threads are at work on a neighbour's death. It may lose its locks, but it goes on."""
    region = scene.region(size="64M", domains=4)
    if served:
        region = Server(scene, region, "--memory").start().url
    for count in range(4) if served else range(0, 60, 3):
        survivor = Peer(scene, region, inside=("env", f"LD_PRELOAD={scene.program('failed_malloc')}"))
        neighbour = Peer(scene, region).holding("theirs")
        outcome = survivor.attempt(f"""
            import ctypes, signal
            ctypes.CDLL(None).fail_malloc_after({count})
            os.kill({neighbour.process.pid}, signal.SIGKILL)
            time.sleep(0.2)
            table.lock("theirs").unlock()
        """)
        promised(outcome not in ("dead", "hung"), f"it was {outcome} after allocation {count}")
        survivor.process.end()
