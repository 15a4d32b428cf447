"""Rows, outcomes, tokens and truncation.

Clients drop no row that they have not read under the lock, so those reads give each column's whole history.
"""

from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from audit.checks import datasets
from audit.checks.verdict import HighWater, Verdict
from audit.record import Call, History


@dataclass(frozen=True)
class Row:
    position: int
    epoch: int
    word: str
    size: int


def reads(history: History, *, locked: bool) -> list[Call]:
    return [call for call in history.calls("rows") if call.ok and ("guard" in call) == locked]


class Archive:
    def __init__(self, history: History) -> None:
        self.rows: dict[str, set[Row]] = defaultdict(set)
        self._places: dict[str, list[tuple[str, Row]]] = defaultdict(list)
        for call in reads(history, locked=True):
            self.rows[call["domain"]].update(Row(*fields) for fields in call["rows"])
        for domain, rows in self.rows.items():
            for row in rows:
                self._places[row.word].append((domain, row))

    def places(self, word: str) -> list[tuple[str, Row]]:
        return self._places.get(word, [])

    def columns(self, word: str) -> list[str]:
        return sorted(domain for domain, _ in self.places(word))


class Lengths:
    """The positions that rows take. The columns of a served region are made through its servers."""

    def __init__(self, history: History) -> None:
        appends = history.calls("append")
        self.unit_bytes = 8 if history.has_servers() else 64
        self._joint = {call["row"] for call in appends if len(call["domains"]) > 1 or "doomed" in call}
        self._with_other_domains = self._joint | {call["row"] for call in appends if "transaction" in call}

    def of(self, word: str, size: int) -> int:
        is_short = self.unit_bytes == 8 and size <= 240 and word not in self._with_other_domains
        return self._units(size + (16 if is_short else 32) + (8 if word in self._joint else 0))

    def most(self, size: int) -> int:
        """As a row for several columns."""
        return self._units(size + 40)

    def _units(self, size: int) -> int:
        return -(-size // self.unit_bytes)


def committed_rows_are_there(history: History, verdict: Verdict) -> None:
    archive = Archive(history)
    for call in history.calls("append"):
        if call.get("outcome") == "committed":
            promised = (call["domains"][0], Row(call["position"], call["epoch"], call["row"], call["size"]))
            once = archive.columns(call["row"]) == sorted(call["domains"])
            places = archive.places(call["row"])
            verdict.require(once and promised in places, f"the columns have {places}", call)


def refused_rows_are_absent(history: History, verdict: Verdict) -> None:
    archive = Archive(history)
    for call in history.calls("append"):
        if call.get("outcome") == "not_committed" or call.get("abandoned"):
            verdict.require(not archive.places(call["row"]), "the row is in a column", call)


def rows_are_whole(history: History, verdict: Verdict) -> None:
    """Whatever became of its writer, a row is intact, and is once in each of its columns or in none."""
    archive = Archive(history)
    appends = {call["row"]: call for call in history.calls("append")}
    for domain, rows in archive.rows.items():
        for row in rows:
            call = appends.get(row.word)
            verdict.require(
                call is not None and call["size"] == row.size, f"nobody appended {row} to {domain}"
            )
    for word, call in appends.items():
        columns = archive.columns(word)
        verdict.require(columns in ([], sorted(call["domains"])), f"the row is in {columns}", call)


def settling_is_right(history: History, verdict: Verdict) -> None:
    archive, ingested = Archive(history), datasets.starts(history)
    for call in history.calls("settle"):
        if call.ok:
            there = bool(archive.places(call["row"]) or ingested[call["row"]])
            verdict.require((call["outcome"] == "committed") == there, "the columns say otherwise", call)


def follows_on(call: Call, lengths: Lengths) -> bool:
    """Whether a read's rows start where it asked, and leave no gap."""
    starts = [row[0] for row in call["rows"]] + [call["next"]]
    ends = [row[0] + lengths.of(row[2], row[3]) for row in call["rows"]]
    return starts == [call.get("from", starts[0]), *ends]


def readers_see_committed_rows(history: History, verdict: Verdict) -> None:
    archive, lengths = Archive(history), Lengths(history)
    for call in reads(history, locked=False):
        strays = {Row(*fields) for fields in call["rows"]} - archive.rows[call["domain"]]
        whole = not strays and follows_on(call, lengths)
        verdict.require(whole, f"a gap, or rows never committed: {strays}", call)


def readers_are_up_to_date(history: History, verdict: Verdict) -> None:
    """Once a row's append has returned, or it has been read in any column, it is before the tail of each."""
    archive = Archive(history)
    sightings = [
        (call["row"], call) for call in history.calls("append") if call.get("outcome") == "committed"
    ]
    sightings += [(row[2], call) for call in reads(history, locked=False) for row in call["rows"]]
    seen = HighWater(
        (domain, row.position, call) for word, call in sightings for domain, row in archive.places(word)
    )
    for call in history.calls("bounds"):
        if call.ok and (last := seen.before(call["domain"], call)):
            verdict.require(call["tail"] > last[0], f"the row at {last[0]} is missing", last[1], call)


def truncation_drops_what_it_names(history: History, verdict: Verdict) -> None:
    lengths = Lengths(history)
    for domain, rows in Archive(history).rows.items():
        ordered = sorted(rows, key=lambda row: row.position)
        verdict.require(not ordered or ordered[0].position == 0, f"{domain} lost its first rows")
        for row, following in pairwise(ordered):
            verdict.require(
                row.position + lengths.of(row.word, row.size) == following.position
                and row.epoch <= following.epoch,
                f"in {domain}, {following} comes after {row}",
            )
    for grants in history.grants().values():
        heads = {0}
        for call in (call for grant in grants for call in grant.under):
            if call["op"] == "rows" and call.ok:
                head = call["rows"][0][0] if call["rows"] else call["next"]
                verdict.require(head in heads, f"the column should start at one of {heads}", call)
                heads = {head}
            elif call["op"] == "truncate":
                heads = {call["before"]} | (set() if call.ok else heads)
