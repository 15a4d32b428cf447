"""Every call of Python and asyncio, with no memory for a copy of a row."""
from call_table.column import column
from call_table.faults import no_memory_for_rows

cells, test_no_memory_for_rows = column(no_memory_for_rows, "python", "asyncio")
