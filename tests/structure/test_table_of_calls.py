"""Every call of the public C++ headers has a row in the table of tests/calls."""
import collections
import pathlib
import re

ROOT = pathlib.Path(__file__).resolve().parents[2]

# These touch no region and wait for nothing, and nor does any call that is `noexcept`.
LOCAL = """
    Batch::export_to Batch::text Batch::value Column::independent Column::under Dataset::independent
    Dataset::under Deadline::from Deadline::never Guard::pin Receipt::value Receipts::descriptor
    SourceHandle::expect Submission::done Table::identity Token::parse Token::to_string Transaction::append
    Transaction::truncate Transaction::under Transaction::write append_counts export_schema forget_losses
    import_schema Snapshot::export_to Consumer::committed Mutex::shared_guard
""".split()


def declared_in(header):
    """The public functions, once for each overload. Constructors and operators are left out."""
    code = re.sub(r"//.*|#.*|template <.*>|\[\[\w+\]\]|= \{\}", "", header.read_text())
    scopes = []  # Each is a class's name or "", and whether it is public here.
    for statement, end in re.findall(r"([^;{}]*)([;{}])", code):
        for access in re.findall(r"\b(public|protected|private):", statement):
            scopes[-1][1] = access == "public"
        kind = re.search(r"\b(class|struct|namespace)\s+([\w:]*\w)", statement)
        function = re.match(r"[^(=]*[\w>&*]\s+(\w+)\(", statement)
        owner = "::".join(name for name, _ in scopes if name)
        if (function and function[1] != owner and all(public for _, public in scopes)
                and not re.search(r"\b(noexcept|operator)\b", statement)):
            yield f"{owner}::{function[1]}".lstrip(":")
        if end == "}":
            scopes.pop()
        elif end == "{" and kind and kind[1] != "namespace":
            scopes.append([kind[2], kind[1] == "struct"])
        elif end == "{":
            scopes.append(["", bool(kind) and kind[2] == "fablock"])


def test_every_public_call_has_a_row():
    headers = [path for path in (ROOT / "include/fablock").glob("*.hpp") if path.name != "error.hpp"]
    declared = collections.Counter(name for header in headers for name in declared_in(header))
    rows = re.findall(r'\{"([\w: ]+)(?:\(.*?\))?",\s+k[A-Z]', (ROOT / "tests/calls/rows.cpp").read_text())
    listed = collections.Counter(" ".join(rows).split() + LOCAL)
    missing, gone = declared - listed, set(listed) - set(declared)
    assert not missing and not gone, f"no row for {sorted(missing)}, and no call for {sorted(gone)}"
