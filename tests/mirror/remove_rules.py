#!/usr/bin/python3
"""Removes each of the mirrors' rules from a copy of the source, and requires a test or the search to notice.

A rule is a line that ends in `// rule: NAME`. Build the programs that TARGETS names first.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2] / "src/server"
MARKER = re.compile(r"// rule: (.+)$", re.MULTILINE)
SCRIPTED = "Rules.*:Pledge*:Scenario.*:Moves.*:Losses.*:Strain.Refill*:Carry.*:GrowingLog.*"
TESTS = ("store_tests", "mirror_tests")
TARGETS = (*TESTS, "fablock-mirror-search")

# What to put in place of what, in the rule's line.
REMOVALS = {
    "hearing both": ("&&", "||"),
    "fresh reports": ("report.starts[self_] != incarnations_.own()", "false"),
    "hearing only the newest start": (" && link.nonce == others_[link.mirror].nonce", ""),
    "adopting the term": ("if (report)", "if (false)"),
    "spending the vote": ("self_", "kNobody"),
    "the floor for votes": ("startup_.below_floor(request.last)", "false"),
    "the floor for campaigns": ("!startup_.below_floor(replica_.tail().last())", "true"),
    "becoming whole": ("target_ && !behind(stored, *target_)", "true"),
    "going back": ("std::clamp(ack.taken, tail.base().index, last_to_send())", "last_to_send()"),
    "ignoring older terms": ("term == raft_->term()", "true"),
    "acknowledging only what is stored": ("std::min(matched_, replica_.stored().index)", "matched_"),
    "confirming reads": (" && reads_.front().round <= answered_", ""),
    "pages only after their entries": ("next_ <= replica_.applied()", "false"),
    "a new era": ("std::max<Term>(era_of(ballot_.term) + 1, options_.era()) * kTermsInEra", "ballot_.term"),
    "two lost logs": (">= 2", ">= 4"),
    "the voter's own count of losses": ("!group_reports().may_lead(candidate)", "false"),
    "deposing after two losses": ("++ballot.term", "ballot.term += 0"),
    "founding on all three": ("reports_[other].unfounded != 0", "false"),
    "committing alone": ("replica_.store().written() && ", ""),
    "wiping in turn": ("other_has_log", "other_has_log || !links_.reaches(other.follower())"),
    "refilling only a third copy": ("ever_matched", "matched"),
    "a forgotten start": ("recovery_.note_old_disk()", ""),
    "telling only of a saved start": ("report.starts[self_] == incarnations_.own()", "true"),
    "an unused file": ("!used(self_)", "false"),
    "founding again after a restart": ("took_nothing &&", "false &&"),
    "the same last write": ("last_writes_[one].is_same_as(last_writes_[other])", "true"),
    "waiting for the operator": ("founding_.rivals(all)", "false"),
    "giving way unfilled": (" || incarnations_.began_here()", ""),
    "a restored file's era": ("restore / std::chrono::milliseconds(1)", "0"),
    "refusing a revoked life's relaxed run": ("if (objection)", "if (false)"),
    "shunning": ("mirror", "kNobody"),
    "catching up with a pledge": (" && !behind(own.log, goal.log)", ""),
    "pledging only when whole": ("!own", "false"),
    "waiting for the release": (" && pledge.heard == with.said", ""),
    "dropping pledges with the log": ("{with.said, with.heard}", "with"),
    "taking up the pledge": ("!raft_", "false"),
    "calling the holder": ("needs_proof", "false"),
    "no pledge for a lost disk": ("has_taken_part_", "true"),
    "the floor of a pledge": ("if (stands_in)", "if (false)"),
    "committed for listeners": ("listener_ != 0", "false"),
    "one move at a time": ("!leader_->established()", "false"),
    "moving only beside whole mirrors": ("!std::ranges::all_of(others(mirror), can_carry_on)", "false"),
    "a listener's disk is old": ("recovery_.note_old_disk()", ""),
    "a move needs the third mirror": ("follower == moving_", "false"),
    "awaiting the others": ("return false", "return loop_.post([this] { retire_as_replaced({}); }), false"),
    "giving way to an heir": ("incarnations_.replaced_by(heir)", "true"),
    "blank lines in each term": ("volatile_lines_.clear()", ""),
    "a carry's name": (" == note", ".has_value()"),
    "a carry's other place": (" ^ 1", ""),
    "keeping what is carried": ("left.lines != 0", "false"),
    "pages that are due": ("item->arrears.due", "false"),
    "rewriting what a redo has read": ("make_due(node)", "node.torn ? make_due(node) : make_dirty(node)"),
    "no way back to a carry that is being freed": ("next_ = next", ""),
    "freeing carries after a crash": ("ledger.free_other_carries(disk, area)", ""),
    "growing a log at the end of its free blocks": ("ledger.log_first", "log->head()"),
    "dropping checksums that are behind": ("ledger.root = kUnsummed", ""),
}


def find_rules() -> dict[str, Path]:
    files = sorted(SOURCE.glob("*/*.cpp"))
    return {name: file for file in files for name in MARKER.findall(file.read_text())}


def without(name: str, file: Path) -> str:
    old, new = REMOVALS[name]
    lines = file.read_text().splitlines(keepends=True)
    marked = next(number for number, line in enumerate(lines) if line.rstrip().endswith(f"// rule: {name}"))
    if old not in lines[marked]:
        sys.exit(f"the line of '{name}' no longer has `{old}`")
    lines[marked] = lines[marked].replace(old, new, 1)
    return "".join(lines)


def build_without(name: str, file: Path, build: Path, scratch: Path) -> None:
    """Leaves the programs in `scratch`, with the changed file linked ahead of the library."""
    commands = json.loads((build / "compile_commands.json").read_text())
    words = shlex.split(next(entry["command"] for entry in commands if Path(entry["file"]).resolve() == file))
    (scratch / file.name).write_text(without(name, file))
    changed = scratch / "changed.o"
    subprocess.run([*words[:words.index("-o")], "-O1", "-w", "-o", changed, "-c", scratch / file.name],
                   cwd=build, check=True)
    for target in TARGETS:
        steps = subprocess.check_output(["ninja", "-t", "commands", target], cwd=build, text=True)
        link = shlex.split(steps.splitlines()[-1].split("&&")[1])
        output = link.index("-o")
        subprocess.run([link[0], changed, *link[1:output + 1], scratch / target, *link[output + 2:]],
                       cwd=build, check=True)


def catch(name: str, file: Path, build: Path, seeds: int, scripted: bool) -> str | None:
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        build_without(name, file, build, scratch)
        for tests in TESTS if scripted else ():
            scenarios = subprocess.run([scratch / tests, f"--gtest_filter={SCRIPTED}", "--gtest_fail_fast"],
                                       capture_output=True, text=True)
            if scenarios.returncode != 0:
                return str(re.findall(r"RUN +\] (.*)", scenarios.stdout.partition("FAILED")[0])[-1])
        for kind in ["--losses"], [], ["--absences"], ["--moves"]:
            search = subprocess.run([scratch / "fablock-mirror-search", *kind, "--seeds", str(seeds)],
                                    capture_output=True, text=True)
            if search.returncode != 0:
                return search.stdout.partition("\n")[0] or "the search crashes"
        return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the rules to remove (default: all)")
    parser.add_argument("--build", type=Path, default=SOURCE.parents[1] / "build")
    parser.add_argument("--seeds", type=int, default=300, help="the most to search for each")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--search-only", action="store_true", help="count only what the search finds")
    parser.add_argument("--list", action="store_true", help="only check that every rule has a removal")
    arguments = parser.parse_args()

    rules = find_rules()
    if rules.keys() != REMOVALS.keys():
        sys.exit(f"the markers and the removals differ in {sorted(rules.keys() ^ REMOVALS.keys())}")
    if arguments.list:
        print("\n".join(name for name, file in rules.items() if without(name, file)))
        return 0
    names = arguments.names or list(rules)
    survivors = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        build, scripted = arguments.build.resolve(), not arguments.search_only
        catches = pool.map(lambda name: catch(name, rules[name], build, arguments.seeds, scripted), names)
        for name, caught in zip(names, catches):
            print(f"{name}: {caught or 'SURVIVED'}", flush=True)
            survivors += caught is None
    return 1 if survivors else 0


if __name__ == "__main__":
    sys.exit(main())
