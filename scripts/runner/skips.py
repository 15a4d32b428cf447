"""A skipped test can hide a regression.
So a machine that has what the tests need may skip only what is listed."""

import re
import subprocess
from collections.abc import Mapping

from runner import CORES, ROOT

FILE = ROOT / "tests" / "skips.txt"
FEWEST_CORES = 8
# As pytest's option -rs and GoogleTest print them.
REASON = re.compile(r"^SKIPPED \[\d+\] \S+: (.*)$|: Skipped\n(.*)$", re.MULTILINE)


def reasons_in(output: str) -> list[str]:
    return ["".join(groups) for groups in REASON.findall(output)]


def machine_is_equipped() -> bool:
    probes = [subprocess.run(["unshare", *kinds, "true"], capture_output=True)
              for kinds in (["--mount", "--pid", "--net", "--fork"], ["--map-root-user", "--mount"])]
    return all(probe.returncode == 0 for probe in probes) and CORES >= FEWEST_CORES


def unlisted(skipped: Mapping[str, list[str]]) -> dict[str, str]:
    """A complaint for each test that gave a reason which the file lacks."""
    listed = set(FILE.read_text().splitlines())
    return {name: f"{FILE.name} does not list its reasons for skipping: {sorted(others)}"
            for name, reasons in skipped.items() if (others := set(reasons) - listed)}
