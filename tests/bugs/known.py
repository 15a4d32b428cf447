"""Tells a bug's own failure from any other, and marks the bugs that are open."""
import functools
import os
import shutil
import subprocess

import pytest


class BrokenPromise(AssertionError):
    pass


def promised(kept, otherwise):
    """The check that the bug breaks. A plain `assert` is for setting the scene."""
    __tracebackhide__ = True
    if not kept:
        raise BrokenPromise(otherwise)


def promised_outcome(outcome, *right, bug):
    """`bug` is what the bug gives instead of a right outcome, which is "done" by default.
    Any other is an error."""
    __tracebackhide__ = True
    assert outcome in (*(right or ["done"]), bug), outcome
    promised(outcome != bug, f"the outcome was {outcome}")


def known_bug(test=None, *, steady=True):
    """Marks an open bug, which the README's known issues list. One that is not steady shows only by luck."""
    mark = pytest.mark.xfail(reason="a known issue", strict=steady, raises=BrokenPromise)
    return mark(test) if test else mark


def needs_program(name):
    return pytest.mark.skipif(shutil.which(name) is None, reason=f"needs {name}")


@functools.cache
def works(*command):
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
needs_namespaces = pytest.mark.skipif(not works("unshare", "--mount", "--pid", "--net", "--fork", "true"),
                                      reason="needs the right to make namespaces")
