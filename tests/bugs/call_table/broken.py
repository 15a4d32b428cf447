"""The cells that are expected to fail, by fault and row."""
from typing import NamedTuple

from call_table.rows import ROWS


class Bug(NamedTuple):
    journal: str  # Its name in journal/bugs.
    steady: bool = True


def _cells(fault, names, bug):
    return {(fault, name): bug for name in names}


# Which of a call's small allocations are made depends on timing. So while some of them are unsafe, any call
# may meet one by luck. These calls make the same ones every time, and withstand the failure of each.
_WITHSTAND = {
    "c close", "c domain_open", "c domain_remove", "c column_source", "c follower_read",
    "c receipts_take when ready", "python Domain.lock", "python Table.lock_all", "python Moment.read",
    "python Follower.read", "python Receipts.take when ready", "python Column.source",
    "python Transaction.commit", "python Table.close",
}

BROKEN = {
    **_cells("full_disk", ["python Table.dataset", "c dataset_open", "c dataset_open_arrow"],
             Bug("refused-dataset-leaves-its-name")),
    **_cells("one_failed_allocation", ROWS.keys() - _WITHSTAND,
             Bug("failed-small-allocation-breaks-calls", steady=False)),
}
