import subprocess

import fablock
import pytest


def test_a_full_column_grows_under_its_other_handles(table, other):
    column, others = table.column("events", 4096), other.column("events")
    row = bytes(3000)
    column.append(row)
    with pytest.raises(fablock.errors.ColumnFull):
        others.append(row)
    column.domain.grow(8192)
    others.append(row)
    with table.lock("events") as guard:
        guard.grow(12288)
        guard.append(row)
    assert [bytes(found) for found in others.read()] == [row] * 3
    assert other.list() == {"events": 12288}
    with pytest.raises(fablock.errors.PoolFull):
        column.domain.grow(2**40)


def test_a_backup_has_the_rows_and_bytes(region, table, tmp_path):
    table.column("events").append(b"row")
    with table.lock("state") as guard:
        guard.write(100, b"bytes")
    backup = tmp_path / "backup"
    assert table.back_up(backup) == []
    with pytest.raises(fablock.errors.AlreadyExists):
        table.back_up(backup)
    above = ["--above", "100"] if region.startswith("tcp://") else []
    subprocess.run(["fablock", "restore", *above, backup], check=True)
    with fablock.Table(backup) as restored, restored.lock("state") as guard:
        assert guard.read(100, 5) == b"bytes"
        assert bytes(restored.column("events").read()[0]) == b"row"
