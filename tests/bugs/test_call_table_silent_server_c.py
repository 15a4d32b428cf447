"""Every call of C, while the server is silent."""
from call_table.column import column
from call_table.faults import silent_server

cells, test_silent_server = column(silent_server, "c")
