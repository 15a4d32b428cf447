"""The compiled part. Timeouts are in seconds, and None waits for ever."""

import os
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextvars import Context, ContextVar
from types import TracebackType
from typing import Any, Literal, Protocol, TypeAlias, TypedDict, TypeVar, overload

from _typeshed import ReadableBuffer

from fablock.errors import Error
from fablock.raw import Peeked

_Path: TypeAlias = str | os.PathLike[str]
_Ranges: TypeAlias = Sequence[tuple[int, int]]
_T = TypeVar("_T")

version: str


def format(
    region: _Path,
    *,
    peers: int = ...,
    domains: int = ...,
    size: int = ...,
    dead_after: float = ...,
    backend: Literal["shim", "direct"] = ...,
    profile: Literal["serial", "overlapped", "free"] = ...,
    stripes: int = ...,
    overwrite: bool = ...,
    hosts: Sequence[str] = ...,
    epochs_above: int | None = ...,
) -> None:
    """Writes an empty table. Raises AlreadyExists if that would overwrite something."""


class Guard:
    """Ownership of one domain for one epoch. It serves one thread at a time.

    An exception that leaves its `with` block leaves the domain dirty, as does dropping it while it is held.
    """

    @property
    def epoch(self) -> int:
        """Higher than that of every earlier owner of the domain."""

    @property
    def dirty(self) -> bool:
        """An earlier owner may have stopped halfway. Only mark_clean() clears it."""

    @property
    def held(self) -> bool:
        """False once unlocked. See check() for revocation."""

    @property
    def shared(self) -> bool:
        """Whether it only reads. If so, its calls that would change the domain raise InvalidArgument."""

    def mark_clean(self) -> None:
        """Says that the domain has been repaired. It takes effect at the unlock."""

    def mark_dirty(self) -> None:
        """Says that this owner has stopped halfway. It takes effect at the unlock."""

    def read(self, offset: int, size: int) -> bytes:
        """Copies from the domain's extent, never from a stale cache."""

    def write(self, offset: int, data: ReadableBuffer) -> None:
        """Copies into the domain's extent, for every later owner to see."""

    def write_all(self, writes: Sequence[tuple[int, ReadableBuffer]]) -> None:
        """Makes all the writes, each an offset and its data, or none, through any crash."""

    def append(self, row: ReadableBuffer) -> Receipt:
        """Appends to the domain as a column, commits, and keeps the lock."""

    def rows(
        self, start: int | None = ..., max_bytes: int | None = ..., *,
        stop: int | None = ..., skip_damage: bool = ...,
    ) -> Rows:
        """Reads the domain as a column."""

    def truncate(self, position: int = ...) -> None:
        """Drops the rows before `position`, or all if it is left out, so that their space can be reused."""

    def grow(self, size: int, timeout: float | None = ...) -> None:
        """Domain.grow(), for the holder."""

    def check(self) -> None:
        """Raises Revoked if this life has lost its access."""

    def on_loss(self, callback: Callable[[Error], object]) -> None:
        """Calls back once, on a thread of its own, if check() would begin to fail before the unlock."""

    def loss_fileno(self) -> int:
        """It is readable while that holds. Do not read or close it. The unlock closes it."""

    def unlock(self) -> None: ...
    def __enter__(self) -> Guard: ...

    def __exit__(
        self, kind: type[BaseException] | None, value: BaseException | None, trace: TracebackType | None, /
    ) -> None: ...


class Domain:
    """A named extent of the pool and its lock."""

    @property
    def name(self) -> str: ...
    @property
    def size(self) -> int: ...

    def lock(self, timeout: float | None = ..., *, shared: bool = ...) -> Guard:
        """Waits for the domain. With `shared` the guard only reads, beside other readers and no owner."""

    def grow(self, size: int, timeout: float | None = ...) -> None:
        """Takes the lock, and makes the domain at least `size` bytes. It keeps all that it holds."""

    def try_lock(self, *, shared: bool = ...) -> Guard: ...

    @property
    def write_limit(self) -> int:
        """The most that one transaction may write here. Each write counts 8 bytes more."""

    @overload
    def peek(self, ranges: _Ranges, /, timeout: float | None = ...) -> Peeked:
        """Reads each offset and size as one owner left them. It locks only if writers spoil a few tries."""

    @overload
    def peek(self, steps: Callable[[Moment], _T], /, timeout: float | None = ...) -> _T:
        """The same for reads that depend on each other. `steps` runs again if a writer comes between."""


