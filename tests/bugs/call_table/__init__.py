"""Every public call of Python, asyncio and C against each fault. tests/bugs/README.md describes the table."""
