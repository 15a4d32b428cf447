"""The peer that makes a row's call. Each language has its own kind."""
import contextlib
import ctypes
import threading

from call_table.row import ROW, SIZE, Row
from scene import Scene

STOP_AFTER = 0.2  # Seconds. A stop that comes before the call has begun to wait must end it too.


class Caller:
    """Outcomes are "done", or the name of one of Python's exceptions."""

    OPENING = ""

    def __init__(self, region, folder, row, waits, **names):
        self.row = Row(*row)
        self.names = dict(names, REGION=region, BACKUP=f"{folder}/backup", OTHER=f"{folder}/other", ROW=ROW,
                          SIZE=SIZE, WAITS=waits)
        self.run(self.OPENING)

    def run(self, code):
        exec(code, self.names)

    def prepare(self):
        self.names.update(sent=None, taken=[], guard=self.lock(self.row.holds) if self.row.holds else None)
        self.token = None
        self.run(self.row.given)

    def call_until_stopped(self):
        with self.stop() as request:
            threading.Timer(STOP_AFTER, request).start()
            return self.call(None)

    def call_to_the_end(self):
        """A submission's receipt comes while the fault lasts, too."""
        outcome = self.call(None)
        if self.names["sent"]:
            self.receipt()
        return outcome

    def call_short_of_memory(self, refusal, spared):
        """`refusal` is a function of programs/no_memory.c. Also says whether an allocation was refused."""
        allocator = ctypes.CDLL(str(Scene.program("no_memory")))
        allocator[refusal](ctypes.c_long(spared))
        # The library's own threads wait for memory, so then only a stop ends the call.
        outcome = self.call_until_stopped() if refusal.endswith("everywhere") else self.call_to_the_end()
        return outcome, allocator.allow_allocations() > 0

    def has_taken_locks(self):
        return bool(self.names["taken"])

    def last_word(self):
        """Whether the rows were committed, by their receipt or their token. None if there is neither."""
        if self.names["sent"] and (outcome := self.receipt()[0]) != "UnknownOutcome":
            return outcome == "done"
        return self.settle() if self.token else None

    def take_turns(self):
        return self.outcome_of(self.lock_each)[0]

    def has_lost_nothing(self):
        while True:
            # A follower's next read reports a shortage that its own thread has met meanwhile.
            with contextlib.suppress(MemoryError):
                return bool(eval(self.row.then, self.names))
