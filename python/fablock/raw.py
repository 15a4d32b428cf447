"""What a read with no lock gives."""


class Peeked(list[bytes]):
    """The bytes of each range, as the owners up to `epoch` left them. `dirty` is as for a guard."""

    __slots__ = ("epoch", "dirty")
    epoch: int
    dirty: bool
