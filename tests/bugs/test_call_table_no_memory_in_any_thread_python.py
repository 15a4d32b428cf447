"""Every call of Python and asyncio, while no thread gets a large allocation."""
from call_table.column import column
from call_table.faults import no_memory_in_any_thread

cells, test_no_memory_in_any_thread = column(no_memory_in_any_thread, "python", "asyncio")
