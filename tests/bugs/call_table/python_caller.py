"""Makes the calls of fablock and fablock.aio."""
import ast
import asyncio
import contextlib

import fablock
from call_table.caller import Caller
from call_table.row import DOMAINS
from fablock import aio


class PythonCaller(Caller):
    OPENING = """
table = fablock.Table(REGION)
events, values, orders = table.column("events"), table.column("values"), table.dataset("orders")
plain, both = table.domain("plain"), [events, values]
"""

    def __init__(self, *arguments):
        super().__init__(*arguments, fablock=fablock, aio=aio)

    def outcome_of(self, call):
        try:
            call()
        except (fablock.Error, MemoryError) as error:
            self.token = getattr(error, "token", None)
            return type(error).__name__, str(error)
        return "done", ""

    def call(self, seconds):
        self.names["T"] = seconds
        return self.outcome_of(lambda: self.run(self.row.code))

    @contextlib.contextmanager
    def stop(self):
        with fablock.Stop() as stop:
            yield stop.request

    def lock(self, name):
        return self.names["table"].lock(name)

    def release(self):
        for guard in filter(None, [self.names["guard"], *self.names["taken"]]):
            with contextlib.suppress(fablock.Error):
                guard.unlock()

    def receipt(self):
        return self.outcome_of(self.names["sent"].wait)

    def settle(self):
        return self.names["table"].settle(self.token)

    def lock_each(self):
        for name in set(DOMAINS) - {"spare"}:
            self.lock(name).unlock()


class AsyncioCaller(PythonCaller):
    """Its deadline is a cancellation."""

    def call(self, seconds):
        code = compile(self.row.code, "row", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)

        async def in_time():
            task = asyncio.ensure_future(eval(code, self.names))
            if seconds is not None:
                asyncio.get_running_loop().call_later(seconds, task.cancel)
            await task

        try:
            return self.outcome_of(lambda: asyncio.run(in_time()))
        except asyncio.CancelledError:
            return "CancelledError", ""
