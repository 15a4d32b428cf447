"""Holds the #include lines to the layers of docs/protocol.md."""

import re
from pathlib import Path

CHECKOUT = Path(__file__).parents[2]

LIBRARY = ["platform", "fabric", "region", "membership", "lock", "reclaim", "catalogue", "offer", "migrate",
           "table", "column", "raw", "packed", "retention", "restore", "capacity", "steward", "submit",
           "dataset", "source", "follow"]
# The folders under src/ whose headers each folder may include, besides its own.
BELOW = {layer: LIBRARY[:height] for height, layer in enumerate(LIBRARY)} | {
    "c": ["platform"],
    "wire": ["platform"],
    "fabric": ["platform", "wire"],
    "server": ["platform", "wire", "fabric"],
    "inspect": LIBRARY,
    "daemon": [*LIBRARY, "wire"],
    "cli": [*LIBRARY, "wire", "server", "inspect", "daemon"],
}
# The lowest layer that may include each public header.
PUBLIC = {"error.hpp": "platform", "options.hpp": "fabric", "table.hpp": "table", "mutex.hpp": "table",
          "stop.hpp": "platform", "raw.hpp": "raw", "source.hpp": "source",
          "column.hpp": "column", "submit.hpp": "submit", "schema.hpp": "packed",
          "dataset.hpp": "dataset", "follow.hpp": "follow", "consumer.hpp": "follow",
          "fablock.hpp": "follow", "fablock.h": "follow"}


def includes(folder):
    """Each file under the folder, with each of the project's headers that it includes."""
    found = [(file.relative_to(CHECKOUT), header) for file in sorted((CHECKOUT / folder).rglob("*.[ch]*"))
             for header in re.findall(r'^#include "(.*)"', file.read_text(), re.MULTILINE)]
    assert found, folder
    return found


def allowed(layer, header):
    folder, _, name = header.partition("/")
    if folder == "fablock":
        return layer in ("c", "cli") or PUBLIC[name] in (layer, *BELOW[layer])
    if (layer, header) == ("wire", "fabric/fabric.hpp"):  # Messages carry its addresses, seats and lives.
        return True
    return folder in (layer, *BELOW[layer])


def test_each_layer_includes_only_those_below_it():
    assert [(file, header) for file, header in includes("src") if not allowed(file.parts[1], header)] == []


def test_the_layers_above_the_fabric_know_no_back_end():
    assert [(file, header) for layer in LIBRARY[2:] for file, header in includes(f"src/{layer}")
            if re.match(r"fabric/.*/", header)] == []


def test_the_public_headers_include_only_each_other():
    assert [(file, header) for file, header in includes("include") if not header.startswith("fablock/")] == []


def test_the_servers_front_end_cannot_reach_its_store():
    core = includes("src/server/core")
    reached = {f"{name}.cpp" for name in ("proposer", "answer")}
    reached |= {file.name for file, _ in core if file.name.startswith("front_end")}
    while more := {Path(header).name for file, header in core if file.name in reached} - reached:
        reached |= more
    assert {"stripe_view.hpp", "pipeline.hpp"} <= reached and "store.hpp" not in reached


def reached_from(file):
    """Every header under src/ that the file includes, directly or not."""
    found, left = set(), [CHECKOUT / file]
    while left:
        for header in re.findall(r'^#include "(.*)"', left.pop().read_text(), re.MULTILINE):
            if header not in found and (CHECKOUT / "src" / header).exists():
                found.add(header)
                left.append(CHECKOUT / "src" / header)
    return found


def test_no_path_of_a_row_sees_the_queue():
    paths = {file for file, _ in includes("src/submit/paths")} | {Path("tests/submit/row_by_row_path.hpp")}
    assert [(file, header) for file in sorted(paths) for header in reached_from(file)
            if header.startswith("submit/queue/")] == []


def test_the_queue_sees_no_path():
    assert [(file, header) for file, _ in includes("src/submit/queue") for header in reached_from(file)
            if header.startswith("submit/paths/")] == []


def test_place_depends_on_nothing():
    assert reached_from("src/submit/place.cpp") == {"submit/place.hpp"}
