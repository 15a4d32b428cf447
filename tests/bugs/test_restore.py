"""`fablock restore` as a command. tests/restore has what it makes of a region."""
import json

import fablock

from files import find_all, flip
from known import promised


def test_a_second_restore_prints_the_losses_that_the_first_could_not(scene):
    region = scene.region("--fabric", "direct")
    with fablock.Table(region) as table:
        table.column("events").append(b"a row")
    [name] = find_all(region, b"events\0")
    for bit in 1, 10:
        flip(region, name, bit)
    with open("/dev/full", "w") as full:
        assert scene.attempt("restore", region, stdout=full)[0] != 0

    losses = json.loads(scene.fablock("restore", "--json", region))["losses"]
    promised(len(losses) == 1, f"the second restore names {losses}")
    assert "recovered-1-1" in losses[0]["message"]
    assert scene.fablock("cat", region, "recovered-1-1") == "a row"
    assert json.loads(scene.fablock("restore", "--json", region))["losses"] == []
