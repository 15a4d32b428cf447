"""Every row of the table, by its language and name."""
from call_table.c_rows import C
from call_table.python_rows import ASYNCIO, PYTHON

ROWS = {f"{language} {name}": row
        for language, rows in (("python", PYTHON), ("asyncio", ASYNCIO), ("c", C))
        for name, row in rows.items()}
