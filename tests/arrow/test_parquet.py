"""`fablock import` and `export` of Parquet."""

import decimal
import os
import subprocess
import sys
from pathlib import Path

import fablock
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

PROGRAM = Path(fablock.__file__).parents[2] / "bin/fablock"
VALUES = {
    "bool": True, "int8": -128, "uint64": 2**64 - 1, "float16": 0.5, "float32": 0.1, "float64": -0.0,
    "date32": -1, "date64": 86_400_000, "timestamp[s]": -1, "timestamp[ns, tz=Asia/Tokyo]": 2**63 - 1,
    "decimal32(4, 2)": "-0.01", "decimal256(76, 3)": "9" * 73, "string": "", "large_string": "007",
    "binary": b"", "large_binary": b"\xff", "fixed_size_binary[2]": b"ab", "null": None,
}


@pytest.fixture
def shape():
    return dict(peers=4, domains=8, size=2**28)


@pytest.fixture
def command(tmp_path, table):
    def run(verb, *words, status=0, **options):
        done = subprocess.run([PROGRAM, verb, "region", *words], capture_output=True, cwd=tmp_path,
                              env=os.environ | {"FABLOCK_PYTHON": sys.executable}, **options)
        assert done.returncode == status, done.stderr
        return done.stderr.decode() if status else done.stdout
    return run


def stored(table, name="it"):
    return pa.table(table.dataset(name).snapshot())


def test_every_type_comes_back_through_a_file_or_a_pipe(table, command, tmp_path):
    dataset = table.dataset("from", {"id": "int64 not null"} | {kind: kind for kind in VALUES})
    dataset.submit_many([{"id": n} | (VALUES if n % 3 else {}) for n in range(10_000)]).wait()
    dataset.add_column("late", "string")
    dataset.append({"id": 0, "late": "x"})
    dataset.drop_before(3)
    (tmp_path / "json.py").write_text("raise SystemExit('a module of the working folder was imported')")
    command("export", "from", "out.parquet")
    assert pq.read_table(tmp_path / "out.parquet")["large_string"] == stored(table, "from")["large_string"]
    command("import", "it", "out.parquet")
    command("import", "piped", "-", input=command("export", "from", "-", "--format", "parquet"))
    assert stored(table) == stored(table, "piped") == stored(table, "from")


def test_an_empty_dataset_keeps_its_schema(table, command):
    table.dataset("from", {"id": "int64 not null"})
    command("export", "from", "out.parquet"), command("import", "it", "out.parquet")
    assert stored(table) == stored(table, "from")


def test_values_are_converted_only_if_they_stay_the_same(table, command, tmp_path):
    table.dataset("it", {"n": "int8 not null", "word": "string", "price": "decimal128(6, 2)"})
    good = {"n": [1] * 5, "word": pa.array(["a"] * 5).dictionary_encode(), "price": [decimal.Decimal(2)] * 5}
    for change, words in [
        ({"n": [1, 1, 1, 300, 1]}, "row 4, column 'n'"), ({"n": [1, 1, 1, 1, None]}, "row 5, column 'n'"),
        ({"n": ["01"] * 5}, "the file has string"), ({"n": [1, 1.5, 1, 1, 1]}, "row 2, column 'n'"),
        ({"price": [1.005] * 5}, "row 1, column 'price'"), ({"list": [[1]] * 5}, "no column 'list'"),
    ]:
        pq.write_table(pa.table(good | change), tmp_path / "in", row_group_size=2)
        assert words in command("import", "it", "in", status=65)
    assert "list" in command("import", "new", "in", status=64)
    command("import", "it", "in", "--column", "n", "--column", "word", "--column", "price")
    assert stored(table).to_pylist() == pa.table(good).to_pylist()
    (tmp_path / "in").write_bytes((tmp_path / "in").read_bytes()[:-100])
    assert "Parquet" in command("import", "it", "in", status=65)


def test_it_goes_on_in_the_middle_of_a_row_group(table, command, tmp_path):
    rows = pa.table({"n": range(300_000), "word": [f"word {n % 7}" for n in range(300_000)]})
    pq.write_table(rows, tmp_path / "in", row_group_size=70_001)
    assert "run this again" in command("import", "it", "in", "--size", "3M", status=73)
    assert 70_001 < len(stored(table)) < 300_000
    command("grow", "it", "16M"), command("import", "it", "in")
    assert stored(table) == rows