class Moment:
    """A domain at one moment. It serves only the call of the steps that it was given to."""

    def read(self, ranges: _Ranges, /) -> Peeked:
        """Agrees with every earlier read, or raises Busy, which the steps must let through."""


class DomainReader:
    """Peeks from a process that has no seat. It raises Timeout if writers are in the way for that long."""

    def __init__(self, region: _Path, name: str, *, secret_file: _Path = ...) -> None: ...
    @overload
    def peek(self, ranges: _Ranges, /, timeout: float | None = ...) -> Peeked: ...
    @overload
    def peek(self, steps: Callable[[Moment], _T], /, timeout: float | None = ...) -> _T: ...


class Transaction:
    """Writes, appends and truncations under the caller's guards, of which a crash leaves all or none."""

    def __init__(self) -> None: ...
    def write(self, guard: Guard, offset: int, data: ReadableBuffer) -> Transaction: ...
    def append(self, guard: Guard, row: ReadableBuffer) -> Transaction: ...
    def truncate(self, guard: Guard, position: int) -> Transaction: ...

    def under(self, guard: Guard) -> Transaction:
        """Changes nothing there. The transaction never lands once another owner has that guard's domain."""

    def commit(self) -> Receipt:
        """Keeps the locks, and empties the transaction even if it fails. The receipt is the first row's."""


class Receipt:
    """A committed append. With several columns, `position` and `epoch` are those of the first."""

    @property
    def position(self) -> int: ...
    @property
    def epoch(self) -> int: ...
    @property
    def token(self) -> str: ...

    @property
    def dirty(self) -> bool:
        """A grant was dirty. The column has been repaired."""


class Rows:
    """A copy of consecutive committed rows. As a buffer it is their contents, end to end."""

    @property
    def next(self) -> int:
        """Where to go on reading."""

    @property
    def skipped(self) -> list[tuple[int, int]]:
        """The stretches that `skip_damage` passed over."""

    def view(self) -> memoryview:
        """memoryview(self), in a form that type checkers accept."""

    def positions(self) -> list[int]: ...
    def epochs(self) -> list[int]: ...
    def __len__(self) -> int: ...
    def __getitem__(self, index: int, /) -> memoryview: ...
    def __iter__(self) -> Iterator[memoryview]: ...


class Submission:
    """Rows on their way. Dropping it cancels nothing. `await submission` is wait() for asyncio."""

    def done(self) -> bool:
        """Whether the receipt is ready."""

    def wait(self, timeout: float | None = ...) -> Receipt:
        """Raises as append() does, or Pending if the receipt is not ready by then."""

    def __await__(self) -> Generator[Any, None, Receipt]: ...
    @property
    def _peer(self) -> PeerName: ...
    def _abandon(self, at_any_cost: bool, /) -> None: ...
    def _check_await(self) -> None: ...
    def _check_room(self) -> None: ...
    def _has_room(self) -> bool: ...
    def _stop_waiting_for_room(self) -> None: ...
    def _report_to(self, receipts: Receipts, tag: int, /) -> None: ...


class Receipts:
    """Collects the receipts of submissions as they become ready. Table.receipts() makes one."""

    def _tags(self) -> list[int]: ...

    def take(self, timeout: float | None = ...) -> list[tuple[int, Receipt | Error]]:
        """All that are ready, with their tags. With a timeout, and none ready, it waits for the first."""

    def fileno(self) -> int:
        """It is readable while receipts are ready. Do not read or close it."""


class _HasSources:
    def sources(self, timeout: float | None = ...) -> dict[str, int]:
        """Each source's committed offset, in order of name. It takes no lock, and closes none."""

    def remove_source(self, name: str, timeout: float | None = ...) -> None:
        """Closes a source and forgets its offset, or raises NotFound. Its rows stay."""


class _SourceHandle:
    @property
    def name(self) -> str: ...
    @property
    def domain(self) -> Domain: ...

    @property
    def offset(self) -> int:
        """The last that is known to be committed, or 0. It moves as this opening's receipts become ready."""

    def _expect(self, offset: int, /) -> None: ...


