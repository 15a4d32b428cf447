"""Replays each ledger in the order of its epochs, which needs no clock, and judges every word read."""

from collections.abc import Iterator
from dataclasses import dataclass

from audit.checks.verdict import HighWater, Verdict
from audit.record import Call, History
from audit.workload import BLOCK_WORDS


@dataclass
class Reading:
    call: Call
    grant: Call
    after_failed_write: bool
    surprises: list[tuple[int, Call | None]]  # Each word that cannot be there, and the write with its stamp.


def stamps(grants: list[Call]) -> dict[int, Call]:
    return {call["stamp"]: call for grant in grants for call in grant.under if call["op"] == "write"}


def replay(grants: list[Call], *, recreated: bool) -> Iterator[Reading]:
    writes = stamps(grants)
    known: list[int | None] = [0] * BLOCK_WORDS
    doubtful: set[tuple[int, int]] = set()  # Words that a failed write may have reached, until the next read.
    failed_write = False
    for grant in grants:
        if recreated:
            known = [None] * BLOCK_WORDS
        revoked = False
        for call in grant.under:
            if call["op"] == "write":
                span = range(call["first"], call["first"] + call["count"])
                failed_write |= not call.ok
                if call.ok:
                    known = [call["stamp"] if index in span else word for index, word in enumerate(known)]
                    doubtful = {(index, stamp) for index, stamp in doubtful if index not in span}
                elif not revoked:
                    doubtful.update((index, call["stamp"]) for index in span)
            elif call["op"] == "read" and call.ok:
                words = call["words"]
                surprises = (
                    []
                    if words == known
                    else [
                        (word, writes.get(word))
                        for index, word in enumerate(words)
                        if known[index] not in (None, word) and (index, word) not in doubtful
                    ]
                )
                yield Reading(call, grant, failed_write, surprises)
                known, doubtful, failed_write = list(words), set(), False
            revoked |= call["result"] == "revoked"


def readings(history: History) -> Iterator[Reading]:
    for domain, grants in history.grants().items():
        yield from replay(grants, recreated=domain.startswith("scratch/"))


def revoked_writes_never_land(history: History, verdict: Verdict) -> None:
    """A write that failed is seen by the very next reader or by none. One begun on a dead guard, by none."""
    for reading in readings(history):
        late = [write for _, write in reading.surprises if write is not None and not write.ok]
        if late or reading.after_failed_write:
            verdict.require(not late, "a failed write landed late", reading.call, *late[:1])


def new_domains_are_blank(history: History, verdict: Verdict) -> None:
    """Scratch domains reuse each other's space, and show only zeros and what was written since a deletion."""
    removals = HighWater((call["domain"], call["start"], call) for call in history.calls("remove") if call.ok)
    for domain, grants in history.grants().items():
        if not domain.startswith("scratch/"):
            continue
        writes = stamps(grants)
        for read in (call for grant in grants for call in grant.under if call["op"] == "read" and call.ok):
            removed, _ = removals.before(domain, read) or (0, None)
            old = {
                word
                for word in set(read["words"]) - {0}
                if word not in writes
                or (writes[word].client.machine == read.client.machine and writes[word]["end"] < removed)
            }
            verdict.require(not old, f"{old} were left by another domain", read)


def owners_see_every_write(history: History, verdict: Verdict) -> None:
    for reading in readings(history):
        wrong = {word for word, write in reading.surprises if write is None or write.ok}
        verdict.require(
            not wrong, f"the last owners did not leave {wrong} there", reading.grant, reading.call
        )
