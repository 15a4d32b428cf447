"""Judges records, and prints a table with a row for each promise and a column for each record."""

from collections import Counter

from audit.checks.verdict import Verdict
from audit.promises import Promise
from audit.record import History

SHOWN_VIOLATIONS = 3


def summary(history: History) -> str:
    sprinted = sum(call.get("grants", 0) for call in history.calls("sprint"))
    faults = Counter(call["kind"] for call in history.calls("fault"))
    return (
        f"{len(history)} calls by {len(history.clients)} processes, and {sprinted} grants in sprints; "
        f"{faults.total()} faults: {', '.join(f'{kind} {count}' for kind, count in sorted(faults.items()))}"
    )


class Report:
    def __init__(self, quiet: bool) -> None:
        self._quiet = quiet
        self._verdicts: dict[str, dict[str, Verdict]] = {}
        self._forgery_rejected: set[str] = set()
        self._failures: list[str] = []

    def fail(self, why: str) -> None:
        self._failures.append(why)
        print(f"FAILED {why}", flush=True)

    def judge(self, name: str, history: History, promises: list[Promise]) -> None:
        print(f"{name}: {summary(history)}", flush=True)
        for promise in promises:
            verdict = promise.judge(history, self._quiet)
            self._verdicts.setdefault(promise.name, {})[name] = verdict
            for violation in verdict.violations[:SHOWN_VIOLATIONS]:
                self.fail(f"{promise.name}, {name}: {violation}")
            if promise.name not in self._forgery_rejected and promise.rejects_forgery(history):
                self._forgery_rejected.add(promise.name)

    def conclude(self, complete: bool) -> bool:
        """In a complete audit each promise must have had a forgery rejected, or it was not really tried."""
        for promise, verdicts in self._verdicts.items():
            cells = [
                f"{name} {verdict.cases}" + (f" ({verdict.worst})" if verdict.worst else "")
                for name, verdict in verdicts.items()
            ]
            if violations := sum(len(verdict.violations) for verdict in verdicts.values()):
                outcome = f"BROKEN {violations} times"
            elif promise in self._forgery_rejected:
                outcome = "held, forgery rejected"
            else:
                outcome = "no forgery rejected"
                self._failures += [f"{promise}: {outcome}"] * complete
            print(f"{promise:16} {outcome:24} {', '.join(cells)}")
        for why in self._failures:  # Again, since a log that is cut short keeps only its end.
            print(f"FAILED {why}")
        return not self._failures
