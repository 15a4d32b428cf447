"""How long each test takes, and so when it is taken to have hung."""

import json
from collections.abc import Mapping

from runner import CORES, ROOT
from runner.listing import Test

FILE = ROOT / "tests" / "times.json"
SHORTEST_RECORDED_S = 5
# A test may wait a minute for an event, and then fail with a message that says more than its stacks would.
SLACK_S = 100
SLOWEST_MACHINE = 4  # How many times slower than the record a core may be.
SANITIZERS_SLOWDOWN = 5  # For a test that has no time of its own under one.

recorded: dict[str, int] = json.loads(FILE.read_text())


def usual_s(test: Test) -> int:
    name = test.name.partition("#")[0]  # A soak numbers its copies.
    plain = name.removeprefix("asan/").removeprefix("tsan/")
    guess = recorded.get(plain, SHORTEST_RECORDED_S) * (1 if plain == name else SANITIZERS_SLOWDOWN)
    return recorded.get(name, guess)


def limit_s(test: Test, cores: int = CORES) -> int:
    return round(SLACK_S + SLOWEST_MACHINE * usual_s(test) * max(1, test.processors / cores))


def record(passed: Mapping[str, float]) -> None:
    merged = {**recorded, **{name: round(seconds) for name, seconds in passed.items()}}
    kept = {name: seconds for name, seconds in merged.items() if seconds > SHORTEST_RECORDED_S}
    FILE.write_text(json.dumps(kept, indent=0, sort_keys=True) + "\n")
