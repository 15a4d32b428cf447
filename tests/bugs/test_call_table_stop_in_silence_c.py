"""Every call of C, with a stop, while the server is silent."""
from call_table.column import column
from call_table.faults import stop_in_silence

cells, test_stop_in_silence = column(stop_in_silence, "c")
