"""scripts/meter, and the tables that scripts/time-table makes of records whose figures are known."""

import json
import subprocess
from pathlib import Path

SCRIPTS = Path(__file__).parents[2] / "scripts"
TIMED_FROM = 1000


def write_meter(folder, busy_cores):
    """Nothing happens before the timed part."""
    folder.mkdir()
    line = json.loads(subprocess.check_output([SCRIPTS / "meter", "--device", "lo", "--seconds", "0"]))
    lines = []
    for at in range(TIMED_FROM - 5, TIMED_FROM + 11):
        seconds = max(at - TIMED_FROM, 0)
        lines.append(dict.fromkeys(line, 0) | {
            "at": at, "busy": busy_cores * seconds, "written_bytes": 3e6 * seconds,
            "ran": {"tunnel/in": seconds / 2}, "queued": {}})
    (folder / "meter.jsonl").write_text("\n".join(map(json.dumps, lines)))


def test_the_tables_cover_the_timed_part_alone(tmp_path):
    write_meter(tmp_path / "server", busy_cores=2)
    for part in range(2):
        write_meter(tmp_path / f"host{part}", busy_cores=1)
        waits = {"commit_p50_us": 1000, "commit_p99_us": 7000 * (part + 1), "first_second_p99_us": 0}
        said = [{"part": part, "began": 990, "timed": TIMED_FROM, "ready": 992 + part, **waits},
                {"appends_per_s": 10000 / (part + 1), "seconds": 10, **waits}]
        (tmp_path / f"host{part}/load.log").write_text("\n".join(["A remark.", *map(json.dumps, said)]))
    tables = subprocess.check_output([SCRIPTS / "time-table", "--carrier", "tunnel", *tmp_path.iterdir()],
                                     text=True)
    assert "| Its peers were ready, s | 2.00 | 3.00 | 3.00 |" in tables
    assert "| p99, ms | 7.00 | 14.0 | 14.0 |" in tables
    assert "| Computing, cores | 1.50 | 1.50 | 1.50 |\n| Sending | 0.50 | 0.50 | 0.50 |" in tables
    assert "| For a row | 200 | 0.00 | 0.00 | 300 |" in tables
