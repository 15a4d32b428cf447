"""The table of calls has every public call, and no other."""
from types import WrapperDescriptorType

import fablock
from call_table import faults
from call_table.broken import BROKEN
from call_table.c_caller import declarations
from call_table.c_rows import C, C_NEVER_WAITS
from call_table.python_rows import ASYNCIO, PYTHON, PYTHON_NEVER_WAITS
from call_table.rows import ROWS
from fablock import aio

# Python gives these to every named tuple, and __reduce__ only refuses.
NOT_CALLS = {"__reduce__", "__new__", "__repr__", "__getnewargs__", "__replace__", "__annotate_func__"}


def calls_of(rows):
    return {name.split()[0] for name in rows}


def is_public(name, member):
    if name.startswith("__"):
        return callable(member) and name not in NOT_CALLS and not isinstance(member, WrapperDescriptorType)
    return not name.startswith("_")


def public_calls_of_python():
    for name in fablock.__all__:
        thing = getattr(fablock, name)
        if not isinstance(thing, type):
            yield from [name] * callable(thing)
        elif not issubclass(thing, Exception):
            own = [each for kind in thing.__mro__ if kind.__module__.startswith("fablock")
                   for each in vars(kind).items()]
            yield from (f"{name}.{member}" for member, value in own if is_public(member, value))


def test_it_has_every_call_of_python():
    never_waits = {f"{kind}.{name}" for kind, names in PYTHON_NEVER_WAITS.items() for name in names.split()}
    rows = {f"{name}.__init__" if isinstance(getattr(fablock, name, None), type) else name
            for name in calls_of(PYTHON)}
    assert not rows & never_waits
    assert rows | never_waits | {"Submission.__await__"} == set(public_calls_of_python())


def test_it_has_every_call_of_asyncio():
    public = {name for name, thing in vars(aio).items()
              if callable(thing) and not name.startswith("_") and thing.__module__ == aio.__name__}
    assert calls_of(ASYNCIO) == public | {"Submission.__await__"}


def test_it_has_every_call_of_c():
    assert sorted([*calls_of(C), *C_NEVER_WAITS]) == sorted(declarations())


def test_every_broken_cell_is_in_it():
    assert not [cell for cell in BROKEN if not hasattr(faults, cell[0]) or cell[1] not in ROWS]
