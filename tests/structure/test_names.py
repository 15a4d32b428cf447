"""Two classes of one name share their inline functions, unless the optimiser happens to inline them all."""

import collections
import re
from pathlib import Path

CHECKOUT = Path(__file__).parents[2]
LINE = re.compile(r"^namespace ([\w:]*) ?\{|^\}  // namespace|^(?:class|struct) (\w+)(?: final)? [:{]", re.M)


def classes_in(text):
    """With their namespaces. Those that only their own file can see are left out."""
    spaces = []
    for found in LINE.finditer(text):
        if found[1] is not None:
            spaces.append(found[1])
        elif found[2] is None:
            spaces.pop()
        elif all(spaces):
            yield "::".join([*spaces, found[2]])


def test_unoptimised_command_crashes_after_append():
    files = collections.defaultdict(list)
    for file in (CHECKOUT / "src").rglob("*.[ch]pp"):
        for name in classes_in(file.read_text()):
            files[name].append(str(file.relative_to(CHECKOUT)))
    assert "fablock::detail::Peer" in files
    assert {name: where for name, where in files.items() if len(where) > 1} == {}