class Source(_SourceHandle):
    """One opening of a column's source. Each call's offset is committed with its rows, and must rise.

    Once a row has been refused, or the source has been opened again, later rows raise SourceClosed.
    """

    def append(self, row: ReadableBuffer, offset: int, timeout: float | None = ...) -> Receipt: ...

    def submit(
        self, row: ReadableBuffer, offset: int, timeout: float | None = ..., *,
        receipts: Receipts | None = ..., tag: int = ...,
    ) -> Submission: ...

    def submit_many(
        self, rows: Sequence[ReadableBuffer], offset: int, timeout: float | None = ..., *,
        receipts: Receipts | None = ..., tag: int = ...,
    ) -> Submission: ...

    def _place(self, caller: Caller, row: ReadableBuffer, offset: int, /) -> Submission: ...


class DatasetSource(_SourceHandle):
    """The same for a dataset. A batch with no rows only moves the offset."""

    def append(self, rows: DatasetRows, offset: int, timeout: float | None = ...) -> Receipt: ...

    def submit(
        self, rows: DatasetRows, offset: int, timeout: float | None = ..., *,
        receipts: Receipts | None = ..., tag: int = ...,
    ) -> Submission: ...

    def _place(self, caller: Caller, rows: DatasetRows, offset: int, /) -> Submission: ...


class _Limits(TypedDict):
    bytes: int | None
    seconds: float | None


class _Retaining:
    def keep(
        self, *, bytes: int | None = None, seconds: float | None = None, timeout: float | None = None
    ) -> None:
        """Stores both limits in the region, in place of the last. Rows beyond either are dropped.

        Even with neither, the times of commits are recorded from now on.
        """

    def retention(self, timeout: float | None = None) -> _Limits:
        """The arguments of the last keep()."""


class Column(_HasSources, _Retaining):
    """Append-only rows that take the whole extent of a domain.

    An append repairs what a crashed writer left. With `mark_clean` it then clears the dirty notice too.
    """

    def __init__(self, domain: Domain, *, mark_clean: bool = ...) -> None: ...
    @property
    def domain(self) -> Domain: ...

    def position_at(self, time: float, timeout: float | None = ...) -> int:
        """Where to read from for the rows that were committed at that time or later. It needs keep().

        The time is as time.time() gives it. A few earlier rows may come too.
        """

    def under(self, guard: Guard) -> Column:
        """The same column, tied to a guard of another domain, as the argument `under` does for one call.

        Nothing lands through it once another owner has that domain. The unlock cancels what is still waiting.
        """

    def source(self, name: str, timeout: float | None = ...) -> Source:
        """Opens a source, creating it if need be. No row of an earlier opening lands after this."""

    def independent(self) -> Column:
        """The same column, for work that relies on no lock.

        Through any other, a change that starts while the process has a guard open is bound to that guard.
        """

    def append(
        self, row: ReadableBuffer, timeout: float | None = ..., *, under: Guard | None = ...
    ) -> Receipt:
        """Locks, appends and unlocks. See UnknownOutcome."""

    def submit(
        self, row: ReadableBuffer, timeout: float | None = ..., *,
        receipts: Receipts | None = ..., tag: int = ..., under: Guard | None = ...,
    ) -> Submission:
        """Copies the row, and returns without waiting for another peer. `timeout` is for a full queue."""

    def submit_many(
        self, rows: Sequence[ReadableBuffer], timeout: float | None = ..., *,
        receipts: Receipts | None = ..., tag: int = ..., under: Guard | None = ...,
    ) -> Submission:
        """Submits rows that are committed side by side, or not at all."""

    def read(
        self, start: int | None = ..., max_bytes: int | None = ..., timeout: float | None = ..., *,
        stop: int | None = ..., skip_damage: bool = ...,
    ) -> Rows:
        """Reads from a row's position, or from the first row that is left. It takes no lock.

        It gives all the rows, or with `max_bytes` about so many of the extent, and at least one.
        Rows that start at `stop` or later are left out. With `skip_damage` it goes on past damaged rows.
        """

    def bounds(self, timeout: float | None = ...) -> tuple[int, int]:
        """The positions of the first row, and of the end of the last."""

    def truncate(self, position: int | None = ..., timeout: float | None = ...) -> None:
        """Drops the rows before that position, or all of them."""

    def _place(self, caller: Caller, row: ReadableBuffer, under: Guard | None, /) -> Submission: ...


