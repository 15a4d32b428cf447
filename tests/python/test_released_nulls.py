"""Format 4 stored an added column's nulls in full, even in a block where that column has no value.
Such blocks are read beside newer ones, which leave the column out.

To write the archive, run this file with the programs of 0.4.0. Never change it.
"""

import json
import os
import subprocess
import tempfile

import fablock
import pytest
from test_released import FOLDER, clear_mark_of_use

ARCHIVE = FOLDER / "format4-nulls.tar.xz"
VALUES = {"int64": int, "string": str, "bool": bool}
RUN = 5000  # Enough rows for a block.


def write_archive():
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        fablock.format("region", peers=4, domains=8, size=16 << 20)
        with fablock.Table("region") as table:
            for kind in VALUES:
                dataset = table.dataset(kind, {"n": "int64"}, size=1 << 20)
                dataset.add_column("extra", kind)
                dataset.submit_many([{"n": n} for n in range(RUN)]).wait()
        clear_mark_of_use("region")
        subprocess.run(["tar", "--owner=0", "--group=0", "-ScJf", ARCHIVE, "region"], check=True)


@pytest.mark.parametrize("kind", VALUES)
def test_upgraded_dataset_reads_garbage_in_added_column(tmp_path, monkeypatch, kind):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))  # Peers remember earlier copies.
    subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", tmp_path], check=True)
    region = str(tmp_path / "region")
    rows = [{"n": n, "extra": VALUES[kind](n) if n >= 2 * RUN else None} for n in range(3 * RUN)]
    with fablock.Table(region) as table:
        table.dataset(kind).submit_many(rows[RUN:2 * RUN]).wait()
        table.dataset(kind).submit_many(rows[2 * RUN:]).wait()
    printed = subprocess.check_output(["fablock", "cat", "--json", region, kind], text=True)
    assert [json.loads(line) for line in printed.splitlines()] == rows


if __name__ == "__main__":
    write_archive()
