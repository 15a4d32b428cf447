"""A batch that is small only because its values are in a dictionary."""

import os
import pathlib
import re
import resource
import signal
import subprocess

import fablock
import pyarrow as pa
import pytest
from fablock import errors

FABLOCK = pathlib.Path(__file__).parents[2] / "build/bin/fablock"


def peak_mib():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


@pytest.mark.parametrize("form", [pa.table, pa.record_batch, lambda rows: pa.table(rows).to_reader()],
                         ids=["table", "batch", "reader"])
def test_oversized_categorical_is_expanded_first(tmp_path, form):
    fablock.format(tmp_path / "region", peers=2, domains=4, size=2**26, dead_after=600, profile="free")
    texts = pa.DictionaryArray.from_arrays(pa.repeat(0, 400), pa.array(["x" * 2**20]))
    with fablock.Table(tmp_path / "region") as table:
        events = table.dataset("events", {"text": "string"}, 16 << 20)
        before = peak_mib()
        with pytest.raises(errors.InvalidArgument):
            events.append(form({"text": texts}))
    assert peak_mib() - before < 100


def test_a_silent_server_does_not_lift_the_limit_on_expansion(tmp_path):
    fablock.format(tmp_path / "region", peers=2, domains=4, size=2**26, dead_after=600)
    texts = pa.DictionaryArray.from_arrays(pa.repeat(0, 400), pa.array(["x" * 2**20]))
    command = [FABLOCK, "serve", tmp_path / "region", "--memory", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            with fablock.Table(re.search(r"tcp://[\d.:]+\d", server.stdout.readline())[0]) as table:
                events = table.dataset("events", {"text": "string"}, 16 << 20)
                before = peak_mib()
                server.send_signal(signal.SIGSTOP)
                os.waitpid(server.pid, os.WUNTRACED)
                with pytest.raises((errors.Timeout, errors.Unavailable)):
                    events.append(pa.table({"text": texts}), timeout=0.5)
                server.send_signal(signal.SIGCONT)
        finally:
            server.kill()
    assert peak_mib() - before < 100


def test_dictionary_of_views_is_expanded_first(tmp_path):
    fablock.format(tmp_path / "region", peers=2, domains=4, size=2**26, dead_after=600, profile="free")
    _, view, values = pa.array(["x" * 100_000], pa.string_view()).buffers()
    buffers = [None, pa.py_buffer(view.to_pybytes() * 5000), values]
    views = pa.Array.from_buffers(pa.string_view(), 5000, buffers)
    with fablock.Table(tmp_path / "region") as table:
        events = table.dataset("events", {"text": "string"}, 1 << 20)
        before = peak_mib()
        with pytest.raises(errors.InvalidArgument):
            events.append(pa.table({"text": pa.DictionaryArray.from_arrays(pa.array(range(5000)), views)}))
        events.append(pa.table({"text": pa.DictionaryArray.from_arrays(pa.array([4999, None]), views)}))
        assert peak_mib() - before < 100
        words = pa.array(["skipped", "short", None, "over twelve bytes"], pa.string_view())[1:]
        events.append(pa.table({"text": pa.DictionaryArray.from_arrays(pa.array([2, 1, 0]), words)}))
        stored = pa.table(events.snapshot())["text"].to_pylist()
        assert stored == ["x" * 100_000, None, "over twelve bytes", None, "short"]


def test_a_categorical_fits_a_dataset_that_another_peer_has_grown(tmp_path):
    fablock.format(tmp_path / "region", peers=2, domains=4, size=2**26, dead_after=600, profile="free")
    texts = pa.DictionaryArray.from_arrays(pa.repeat(0, 400), pa.array(["x" * 2**13]))
    with fablock.Table(tmp_path / "region") as table, fablock.Table(tmp_path / "region") as other:
        events = table.dataset("events", {"text": "string"}, 1 << 20)
        other.find("events").grow(16 << 20)
        events.append(pa.table({"text": texts}))
        assert len(events.snapshot()) == 400
