"""A flipped bit in a column's entry costs no confirmed row, even if its holder tries to grow it."""
import pytest

from known import promised, promised_outcome

HOLDER = """
import contextlib, fablock, mmap, sys

def flip_a_bit_of(name):
    with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as pool:
        word = lambda at: int.from_bytes(pool[at:at + 8], "little")
        mask = lambda line: ((word(48) ^ line) | 1) * 0x9E3779B97F4A7C15 % 2**64 ^ (word(48) + line) % 2**64
        [line] = [line for line in range(0, 1 << 15, 64)
                  if word((2 << 20) + line) ^ mask(line) == int.from_bytes(name, "little")]
        pool[(2 << 20) + line + 2] ^= 4

with fablock.Table(sys.argv[1]) as table:
    invoices = table.domain("invoices", 65536)
    table.domain("neighbour", 65536)  # So that a growth must move.
    fablock.Column(invoices).append(b"first,")
    guard = invoices.lock()
    flip_a_bit_of(b"invoices")
    if sys.argv[2] == "True":
        with contextlib.suppress(fablock.Error):
            guard.grow(131072)
    with contextlib.suppress(fablock.Error):
        guard.append(b"second,")
        open(sys.argv[1] + ".confirmed", "w").close()
        guard.unlock()
"""


@pytest.mark.parametrize("grows", [False, True])
def test_growth_past_flipped_name_loses_row(scene, grows):
    region = scene.region(peers=4, domains=16, size="64M")
    holder = scene.python(HOLDER, region, grows)
    holder.finish()
    assert holder.returncode == 0
    confirmed = (scene.folder / "region.confirmed").exists()
    assert confirmed or grows
    scene.fablock("restore", region)
    rows = scene.attempt("cat", region, "invoices")
    promised(rows == (0, "first,second," if confirmed else "first,"), rows)
    promised(scene.attempt("check", region)[0] == 0, "the restore has left damage")


GROWER = HOLDER[:HOLDER.index('    if sys.argv[2]')] + """
    try:
        guard.grow(131072)
    except fablock.Error as error:
        open(sys.argv[1] + ".error", "w").write(f"{error.transient} {error!r}")
"""


def test_damage_reported_as_unavailable(scene):
    scene.python(GROWER, scene.region(peers=4, domains=16, size="64M")).finish()
    error = (scene.folder / "region.error").read_text()
    promised_outcome(error.partition("(")[0], "False Corrupt", bug="True Unavailable")
