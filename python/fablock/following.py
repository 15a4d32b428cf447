"""Following columns and datasets with no seat."""

from __future__ import annotations

import os
from collections.abc import Mapping

from fablock import _native
from fablock._native import Follower


def follow(
    region: str | os.PathLike[str], starts: Mapping[str, int], timeout: float | None = None, *,
    secret_file: str | os.PathLike[str] = "",
) -> Follower:
    """As Table.follow(), from a process that has no seat."""
    return _native.follow_region(region, secret_file, dict(starts), timeout)
