"""The token of a row for several columns."""
import fablock
import pytest

from known import known_bug, promised


@pytest.mark.parametrize("removed", ["busy", pytest.param("quiet", marks=known_bug())])
def test_joint_token_deleted_with_other_column(scene, removed):
    with fablock.Table(scene.region(), lease=600) as table:
        columns = [table.column(name) for name in ("busy", "quiet") if name != removed]
        columns.append(table.column(removed))
        for _ in range(5):
            table.lock("busy").unlock()
        token = fablock.append_all(columns, [b"row"] * 2).token
        table.remove(removed)
        assert [bytes(row) for row in columns[0].read()] == [b"row"]
        try:
            assert table.settle(token)
        except fablock.errors.Deleted as error:
            promised(False, error)
