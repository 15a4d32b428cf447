"""Finds what can be removed from the protocol's source, by reading it as clang-format leaves it."""

import re
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

# Every access in these is removed in turn.
ACCESS_FILES = (
    "src/fabric/access.hpp",
    *(f"src/fabric/direct/{name}*" for name in ("direct", "host_board", "open_stores", "seat", "stalled")),
    "src/region/*",
    "src/membership/*",
    "src/lock/*",
    "src/reclaim/*",
    "src/table/*",
    "src/catalogue/*",
    "src/column/*",
    "src/raw/*",
    "src/offer/*",
    "src/submit/*",
    "src/submit/*/*",
)
# In these, every decision that cuts a step short is removed too.
DECISION_FILES = (
    "src/region/cell.cpp",
    "src/membership/join.cpp",
    "src/membership/splitter.cpp",
    "src/lock/splitter.cpp",
    "src/lock/handover_lock.cpp",
    "src/lock/handover_release.cpp",
    "src/lock/handover_stalls.cpp",
    "src/lock/repair.cpp",
    "src/reclaim/baton.cpp",
    "src/reclaim/clearance.cpp",
    "src/reclaim/sweep.cpp",
)

VERBS = (
    r"processor_(?:flush|invalidate|fence)|flush_now|"
    r"flush|invalidate|fence|complete|publish|withdraw|set_flag|commit|answer(?=\(lock)|"
    r"(?:request(?!_stop)|post|write|ring|secure)"
)
ACCESS = re.compile(
    rf"(?:[;{{}})]|else)\s+(?P<call>(?:\w+(?:\([^()]*\))?(?:\.|->))*(?:{VERBS}(?:_\w+)?)\()"
)
FRESH_READ = re.compile(
    r"(?:view_?\.(?=read_(?:record|slot|claim|door|bell)\()|\b(?=read_(?:word|line)\((?!Fabric)))"
    r"(?P<verb>read)_\w+\("
)
REFRESHED = re.compile(r"\brefreshed(?=\((?!const))")
EARLY_EXIT = re.compile(r"\s*(?:\{\s*(?:view_\.mark\([^;]*;\s*)?)?(?:return|continue)\b")
# A definition starts in the first column, or in a class and with a return type.
FUNCTION = re.compile(r"^(?:(?: {2})?(?!return)[\w[][^=;(\n]* )?([\w:~]+)\([^;{]*\)[^;{]*\{", re.MULTILINE)
COMMENT = re.compile(r"//.*")


@dataclass(frozen=True)
class Removal:
    path: str
    name: str
    start: int
    end: int
    replacement: str

    def apply(self, root: Path) -> str:
        source = (root / self.path).read_text()
        return source[: self.start] + self.replacement + source[self.end:]


def closing_bracket(code: str, opening: int) -> int:
    depth = 0
    for at in range(opening, len(code)):
        depth += {"(": 1, ")": -1}.get(code[at], 0)
        if depth == 0:
            return at
    raise ValueError("unbalanced brackets")


def accesses(code: str) -> Iterator[tuple[int, int, str, str]]:
    """Each is a start, an end, what replaces the text between, and how to say so."""
    for match in ACCESS.finditer(code):
        start, end = match.start("call"), closing_bracket(code, match.end() - 1) + 1
        if code[end] == ";":
            yield start, end, "(void)0", f"without {code[start:end]}"
    for match in REFRESHED.finditer(code):
        call = code[match.start():closing_bracket(code, match.end()) + 1]
        yield match.start(), match.end(), "", f"not {call}"
    for match in FRESH_READ.finditer(code):
        call = code[match.start():closing_bracket(code, match.end() - 1) + 1]
        yield match.start("verb"), match.end("verb"), "load", f"stale {call}"


def decisions(code: str) -> Iterator[tuple[int, int, str, str]]:
    for match in re.finditer(r"\bif \(", code):
        end = closing_bracket(code, match.end() - 1)
        condition = code[match.end():end]
        if EARLY_EXIT.match(code, end + 1) and ";" not in condition and " = " not in condition:
            # The condition still runs, so that only the decision goes.
            yield match.end(), end, f"({condition}) && false", f"ignoring {condition}"


def find_in(root: Path, path: str) -> Iterator[Removal]:
    code = COMMENT.sub(lambda comment: " " * len(comment[0]), (root / path).read_text())
    functions = [(match.start(), match[1].split("::")[-1]) for match in FUNCTION.finditer(code)]
    found = [*accesses(code), *(decisions(code) if path in DECISION_FILES else [])]
    for start, end, replacement, description in sorted(found):
        function = max(function for function in functions if function[0] < start)[1]
        name = f"{path.removeprefix('src/')} {function}: {' '.join(description.split())}"
        yield Removal(path, name, start, end, replacement)


def find_removals(root: Path) -> list[Removal]:
    paths = [path for pattern in ACCESS_FILES for path in sorted(root.glob(pattern)) if path.is_file()]
    seen: Counter[str] = Counter()
    removals = []
    for path in paths:
        for removal in find_in(root, str(path.relative_to(root))):
            seen[removal.name] += 1
            count = seen[removal.name]
            removals.append(removal if count == 1 else replace(removal, name=f"{removal.name} #{count}"))
    return removals


def marked_line(root: Path, marker: str) -> tuple[str, int, int]:
    """The file, start and end of the code that `// [marker]` stands beside, or above."""
    tag = re.escape(f"// [{marker}]")
    pattern = re.compile(rf"^ *{tag}\n(.*)|^( *[^ \n].*?) +{tag}$", re.MULTILINE)
    places = [
        (str(path.relative_to(root)), *match.span(match.lastindex or 0))
        for path in root.glob("src/**/*.?pp")
        if f"// [{marker}]" in (text := path.read_text())
        for match in pattern.finditer(text)
    ]
    if len(places) != 1:
        raise ValueError(f"the source has {len(places)} places marked [{marker}]")
    return places[0]


def rewrite(root: Path, name: str, at: str = "", path: str = "", old: str = "", new: str = "") -> Removal:
    """A removal that no pattern finds. removals.toml explains the arguments."""
    path, start, end = marked_line(root, at) if at else (path, 0, sys.maxsize)
    if not old:
        return Removal(path, name, start, end, ";")
    pattern = re.compile(r"\s+".join(map(re.escape, old.split())))
    matches = list(pattern.finditer((root / path).read_text(), start, end))
    if len(matches) != 1:
        raise ValueError(f"{path} has {len(matches)} places for '{name}': bring removals.toml up to date")
    return Removal(path, name, matches[0].start(), matches[0].end(), new)
