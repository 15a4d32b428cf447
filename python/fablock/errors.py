"""One exception for each way in which a call fails. They have the names of the C++ error codes."""


class Error(Exception):
    """The base of all the others."""

    transient = False
    """Whether the same call may succeed later with nobody stepping in."""

    name: str
    next: int
    """Only Follower.read() sets these two: which name failed, and where to go on in it."""


class UnknownOutcome(Error):
    """An append was cut short while it committed. Give `token` to Table.settle().

    After any other Error but Pending the row is not there and never will be. So this is no Revoked or
    Timeout, even if one of them caused it: a loop that retries on those cannot append a row twice.
    """

    def __init__(self, message: str, token: str) -> None:
        super().__init__(message, token)
        self.token = token

    def __str__(self) -> str:
        return f"{self.args[0]} (settle token {self.token})"


class Timeout(Error, TimeoutError):
    """The timeout passed. Nothing is held."""


class Pending(Error, TimeoutError):
    """A submission's receipt is not ready yet. Its rows are still on their way, so this is no Timeout."""


class Busy(Error):
    """Something was in the way, as when try_lock() finds the domain taken. The message says what."""


class Revoked(Error):
    """This peer's life ended. Its guards are dead; the next call runs as a new life."""


class NotHeld(Error):
    """The guard has been unlocked."""


class Forked(Error):
    """The handle belongs to the parent of this process."""


class InvalidArgument(Error, ValueError):
    """The message names the argument."""


class OutOfRange(Error, IndexError):
    """An access falls outside the domain."""


class NotFound(Error, LookupError):
    """No such region or domain."""


class AlreadyExists(Error):
    """Formatting would overwrite something."""


class Deleted(Error):
    """The handle's domain was deleted."""


class NoSeat(Error):
    """Every seat has a live peer."""


class TableFull(Error):
    """The table has no room for another domain."""


class PoolFull(Error):
    """The pool has no extent of that size."""


class ColumnFull(Error):
    """The row does not fit until the column is truncated."""


class Truncated(Error):
    """The rows asked for were dropped by a truncation."""


class BadRegion(Error):
    """The region is cut short, foreign, half formatted or newer than this build."""


class Corrupt(Error):
    """A line of this domain is damaged."""


class Exhausted(Error):
    """A counter reached its limit."""


class NoSpace(Error):
    """The disk under the region is full."""


class Unavailable(Error):
    """A word server cannot be reached."""


class Refused(Error):
    """A word server and this peer do not accept each other."""


class Cancelled(Error):
    """A Stop ended the wait, or a tied row's guard was unlocked first."""


class SourceClosed(Error):
    """The source was opened again or removed, or an earlier row of it failed."""


class System(Error):
    """The operating system refused; the message has its reason."""
