"""Ctrl-C while a dataset reads a stream that Python feeds."""

import signal

import fablock
import pyarrow as pa
import pytest


def test_stream_swallows_ctrl_c(tmp_path, request):
    """It comes out of the append as KeyboardInterrupt, so that a loader cannot take it for bad data."""
    usual = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, usual))
    schema = pa.schema([("number", pa.int64())])

    def batches():
        yield pa.record_batch([[1]], schema=schema)
        signal.raise_signal(signal.SIGINT)

    fablock.format(tmp_path / "region", peers=4, domains=4, size=1 << 26)
    with fablock.Table(tmp_path / "region") as table, pytest.raises(KeyboardInterrupt):
        table.dataset("events", schema).append(pa.RecordBatchReader.from_batches(schema, batches()))


def test_a_dropped_snapshot_is_not_called_invalid(tmp_path):
    fablock.format(tmp_path / "region", peers=4, domains=4, size=1 << 26)
    with fablock.Table(tmp_path / "region") as table:
        events = table.dataset("events", {"page": "binary"})
        events.append((bytes(1 << 20),))
        snapshot = events.snapshot()
        events.drop_before(1)
        with pytest.raises(fablock.errors.Truncated):
            events.append(snapshot)