def append_all(
    columns: Sequence[Column], rows: Sequence[ReadableBuffer], timeout: float | None = ..., *,
    under: Guard | None = ...,
) -> Receipt:
    """Appends one row to each column, to all or to none."""


def bounds_all(columns: Sequence[Column], timeout: float | None = ...) -> list[tuple[int, int]]:
    """The bounds of all the columns at one moment."""


def read_all(columns: Sequence[Column], timeout: float | None = ...) -> list[Rows]:
    """All their rows at one moment, so that a row for several of them is in all or in none."""


def truncate_all(
    columns: Sequence[Column], positions: Sequence[int] | None = ..., timeout: float | None = ...
) -> None:
    """Drops the rows before its own position from each column, or from none. By default it drops all."""


def submit_all(
    columns: Sequence[Column], rows: Sequence[ReadableBuffer], timeout: float | None = ..., *,
    receipts: Receipts | None = ..., tag: int = ..., under: Guard | None = ...,
) -> Submission:
    """Submits one row for each column, to all or to none."""


class ColumnReader:
    """Reads a column from a process that has no seat."""

    def __init__(self, region: _Path, name: str, *, secret_file: _Path = ...) -> None: ...
    def bounds(self) -> tuple[int, int]: ...
    def position_at(self, time: float) -> int: ...

    def read(
        self, start: int | None = ..., max_bytes: int | None = ..., *,
        stop: int | None = ..., skip_damage: bool = ...,
    ) -> Rows: ...


# Table is the way to these.

class Peer:
    def __init__(
        self, region: _Path, host: str, secret_file: _Path, join_timeout: float, fence: str, rejoin: bool,
        lease: float | None, independent: bool, /
    ) -> None: ...

    def domain(self, name: str, size: int, timeout: float | None, /) -> Domain: ...
    def domains(self, names: list[str], size: int, timeout: float | None, /) -> list[Domain]: ...

    def domains_with_limits(
        self, names: list[str], size: int, bytes: int | None, seconds: float | None, timeout: float | None, /
    ) -> list[Domain]: ...

    def resize(self, peers: int, domains: int, size: int,
               timeout: float | None, /) -> tuple[int, int, int]: ...

    def back_up(self, path: str | os.PathLike[str], timeout: float | None, /) -> list[str]: ...
    def sizes(self, timeout: float | None, /) -> dict[str, int]: ...
    def remove_all(self, names: list[str], timeout: float | None, /) -> None: ...
    def find(self, name: str, timeout: float | None, /) -> Domain: ...
    def remove(self, name: str, timeout: float | None, /) -> None: ...
    def settle(self, token: str, timeout: float | None, /) -> bool: ...
    def flush_mark(self) -> FlushMark: ...
    def flush(self, timeout: float | None, since: FlushMark | None, /) -> None: ...
    def report_losses(self, caller: Caller, since: FlushMark | None, /) -> None: ...
    def forget_losses(self) -> None: ...
    def flush_to_close(self) -> None: ...
    def receipts(self) -> Receipts: ...
    def append_counts(self) -> tuple[int, int, int, int]: ...
    def identity(self) -> tuple[int, int]: ...


class FlushMark:
    """A moment in a table's submissions. Table.flush_mark() makes one."""


class StopSource:
    def request(self) -> None: ...
    def requested(self) -> bool: ...


stops: ContextVar[tuple[StopSource, ...]]


class LossWatch:
    def wait(self) -> Error | None:
        """Gives None once the guard is unlocked."""


class _ArrowSchema(Protocol):
    def __arrow_c_schema__(self) -> object: ...


class _ArrowArray(Protocol):
    def __arrow_c_array__(self) -> tuple[object, object]: ...


class _ArrowStream(Protocol):
    def __arrow_c_stream__(self) -> object: ...


Schema: TypeAlias = _ArrowSchema | Mapping[str, str]
# Record batches, or the values of one row.
DatasetRows: TypeAlias = _ArrowArray | _ArrowStream | tuple[Any, ...] | list[Any] | dict[str, Any]


