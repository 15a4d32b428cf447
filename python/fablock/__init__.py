"""A recoverable lock table in shared memory with no coherence and no atomics.

    table = fablock.Table(region)
    with table.lock("orders", timeout=1.0) as guard:
        if guard.dirty:
            repair(guard)
            guard.mark_clean()
        guard.write(0, b"...")
"""

from fablock import _interpreter, _exit, errors  # noqa: F401
from fablock._native import (
    Column, ColumnReader, Domain, FlushMark, Guard, Receipt, Receipts, Rows, Submission, append_all,
    bounds_all, format, read_all, submit_all, truncate_all, version,
)
from fablock._native import Dataset, DatasetReader, DomainReader, Follower, Moment, Snapshot, Transaction
from fablock._native import Consumer, DatasetSource, Source
from fablock.errors import Busy, Cancelled, Error, Pending, Revoked, Timeout, Truncated, UnknownOutcome
from fablock.errors import SourceClosed
from fablock.following import follow
from fablock.leader import Stop
from fablock.raw import Peeked
from fablock.table import AppendCounts, Guards, Identity, Table

__version__ = version

__all__ = [
    "DomainReader", "Peeked", "Moment", "Transaction",
    "Cancelled", "FlushMark", "Stop",
    "AppendCounts", "Busy", "Column", "ColumnReader", "Domain", "Error", "Guard", "Guards", "Identity",
    "Pending", "Receipt", "Receipts", "Revoked", "Rows", "Submission", "Table", "Timeout", "UnknownOutcome",
    "append_all", "bounds_all", "errors", "format", "read_all", "submit_all", "truncate_all",
    "Dataset", "DatasetReader", "Snapshot",
    "DatasetSource", "Source", "SourceClosed",
    "Consumer", "Follower", "Truncated", "follow",
]
