"""A sharded dictionary that any number of processes share.

Lookups take no lock, and a crash leaves nothing to repair. Run it as `dictionary.py REGION`, and give it
lines such as `put pens 3` and `get pens`.
"""

import struct
import sys
import zlib
from collections.abc import Callable

import fablock

# A shard is a count of nodes, a table of buckets, and the nodes. A new domain is zeros, and so empty.
WORD = struct.Struct("<Q")
NODE = struct.Struct("<Qq48p")  # The next one's offset, a value and a key.
SHARDS, BUCKETS, SHARD_BYTES = 8, 4096, 4 << 20


class Dictionary:
    def __init__(self, table: fablock.Table, name: str) -> None:
        self.shards = table.domains([f"{name}/{number}" for number in range(SHARDS)], SHARD_BYTES)

    def place(self, key: bytes) -> tuple[fablock.Domain, int]:
        if len(key) >= 48:
            raise ValueError("a key has under 48 bytes")
        bucket, shard = divmod(zlib.crc32(key), SHARDS)
        return self.shards[shard], WORD.size * (1 + bucket % BUCKETS)

    def get(self, key: bytes) -> int | None:
        shard, bucket = self.place(key)

        def look_up(moment: fablock.Moment) -> int | None:
            at, value = find(lambda offset, size: moment.read([(offset, size)])[0], bucket, key)
            return value if at else None

        return shard.peek(look_up)

    def put(self, key: bytes, value: int) -> None:
        shard, bucket = self.place(key)
        with shard.lock() as guard:
            if at := find(guard.read, bucket, key)[0]:
                return guard.write_all([(at + WORD.size, struct.pack("<q", value))])
            [count] = WORD.unpack(guard.read(0, WORD.size))
            node = NODE.pack(*WORD.unpack(guard.read(bucket, WORD.size)), value, key)
            at = WORD.size * (1 + BUCKETS) + count * NODE.size
            guard.write_all([(0, WORD.pack(count + 1)), (bucket, WORD.pack(at)), (at, node)])


def find(read: Callable[[int, int], bytes], bucket: int, key: bytes) -> tuple[int, int]:
    """The offset of the key's node and its value, or zeros."""
    [at] = WORD.unpack(read(bucket, WORD.size))
    while at:
        following, value, found = NODE.unpack(read(at, NODE.size))
        if found == key:
            return at, value
        at = following
    return 0, 0


if __name__ == "__main__":
    dictionary = Dictionary(fablock.Table(sys.argv[1]), "dictionary.py")
    for verb, *words in filter(None, map(bytes.split, sys.stdin.buffer)):
        try:
            if (verb, len(words)) not in ((b"get", 1), (b"put", 2)):
                raise ValueError("expected `get KEY` or `put KEY NUMBER`")
            if verb == b"put":
                dictionary.put(words[0], int(words[1]))
            print("ok" if verb == b"put" else str(dictionary.get(words[0])).lower(), flush=True)
        except fablock.Error as error:  # Such as a revocation, after which the next line works.
            print("error:", error, flush=True)
        except (ValueError, struct.error) as error:
            sys.exit(str(error))
