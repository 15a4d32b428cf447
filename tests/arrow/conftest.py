import fablock
import pytest


@pytest.fixture
def shape():
    """Of the table. A module may have its own."""
    return dict(peers=2, domains=4, size=2**26)


@pytest.fixture
def table(tmp_path, shape):
    fablock.format(tmp_path / "region", dead_after=600, profile="free", **shape)
    with fablock.Table(tmp_path / "region") as opened:
        yield opened
