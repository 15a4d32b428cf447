"""Every call of Python and asyncio, with each of its allocations failing in turn."""
from call_table.column import column
from call_table.faults import one_failed_allocation

cells, test_one_failed_allocation = column(one_failed_allocation, "python", "asyncio")
