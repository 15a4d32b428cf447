"""A seat at a table, and locks by name."""

from __future__ import annotations

import builtins
import os
import time
import warnings
from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, NamedTuple, TypeVar

from fablock import _native
from fablock._native import Column, Consumer, Dataset, Domain, FlushMark, Follower, Guard, Receipts
from fablock.errors import Deleted, Error, Forked, InvalidArgument

T = TypeVar("T")

_MOST_NAMES_KEPT = 8192  # Another peer may delete them, and this one would never know.


class Identity(NamedTuple):
    seat: int
    life: int


class AppendCounts(NamedTuple):
    rows: int  # This peer's own that were committed.
    offered: int  # Those of them that another peer committed.
    served: int  # Other peers' rows that it committed.
    grants: int  # The locks that it took for all these.


class Guards(tuple[Guard, ...]):
    """Several guards, which one `with` block unlocks together."""

    if TYPE_CHECKING:
        def __enter__(self) -> Guards: ...
        def __exit__(self, *exception: object) -> None: ...
    else:
        __enter__, __exit__ = _native.enter_all, _native.leave_all


def _listed(names: Iterable[str]) -> list[str]:
    if isinstance(names, str):
        raise TypeError("this takes a list of names, not one name")
    return list(names)


class Table:
    """One peer of a region, which is a path or tcp://HOST:PORT. Any number of threads may use it.

    Timeouts are in seconds, and None waits for ever. The calls that lock by name create the domain if need
    be, and look each name up once. A peer that is silent for its `lease` is revoked; by default that is the
    region's `dead_after`. The changes of an `independent` table answer only to its own guards, and not to
    those that the process has through other tables.
    """

    def __init__(
        self,
        region: str | os.PathLike[str],
        *,
        host: str = "",
        secret_file: str | os.PathLike[str] = "",
        join_timeout: float = 30.0,
        fence_command: str = "",
        rejoin: bool = True,
        lease: float | None = None,
        independent: bool = False,
    ) -> None:
        self._open: _native.Peer | None = _native.Peer(
            region, host, secret_file, join_timeout, fence_command, rejoin, lease, independent)
        self._known: dict[str, Domain] = {}

    def lock(self, name: str, timeout: float | None = None, *, shared: bool = False) -> Guard:
        """Waits for the domain and gives its guard, or raises Timeout. A shared guard only reads."""
        start = time.monotonic()
        if domain := self._known.get(name):
            try:
                return domain.lock(timeout, shared=shared)
            except Deleted:
                self._known.pop(name, None)
        return self._by_name([name], start, timeout, lambda found, left: found[0].lock(left, shared=shared))

    def try_lock(self, name: str, *, shared: bool = False) -> Guard:
        """Takes the domain if it is free, or raises Busy. A name's first use may wait, as domain() does."""
        start = time.monotonic()
        return self._by_name([name], start, None, lambda found, _: found[0].try_lock(shared=shared))

    def lock_all(self, names: Iterable[str], timeout: float | None = None) -> Guards:
        """Locks all the domains or none, without deadlock. The guards come in the order of the names."""
        return Guards(self._by_name(_listed(names), time.monotonic(), timeout, _native.lock_all))

    def domain(self, name: str, size: int = 0, timeout: float | None = None) -> Domain:
        """Opens the domain, creating it with `size` bytes if need be. 0 means an equal share of the pool.

        Raises InvalidArgument if it exists and is smaller.
        """
        return self._peer.domain(name, size, timeout)

    def domains(
        self, names: Iterable[str], size: int = 0, timeout: float | None = None
    ) -> builtins.list[Domain]:
        """The same for many names, which share their round trips. If it fails, some may have been created."""
        return self._peer.domains(_listed(names), size, timeout)

    def column(
        self, name: str, size: int = 0, timeout: float | None = None, *, mark_clean: bool = False
    ) -> Column:
        """Opens the domain as domain() does, as a column."""
        return Column(self.domain(name, size, timeout), mark_clean=mark_clean)

    def columns(
        self, names: Iterable[str], size: int = 0, timeout: float | None = None, *,
        bytes: int | None = None, seconds: float | None = None, mark_clean: bool = False,
    ) -> builtins.list[Column]:
        """Opens the domains as domains() does, as columns.

        With `bytes` or `seconds`, each gets those limits, as from Column.keep().
        """
        if bytes is None and seconds is None:
            domains = self.domains(names, size, timeout)
        else:
            domains = self._peer.domains_with_limits(_listed(names), size, bytes, seconds, timeout)
        return [Column(domain, mark_clean=mark_clean) for domain in domains]

    def dataset(
        self, name: str, schema: _native.Schema | None = None, size: int = 0, timeout: float | None = None
    ) -> Dataset:
        """Opens the dataset, creating it as domain() does. With no schema it must exist.

        A schema is an Arrow schema, or a dict such as {"id": "int64 not null", "at": "timestamp[us]"}. One
        that differs from the stored one raises InvalidArgument, which names the column.
        """
        return _native.open_dataset(self._peer, name, schema, size, timeout)

    def follow(self, starts: Mapping[str, int], timeout: float | None = None) -> Follower:
        """Follows each column from that position, and each dataset from that row. 0 is the very first."""
        return _native.follow_table(self._peer, dict(starts), timeout)

    def consumer(self, name: str, columns: Iterable[str], timeout: float | None = None) -> Consumer:
        """Follows columns and datasets from that name's last commit, and shuts out its earlier openings."""
        return _native.open_consumer(self._peer, name, _listed(columns), timeout)

    def find(self, name: str, timeout: float | None = None) -> Domain:
        """Opens the domain, or raises NotFound."""
        return self._peer.find(name, timeout)

    def list(self, timeout: float | None = None) -> dict[str, int]:
        """Every domain's name, in order, with its size in bytes."""
        return self._peer.sizes(timeout)

    def remove(self, name: str, timeout: float | None = None) -> None:
        """Waits for the domain's lock, then frees its name and space. Its handles raise Deleted."""
        self._peer.remove(name, timeout)
        self._known.pop(name, None)

    def remove_all(self, names: Iterable[str], timeout: float | None = None) -> None:
        """The same for many names. Those that have no domain are passed over."""
        self._peer.remove_all(_listed(names), timeout)

    def back_up(self, path: str | os.PathLike[str], timeout: float | None = None) -> builtins.list[str]:
        """Copies the region as it is at one moment to a new file, for `fablock restore`.

        Gives the domains that stayed held throughout, which are copied as a crash would have left them.
        """
        return self._peer.back_up(path, timeout)

    def resize(self, *, peers: int = 0, domains: int = 0, size: int = 0,
               timeout: float | None = None) -> dict[str, int]:
        """Raises each of a mirrored region's quotas to at least that, and gives them all by these names."""
        return dict(zip(("peers", "domains", "size"), self._peer.resize(peers, domains, size, timeout)))

    def settle(self, token: str, timeout: float | None = None) -> bool:
        """Whether the append that raised UnknownOutcome was committed. Hold none of its columns' locks."""
        return self._peer.settle(token, timeout)

    def flush(self, timeout: float | None = None, *, since: FlushMark | None = None) -> None:
        """Waits for every earlier submission. Each thread, task or job is told once of any that failed.

        With a mark, it fails for any that has been lost since that was made, whoever else was told.
        """
        self._peer.flush(timeout, since)

    def flush_mark(self) -> FlushMark:
        """For work that may run on any thread. Make it before the submits, and give it to flush()."""
        return self._peer.flush_mark()

    def forget_losses(self) -> None:
        """Says that the lost rows which flushes have reported are dealt with, so that none is repeated."""
        self._peer.forget_losses()

    def receipts(self) -> Receipts:
        """A new queue for submissions to send their receipts to."""
        return self._peer.receipts()

    @property
    def append_counts(self) -> AppendCounts:
        return AppendCounts(*self._peer.append_counts())

    @property
    def identity(self) -> Identity:
        return Identity(*self._peer.identity())

    def close(self) -> None:
        """Flushes, and leaves the seat once the domains, columns and guards made from it are gone too."""
        peer, self._open = self._open, None
        self._known.clear()
        try:
            if peer is not None:
                peer.flush_to_close()
        except Forked:
            pass  # The parent answers for them.
        except Error as error:
            warnings.warn(f"fablock: {error}", RuntimeWarning, stacklevel=2)
        del peer
        _native.raise_pending()  # From a signal's handler, as the peer left.

    def __enter__(self) -> Table:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def _peer(self) -> _native.Peer:
        if self._open is None:
            raise InvalidArgument("the table is closed")
        return self._open

    def _by_name(
        self,
        names: builtins.list[str],
        start: float,
        timeout: float | None,
        lock: Callable[[builtins.list[Domain], float | None], T],
    ) -> T:
        """Locks the domains that have these names now, even if earlier ones were deleted."""

        def left() -> float | None:
            if timeout is None or not timeout > 0:
                return timeout  # The native call refuses a bad one.
            return max(0.0, start + timeout - time.monotonic())

        while True:
            domains = [self._known.get(name) or self.domain(name, timeout=left()) for name in names]
            if len(self._known) > _MOST_NAMES_KEPT:
                self._known.clear()
            self._known.update(zip(names, domains))
            try:
                return lock(domains, left())
            except Deleted:
                for name in names:
                    self._known.pop(name, None)
