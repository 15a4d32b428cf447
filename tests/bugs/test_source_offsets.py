"""Calls of a source in Python whose arguments are wrong."""
import asyncio
from decimal import Decimal
from fractions import Fraction

import fablock
import fablock.aio
import numpy
import pytest


@pytest.mark.parametrize("number", [Decimal, Fraction, numpy.array])
def test_offset_loses_its_fraction(scene, number):
    with fablock.Table(scene.region()) as table:
        column = table.column("events")
        source = column.source("feed")
        source.append(b"whole", number(1.0))
        with pytest.raises(TypeError):
            source.append(b"part", number(2.5))
        assert column.sources() == {"feed": 1}


def test_an_offset_may_be_anything_that_is_an_index(scene):
    class Two:
        def __index__(self):
            return 2

    with fablock.Table(scene.region()) as table:
        column = table.column("events")
        source = column.source("feed")
        for offset in numpy.array(1), Two(), numpy.uint64(2**63 + 1):
            source.append(b"row", offset)
            assert column.sources() == {"feed": int(offset)}


def test_offset_passes_row_refused_for_its_guard(scene):
    async def send(source, guard):
        with pytest.raises(fablock.errors.InvalidArgument):
            await fablock.aio.append(source, b"refused", offset=1, under=guard)
        with pytest.raises(fablock.errors.SourceClosed):
            await fablock.aio.append(source, b"later", offset=2)

    with fablock.Table(scene.region()) as table, table.lock("leader") as guard:
        column = table.column("events")
        asyncio.run(send(column.source("feed"), guard))
        assert list(column.read()) == []