class Snapshot:
    """The rows that were committed at one moment. pyarrow, DuckDB and pandas can read it many times.

    A read fails, with that library's own error, if rows are damaged or have been erased since.
    """

    @property
    def schema(self) -> dict[str, str]: ...
    @property
    def start(self) -> int: ...

    @property
    def stop(self) -> int:
        """Where the next snapshot starts, to see each row once."""

    def release(self) -> None:
        """Ends its hold, as does the end of its `with` block. It can still be read."""

    def __enter__(self) -> Snapshot: ...
    def __exit__(self, *exception: object) -> None: ...
    def __len__(self) -> int: ...
    def __arrow_c_schema__(self) -> object: ...
    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...


class _DatasetReading:
    @property
    def schema(self) -> dict[str, str]: ...
    def __arrow_c_schema__(self) -> object: ...

    def bounds(self, timeout: float | None = None) -> tuple[int, int]:
        """The numbers of the first row that is kept, and of the next to be appended."""

    def snapshot(
        self,
        columns: Sequence[str] | None = None,
        start: int | None = None,
        stop: int | None = None,
        timeout: float | None = None,
        *,
        hold: float | None = None,
    ) -> Snapshot:
        """Raises Truncated if `start` has been dropped.

        With `hold`, none of its rows is dropped for so many seconds. Only that needs a seat and the lock.
        """

    def row_at(self, time: float, timeout: float | None = None) -> int:
        """As Column.position_at(), for a snapshot's `start`."""

    def wait(self, row: int, timeout: float | None = None) -> None:
        """Waits until that row has been committed."""


class DatasetReader(_DatasetReading):
    """Reads a dataset from a process that has no seat."""

    def __init__(self, region: _Path, name: str, *, secret_file: _Path = "") -> None: ...


class Dataset(_HasSources, _DatasetReading, _Retaining):
    """Typed columns with one row numbering. All the rows of one call are committed, or none."""

    @property
    def domain(self) -> Domain: ...

    def under(self, guard: Guard) -> Dataset:
        """As Column.under()."""

    def source(self, name: str, timeout: float | None = ...) -> DatasetSource:
        """As Column.source()."""

    def independent(self) -> Dataset:
        """As Column.independent()."""

    def append(
        self, rows: DatasetRows, timeout: float | None = None, *, under: Guard | None = None
    ) -> Receipt:
        """As Column.append(). A column that a dict leaves out is null.

        The receipt's position only orders the commits. It is not a row's number.
        """

    def submit(
        self, rows: DatasetRows, timeout: float | None = None, *,
        receipts: Receipts | None = None, tag: int = 0, under: Guard | None = None,
    ) -> Submission:
        """As Column.submit()."""

    def submit_many(
        self, rows: Sequence[Sequence[object] | dict[str, Any]], timeout: float | None = None, *,
        receipts: Receipts | None = None, tag: int = 0, under: Guard | None = None,
    ) -> Submission:
        """Submits rows of plain values, which are committed side by side, or not at all."""

    def add_column(self, name: str, type: str, timeout: float | None = None) -> None:
        """Adds a nullable column, unless it is there. It is null in every row that leaves it out."""

    def drop_before(self, row: int, timeout: float | None = None) -> None: ...
    def _place(self, caller: Caller, rows: DatasetRows, under: Guard | None, /) -> Submission: ...


def open_dataset(
    peer: Peer, name: str, schema: Schema | None, size: int, timeout: float | None, /
) -> Dataset: ...


class PeerName:
    """Equal only for the same peer, which it does not keep open."""

    def __init__(self, domain: Domain, /) -> None: ...
    def __eq__(self, other: object, /) -> bool: ...
    def __hash__(self) -> int: ...
    def receipts(self) -> Receipts: ...


class Caller:
    """The task, or else the thread, that makes it."""

    def __init__(self) -> None: ...


class Block:
    """Keeps the guards of an `async with` block, for the tasks that are started in it."""

    def __init__(self) -> None: ...
    def enter(self) -> None: ...
    def leave(self) -> None: ...
    def unpin(self) -> bool: ...


class Bell:
    def __init__(self) -> None: ...
    def fileno(self) -> int: ...
    def _tags(self) -> list[int]: ...


