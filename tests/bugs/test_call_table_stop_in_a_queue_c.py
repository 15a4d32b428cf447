"""Every call of C, with a stop, while another peer has the locks."""
from call_table.column import column
from call_table.faults import stop_in_a_queue

cells, test_stop_in_a_queue = column(stop_in_a_queue, "c")
