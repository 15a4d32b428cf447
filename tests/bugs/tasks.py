"""Runs the tests' coroutines."""
import asyncio

import fablock

from scene import PATIENCE


def run(main):
    return asyncio.run(asyncio.wait_for(main, PATIENCE))


async def outcome(awaitable):
    """Its result, or the class of its error."""
    try:
        return await awaitable
    except fablock.Error as error:
        return type(error)
