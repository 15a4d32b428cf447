"""One mirror that is hard to reach does not hold up its stripe."""
import os

from known import promised
from mirrors import Mirrors


def test_slow_name_blocks_other_mirrors(scene):
    """A client reaches two mirrors by name, while the name of the dead third is slow to fail."""
    mirrors = Mirrors(scene).init().start().settle()
    mirrors.stop(0)
    scene.fablock("append", mirrors.url, "events", stdin="row")
    names = "gone.test", "second.test", "third.test"
    url = "tcp://" + "+".join(at.replace("127.0.0.1", name) for name, at in zip(names, mirrors.addresses[0]))
    resolver = os.environ | {"LD_PRELOAD": str(scene.program("slow_name"))}
    ending = scene.attempt("append", "-w", 10, url, "events", stdin="row", seconds=15, env=resolver)
    promised(ending[0] == 0, ending)
