"""Replays each ledger in the order of its epochs, which needs no clock, and judges every word read."""

from collections.abc import Iterator
from dataclasses import dataclass

from audit.checks.verdict import HighWater, Verdict
from audit.record import NEVER, Call, History
from audit.workload import BLOCK_WORDS


@dataclass
class Reading:
    call: Call
    grant: Call
    after_failed_write: bool
    surprises: list[tuple[int, Call | None]]  # Each word that cannot be there, and the write with its stamp.


def stamps(grants: list[Call]) -> dict[int, Call]:
    return {call["stamp"]: call for grant in grants for call in grant.under if call["op"] == "write"}


@dataclass(frozen=True)
class State:
    """A ledger's words, and those that a failed write may have put in their place until the next read."""

    known: tuple[int | None, ...] = (0,) * BLOCK_WORDS
    doubtful: frozenset[tuple[int, int]] = frozenset()

    def surprises(self, words: list[int]) -> list[int]:
        if tuple(words) == self.known:
            return []
        return [
            word
            for index, word in enumerate(words)
            if self.known[index] not in (None, word) and (index, word) not in self.doubtful
        ]

    def after(self, call: Call, *, revoked: bool) -> "State":
        if call["op"] == "read" and call.ok:
            return State(tuple(call["words"]))
        if call["op"] != "write" or (revoked and not call.ok):
            return self
        span = range(call["first"], call["first"] + call["count"])
        if not call.ok:
            return State(self.known, self.doubtful | {(index, call["stamp"]) for index in span})
        known = tuple(call["stamp"] if index in span else word for index, word in enumerate(self.known))
        return State(known, frozenset(each for each in self.doubtful if each[0] not in span))


def calls_of(grant: Call) -> Iterator[tuple[Call, bool]]:
    """Each, and whether the guard was known to be dead before it began."""
    death = NEVER
    for call in grant.under:
        yield call, death < call["start"]
        if call["result"] == "revoked":
            death = min(death, call["end"])


def replay(grants: list[Call], *, recreated: bool) -> Iterator[Reading]:
    writes, state, failed_write = stamps(grants), State(), False
    for grant in grants:
        if recreated:
            state = State((None,) * BLOCK_WORDS)
        for call, revoked in calls_of(grant):
            if call["op"] == "read" and call.ok:
                surprises = [(word, writes.get(word)) for word in state.surprises(call["words"])]
                yield Reading(call, grant, failed_write, surprises)
                failed_write = False
            failed_write |= call["op"] == "write" and not call.ok
            state = state.after(call, revoked=revoked)


def left_by_each(grants: list[Call]) -> list[State]:
    """The state before any grant, and then after each."""
    states = [state := State()]
    for grant in grants:
        for call, revoked in calls_of(grant):
            state = state.after(call, revoked=revoked)
        states.append(state)
    return states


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
