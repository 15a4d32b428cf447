"""Submitted and offered rows: their order, their receipts, and when they may no longer land.

A submitted row is an "append" in the record, so the checks of columns.py hold for it too.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate, pairwise

from audit.checks.columns import Archive, Lengths, reads
from audit.checks.verdict import HighWater, Verdict
from audit.record import Call, Client, History
from audit.workload import COLUMN_BYTES, COLUMNS

ROOM_FOR_A_JOINT_COMMIT = 128  # In bytes, for up to four columns.


def handed(call: Call) -> int:
    """When the call had returned, which for a submit is before it has a receipt."""
    return int(call.get("handed", call["end"]))


def queues(history: History) -> dict[tuple[Client, str], list[Call]]:
    """Each peer's submits and plain appends to each column, in the order in which they returned."""
    found = defaultdict(list)
    for call in sorted((call for call in history.calls("append") if "queued" in call), key=handed):
        for domain in call["domains"]:
            found[call.client, domain].append(call)
    return found


def positions(history: History) -> dict[tuple[str, str], int]:
    return {(name, row.word): row.position for name, rows in Archive(history).rows.items() for row in rows}


class Room:
    """Whether a column can have been too full for a row, by the widest reading of the record."""

    def __init__(self, history: History) -> None:
        self._heads = HighWater((c["domain"], c["before"], c) for c in history.calls("truncate") if c.ok)
        self._starts: dict[str, list[int]] = defaultdict(list)
        self._tails: dict[str, list[int]] = defaultdict(lambda: [0])
        self._sizes: dict[str, int] = defaultdict(int)
        lengths = Lengths(history)
        self._unit = lengths.unit_bytes
        archive = Archive(history)
        for call in sorted(history.calls("append"), key=lambda call: int(call["start"])):
            self._sizes[call.get("submission", call["row"])] += lengths.most(call["size"])
            for name, row in archive.places(call["row"]):
                self._starts[name].append(call["start"])
                end = row.position + lengths.most(row.size)
                self._tails[name].append(max(self._tails[name][-1], end))
        self._one_machine = len({client.machine for client in history.clients}) == 1

    def may_have_lacked(self, call: Call, until: int) -> bool:
        needed = self._sizes[call.get("submission", call["row"])] + ROOM_FOR_A_JOINT_COMMIT // self._unit
        for name in call["domains"]:
            head, _ = self._heads.before(name, call) or (0, None)
            tail = self._tails[name][bisect_right(self._starts[name], until)]
            if tail - head + needed > COLUMN_BYTES // self._unit:
                return True
        return not self._one_machine


def rows_keep_their_order(history: History, verdict: Verdict) -> None:
    """A row lies after each that was handed over before it, and none of those is missing without cause."""
    found, room = positions(history), Room(history)
    for (client, name), calls in queues(history).items():
        landed = [call for call in calls if (name, call["row"]) in found]
        times = [handed(call) for call in landed]
        furthest: list[int] = list(accumulate((found[name, call["row"]] for call in landed), max))
        for call in landed:
            if count := bisect_left(times, call["start"]):
                in_order = found[name, call["row"]] > furthest[count - 1]
                verdict.require(in_order, f"an earlier row of that peer is at {furthest[count - 1]}", call)
        last = max(landed, key=lambda call: int(call["start"]), default=None)
        decided = last["start"] if last else 0
        for call in calls:
            unanswered = call["result"] == "lost" and "holding" not in call
            if unanswered and last and handed(call) < decided and (name, call["row"]) not in found:
                full = room.may_have_lacked(call, next(reversed(client.calls.values()))["start"])
                verdict.require(full, "a later row landed, and this one did not", call, last)


def submissions_are_whole(history: History, verdict: Verdict) -> None:
    found, submissions, lengths = positions(history), defaultdict(list), Lengths(history)
    for call in history.calls("append"):
        if "submission" in call:
            submissions[call["submission"]].append(call)
    for calls in submissions.values():
        for call, following in pairwise(calls):
            at, then = (found.get((call["domains"][0], each["row"])) for each in (call, following))
            expected = None if at is None else at + lengths.of(call["row"], call["size"])
            verdict.require(then == expected, f"they are at {at} and {then}", call, following)


