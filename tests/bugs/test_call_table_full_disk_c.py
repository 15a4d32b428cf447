"""Every call of C, on a full disk."""
from call_table.column import column
from call_table.faults import full_disk
from known import needs_namespaces

pytestmark = needs_namespaces
cells, test_full_disk = column(full_disk, "c")
