"""Rows that were refused together give their pages back."""
import pytest

from known import needs_namespaces, promised_outcome
from peers import Peer
from volumes import small_disk


@needs_namespaces
@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_refused_submit_many_fills_disk(scene, fabric):
    small_disk(scene, "24M")
    writer = Peer(scene, scene.region("--fabric", fabric, name="disk/region", domains=16, peers=4, size="1G"))
    writer.run("big, other = (fablock.Column(table.domain(name, 100 << 20)) for name in ('big', 'other'))")
    writer.run("big.append(b'first'); other.append(b'first')")
    assert writer.attempt("big.submit_many([bytes(1000)] * 50_000).wait()") == "NoSpace"
    writer.run("with big.domain.lock() as guard: guard.truncate()")
    promised_outcome(writer.attempt("other.append(bytes(10 << 20))"), bug="NoSpace")