def refusals_are_true(history: History, verdict: Verdict) -> None:
    """A column is called full only if it can have been, and a submission fails only for a lasting cause."""
    room = Room(history)
    for call in history.calls("append"):
        if call["result"] == "column_full" and "doomed" not in call:
            verdict.require(room.may_have_lacked(call, call["end"]), "the column had room", call)
        elif "submission" in call and call["result"] != "lost":
            lasting = call["result"] in ["ok", "refused", *["revoked", "fenced"] * ("holding" in call)]
            lasting |= "tied" in call and call["result"] in ("cancelled", "not_held")
            verdict.require(lasting, "the library should have settled it and tried again", call)


def receipts_come_once(history: History, verdict: Verdict) -> None:
    for call in history.calls("receipts"):
        if call.ok:
            verdict.require(sorted(call["tags"]) == list(range(call["count"])), "not one for each tag", call)
    for call in history.calls("flush"):
        verdict.require(not call.get("pending"), "it returned before every receipt was ready", call)


def no_row_enters_a_hold(history: History, verdict: Verdict) -> None:
    """Only its owner writes in a guard's epoch. Earlier epochs end before the tail that it saw."""
    archive, grants = Archive(history), history.grants()
    writers = {call["row"]: call for call in history.calls("append")}
    for name in COLUMNS:
        owners = {grant["epoch"]: grant for grant in grants[name]}
        for row in archive.rows[name]:
            if (grant := owners.get(row.epoch)) and (writer := writers.get(row.word)):
                own = writer.client is grant.client and "abandoned" in writer
                verdict.require(own, f"{row} was not written through that guard", grant, writer)
        rows = sorted(archive.rows[name], key=lambda row: row.position)
        starts = [row.position for row in rows]
        for read in (call for call in reads(history, locked=True) if call["domain"] == name):
            epoch, count = read.client.calls[read["guard"]]["epoch"], bisect_left(starts, read["next"])
            before = count == 0 or rows[count - 1].epoch < epoch
            after = count == len(rows) or rows[count].epoch >= epoch
            verdict.require(before and after, f"rows of other epochs cross the tail that {epoch} saw", read)


def guard_epoch(call: Call) -> int:
    return int(call.client.calls[call["holding"]]["epoch"])


def looks_under_guards(history: History) -> list[Call]:
    return [call for call in history.calls("bounds") if call.ok and "holding" in call]


def guarded_rows_precede_the_next_owner(history: History, verdict: Verdict) -> None:
    """Whatever became of its writer, a guarded row is there when the next owner looks, or never."""
    found, looks = positions(history), sorted(looks_under_guards(history), key=guard_epoch)
    epochs = [guard_epoch(look) for look in looks]
    for call in history.calls("append"):
        if "holding" in call and (index := bisect_right(epochs, guard_epoch(call))) < len(looks):
            at = found.get((call["domains"][0], call["row"]), -1)
            verdict.require(at < looks[index]["tail"], f"it landed later, at {at}", call, looks[index])


def barred_rows(history: History) -> list[tuple[Call, Call]]:
    """Each operator's revocation, with the rows that no later life of its victims can have committed."""
    return [
        (revocation, call)
        for revocation in history.calls("revoke")
        if "tails" in revocation
        for client in history.clients
        if [client.host, client.pid] in revocation["peers"]
        for call in client.calls.values()
        if call["op"] == "append"
        and call["end"] > revocation["start"]
        and (
            revocation["for_good"]
            or ("holding" in call and client.calls[call["holding"]]["end"] < revocation["start"])
        )
    ]


def nothing_lands_after_a_revocation(history: History, verdict: Verdict) -> None:
    archive = Archive(history)
    for revocation, call in barred_rows(history):
        late = [row for name, row in archive.places(call["row"]) if row.position >= revocation["tails"][name]]
        verdict.require(not late, f"{late} landed after fablock revoke had returned", revocation, call)


def rows_are_offered(history: History, verdict: Verdict) -> None:
    """A scenario of streams must reach a steward."""
    counts = [call for call in history.calls("counts") if call.ok]
    for call in counts:
        verdict.require(call["offered"] <= call["rows"], "more rows were offered than committed", call)
    last = {call.client: call for call in counts}.values()
    offered, rows = (sum(call[name] for call in last) for name in ("offered", "rows"))
    expected = history.setting("streams", False)
    verdict.require(offered > 0 or not expected, "no row was offered")
    verdict.worst = f"{offered} of {rows} offered"