class Errand:
    """A wait that runs on the library's own loop, for fablock.aio."""

    def start(self, bell: Bell, tag: int) -> None: ...
    def ended(self) -> bool: ...
    def cancel(self) -> None: ...
    def take(self, block: Block | None, /) -> tuple[Guard, ...]: ...
    def value(self) -> Any: ...
    def discard(self) -> None: ...


def locking(caller: Caller, domains: list[Domain], /) -> Errand: ...
def sharing(caller: Caller, domain: Domain, /) -> Errand: ...
def unlocking(caller: Caller, guards: tuple[Guard, ...], dirty: bool, /) -> Errand | None: ...
def ask_awaiter(context: Context, check: Callable[[], object], with_every_block: bool, /) -> None: ...
def raise_pending() -> None: ...
def has_pins() -> bool: ...
def require_not_held(domains: list[Domain], /) -> None: ...
def check_flush(peer: Peer, /) -> None: ...
def flushing(caller: Caller, peer: Peer, /) -> Errand: ...
def waiting(caller: Caller, dataset: Dataset | DatasetReader, row: int, /) -> Errand: ...
def opening_source(caller: Caller, of: Column | Dataset, name: str, /) -> Errand: ...
def listing_sources(caller: Caller, of: Column | Dataset, /) -> Errand: ...
def removing_source(caller: Caller, of: Column | Dataset, name: str, /) -> Errand: ...
def adding_column(caller: Caller, dataset: Dataset, name: str, type: str, /) -> Errand: ...
def dropping(caller: Caller, dataset: Dataset, row: int, /) -> Errand: ...
def keeping(caller: Caller, column: Column | Dataset, size: int | None, age: float | None, /) -> Errand: ...


def taking_snapshot(
    caller: Caller, dataset: Dataset | DatasetReader, columns: Sequence[str] | None, start: int | None,
    stop: int | None, hold: float | None, /
) -> Errand: ...


def flush_every_table() -> list[Error]: ...
def lock_all(domains: list[Domain], timeout: float | None, /) -> list[Guard]: ...


class Follower:
    """Gives each committed row of its columns and datasets once, and in order."""

    def read(self, timeout: float | None = None) -> dict[str, Rows | Snapshot]:
        """The new rows of each name that has any, or {} at the timeout.

        An error of one name is raised with that `name` and its `next`, and the others' rows stay for the next
        call. After Truncated the follower goes on from `next`. After any other it has dropped that name.
        """

    def add(self, starts: dict[str, int], timeout: float | None = None) -> None:
        """Adds all or none. A name that is followed already goes on from its new start."""
    def remove(self, name: str) -> None: ...

    def fileno(self) -> int:
        """Becomes readable when there is news. Then read until the result is {}."""


class Consumer:
    """A follower whose cursors are kept in the region."""

    @property
    def name(self) -> str: ...

    @property
    def domain(self) -> Domain:
        """Where the cursors are kept."""

    def read(self, timeout: float | None = None) -> dict[str, Rows | Snapshot]:
        """As Follower.read(). Once a commit has raised SourceClosed, so does this."""

    def commit(self, cursors: dict[str, int] | None = None, timeout: float | None = None) -> None:
        """Stores where read() has come to, or only those cursors, all or none.

        It raises SourceClosed if the name has been opened again. After any other error it may be repeated.
        """

    def committed(self) -> dict[str, int]:
        """Where each column would go on after a crash."""

    def seek(self, cursors: dict[str, int], timeout: float | None = None) -> None:
        """Has some of its columns go on from other places. It commits nothing."""

    def fileno(self) -> int:
        """As Follower.fileno()."""


def open_consumer(peer: Peer, name: str, columns: Sequence[str], timeout: float | None) -> Consumer: ...
def opening_consumer(caller: Caller, peer: Peer, name: str, columns: Sequence[str], /) -> Errand: ...
def committing(caller: Caller, consumer: Consumer, cursors: dict[str, int] | None, /) -> Errand: ...
def follow_table(peer: Peer, starts: dict[str, int], timeout: float | None) -> Follower: ...


def follow_region(
    region: _Path, secret_file: _Path, starts: dict[str, int], timeout: float | None,
) -> Follower: ...
