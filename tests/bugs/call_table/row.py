"""What the table knows of one call."""
from typing import NamedTuple

ROW = b"r" * (128 << 10)  # It needs new pages on the disk, and each copy of it is a large allocation.
SIZE = 2 << 20
# With two stripes these are on stripe 1, and "values" is on stripe 0 with the catalogue.
NEAR = "events", "orders", "plain", "spare"
DOMAINS = (*NEAR, "values")


class Row(NamedTuple):
    """The code runs among the handles that the caller's OPENING makes, and T is its timeout.

    It leaves a submission in `sent`, and guards that it has taken in `taken`.
    """

    code: str
    changes: str = ""  # The facts of Witness.facts() that the call changes, all or none.
    holds: str = ""  # The domain whose `guard` the caller has already.
    given: str = ""  # Code to run before the fault.
    then: str = "True"  # It must be true after the fault, however the call has ended.
    timed: bool = True  # False if the call takes no timeout, so that only a stop ends its wait.
    errors: str = ""  # What it may give in place of Timeout or Cancelled.
    may_land: bool = False  # The manual says that the change may have been made though the call fails.
