"""Makes the calls of the C headers, with the types that those declare."""
import contextlib
import ctypes
import errno
import os
import pathlib
import re

from call_table.caller import Caller
from call_table.row import DOMAINS
from scene import Scene

HEADERS = pathlib.Path(__file__).parents[3] / "include/fablock"
FOREVER = 2**63 - 1
OUTCOMES = {
    errno.ETIMEDOUT: "Timeout", errno.ECANCELED: "Cancelled", errno.EAGAIN: "Pending", errno.EBUSY: "Busy",
    errno.EINPROGRESS: "UnknownOutcome", errno.EHOSTUNREACH: "Unavailable", errno.ENOSPC: "NoSpace",
    errno.ENOMEM: "MemoryError", errno.EIO: "System", errno.EKEYREVOKED: "Revoked",
}


def declarations():
    """Each function's result and parameters, by its name less the prefix."""
    text = re.sub(r"//.*", "", "".join(header.read_text() for header in HEADERS.glob("*.h")))
    found = re.findall(r"^(\w[\w *]*?)\s*\bfablock_(\w+)\(([^;]*)\);", text, re.MULTILINE)
    assert len(found) == len(re.findall(r"\bfablock_\w+\s*\(", text)), "a declaration was not understood"
    return {name: (result, re.sub(r"\([^()]*\)", "", listed).split(",")) for result, name, listed in found}


class Failure(Exception):
    pass


def word(value):
    if isinstance(value, int) or value is None:
        return ctypes.c_void_p(value)
    if isinstance(value, (str, bytes)):
        value = ctypes.c_char_p(os.fsencode(value))
    return ctypes.cast(value, ctypes.c_void_p)


def words(*values):
    """An array, or a structure whose fields take eight bytes each."""
    fields = list(map(word, values))
    array = (ctypes.c_void_p * len(fields))(*fields)
    array.pointees = values, fields
    return array


def blank():
    """Room for any result."""
    return words(*[0] * 16)


def arrow(stream, method):
    """What get_schema() gives, which is method 0, or get_next()."""
    result = blank()
    function = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)(stream[method])
    assert function(stream, result) == 0
    return result


def count(outcomes):
    return outcomes and ctypes.cast(outcomes, ctypes.POINTER(ctypes.c_size_t))[1]


class Library:
    """c.lock(domain) calls fablock_lock(). Parameters that are left out get room for a result, and the call
    gives the first word of the first such result. An error is raised."""

    def __init__(self):
        self.raw, self.declared = ctypes.CDLL(str(Scene.program("c_interface"))), declarations()
        self.raw.fablock_error_message.restype = ctypes.c_char_p

    def __getattr__(self, name):
        result, parameters = self.declared[name]

        def call(*arguments):
            results = [blank() for _ in parameters[len(arguments):]]
            status = self.raw[f"fablock_{name}"](*map(word, (*arguments, *results)))
            if result == "int" and status not in (0, errno.EOWNERDEAD):
                raise Failure(status, self.raw.fablock_error_message().decode(), results)
            return results[0][0] if results else None

        return call


class CCaller(Caller):
    OPENING = """
table = c.open(REGION, None)
plain, values_domain = (c.domain_find(table, name, FOREVER) for name in ("plain", "values"))
events, values = c.column_open(c.domain_find(table, "events", FOREVER), 0), c.column_open(values_domain, 0)
orders = c.dataset_find(table, "orders", FOREVER)
N, HEAD, TAIL = len(ROW), 2**64 - 1, 2**64 - 2
both, two_rows, value = words(events, values), words(ROW, N, ROW, N), words(6, ROW, N)
buffer = ctypes.create_string_buffer(N)
reads = words(0, buffer, N)
steps = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)(
    lambda moment, _: c.raw.fablock_moment_read(word(moment), reads, word(1), None))
"""

    def __init__(self, *arguments):
        self.c = Library()
        super().__init__(*arguments, c=self.c, ctypes=ctypes, word=word, words=words, blank=blank,
                         arrow=arrow, count=count, FOREVER=FOREVER)

    def outcome_of(self, call):
        try:
            call()
        except Failure as failure:
            status, message, results = failure.args
            self.token = words(*results[0][2:7]) if status == errno.EINPROGRESS and results else None
            return OUTCOMES.get(status, errno.errorcode[status]), message
        return "done", ""

    def call(self, seconds):
        self.names["T"] = FOREVER if seconds is None else int(seconds * 1e9)
        return self.outcome_of(lambda: self.run(self.row.code))

    @contextlib.contextmanager
    def stop(self):
        stop = self.c.stop_open()
        self.c.stop_use(stop)
        yield lambda: self.c.stop_request(stop)
        self.c.stop_use(None)

    def lock(self, name):
        return self.c.lock(self.c.domain_find(self.names["table"], name, FOREVER))

    def release(self):
        for guard in filter(None, [self.names["guard"], *self.names["taken"]]):
            with contextlib.suppress(Failure):
                self.c.unlock(words(guard))

    def receipt(self):
        return self.outcome_of(lambda: self.c.submission_wait(self.names["sent"], FOREVER))

    def settle(self):
        return bool(self.c.settle(self.names["table"], self.token, FOREVER))

    def lock_each(self):
        for name in set(DOMAINS) - {"spare"}:
            self.c.unlock(words(self.lock(name)))
