"""Every call of Python and asyncio, while another stripe's server is silent."""
from call_table.column import column
from call_table.faults import silent_other_stripe

cells, test_silent_other_stripe = column(silent_other_stripe, "python", "asyncio")
