"""`fablock import` and `export` of CSV. tests/arrow has Parquet."""

import json
import os
import subprocess

import fablock
import pytest
from conftest import PATIENCE, eventually

BAD_DATA, USAGE = 65, 64
CLEAN = 'id,name,zip,price,day\n1,Zoë,00123,1234.50,2024-02-01\n2,"b, c",04567,-2.25,2024-03-15\n'
TYPES = {"id": "int64", "name": "string", "zip": "string", "price": "decimal128(38, 2)", "day": "date32"}


class NullBecameEmpty(Exception):
    pass


class RowsWereDoubled(Exception):
    pass


class Command:
    def __init__(self, region, folder):
        self.region, self.file = region, folder / "in.csv"

    def __call__(self, verb, *words, status=0, **options):
        done = subprocess.run(["fablock", verb, self.region, *map(str, words)], capture_output=True,
                              **options)
        assert done.returncode == status, done.stderr
        return (done.stderr if status else done.stdout).decode(errors="replace")

    def load(self, text, *words, name="it", status=0):
        self.file.write_bytes(text if isinstance(text, bytes) else text.encode())
        return self("import", name, self.file, *words, status=status)

    def rows(self, name="it"):
        return [tuple(json.loads(line).values()) for line in self("cat", "--json", name).splitlines()]


@pytest.fixture
def served(region, tmp_path):
    return Command(region, tmp_path)


@pytest.fixture
def command(tmp_path):
    fablock.format(tmp_path / "pool", peers=8, domains=16, size=2**28, dead_after=600, profile="free")
    return Command(str(tmp_path / "pool"), tmp_path)


@pytest.fixture
def local(command):
    with fablock.Table(command.region) as opened:
        yield opened


EXTREMES = {
    "bool": (True, False), "int8": (-128, 127), "uint64": (0, 2**64 - 1), "int64": (-2**63, 2**63 - 1),
    "float16": (0.1, -65504.0), "float32": (7.038531e-26, float("inf")), "float64": (5e-324, float("nan")),
    "date32": (-2**31, 2**31 - 1), "date64": (-86_400_000, 0), "timestamp[s]": (-2**63, 2**63 - 1),
    "timestamp[ns, tz=Asia/Tokyo]": (-2**63, 2**63 - 1), "timestamp[ms, tz=UTC]": (-1, 951_782_400_001),
    "decimal256(76, 3)": ("-" + "9" * 73 + ".999", "0.001"), "decimal32(4, -2)": ("1200", "0"),
    "string": ("", ' "007",\r\n\0 '), "large_string": ("NA", " "), "binary": (b"", b"\0\xff"),
    "fixed_size_binary[2]": (b"ab", b"\0\0"), "null": (None, None),
}


@pytest.mark.parametrize("writer", [["cat"], ["export", "-"], ["export", "-", "--null", "NA"]])
def test_every_type_comes_back(served, table, writer):
    schema = {kind: kind for kind in EXTREMES}
    table.dataset("from", schema).submit_many([*zip(*EXTREMES.values()), {}]).wait()
    table.dataset("it", schema)
    served.load(served(writer[0], "from", *writer[1:]), *writer[2:])
    assert served("cat", "--json", "it") == served("cat", "--json", "from")
    assert len(served.rows()) == 3


@pytest.mark.parametrize("schema, rows", [
    ({"a": "string", "b": "string"}, [(None, None), ("", None), (None, ""), (None, None)]),
    ({"a": "int64"}, [(None,), (1,), (None,)]),
    ({"#": "string"}, [("a;b",), ("",), ("c;d",)]),
    ({"a": "string", " b": "string", "A": "string"}, [("x", " y", None)]),
])
def test_odd_shapes_come_back(command, local, schema, rows):
    local.dataset("from", schema).submit_many(rows).wait()
    local.dataset("it", schema)
    command.load(command("cat", "from"))
    assert command.rows() == rows


def test_a_lone_text_column_needs_a_mark_for_its_nulls(command, local, tmp_path):
    rows, file = [("",), (None,), ("-",)], tmp_path / "out.csv"
    local.dataset("from", {"a": "string"}).submit_many(rows).wait()
    assert "row 1 is null" in command("export", "from", file, status=USAGE) and not file.exists()
    command("export", "from", file, "--null=-")
    command("import", "it", file, "--null=-")
    assert command.rows() == rows


@pytest.mark.xfail(reason="a known issue", strict=True, raises=NullBecameEmpty)
def test_cat_tells_a_lone_columns_null_from_empty_text(command, local):
    local.dataset("from", {"a": "string"}).submit_many([("",), (None,)]).wait()
    command.load(command("cat", "from"))
    if command.rows() == [("",), ("",)]:
        raise NullBecameEmpty
    assert command.rows() == [("",), (None,)]


@pytest.mark.parametrize("exists", [False, True], ids=["new", "known"])
def test_a_file_as_people_save_it_reads_like_a_clean_one(command, local, exists):
    header, first, second = lines = CLEAN.splitlines()
    with_semicolons = CLEAN.replace(",", ";").replace('"b; c"', "b, c")
    saved = [
        ["\ufeff" + CLEAN.replace("\n", "\r\n")], [CLEAN.replace("\n", "\r")], [CLEAN.rstrip()],
        [with_semicolons], ["sep=;\n" + with_semicolons], [with_semicolons.replace(";", "\t")],
        ["Sales,,,,\n,,,,\n" + CLEAN], ["# Made on Monday\n\n" + CLEAN], ["Sales\n" + CLEAN, "--skip", 1],
        [f"{header}\n\n{first}\n  \n,,,,\n{second}\n,,,,\n\n"], ["".join(f"{line},\n" for line in lines)],
        [CLEAN.replace(",", ", ").replace("b,  c", "b, c")], [CLEAN.replace("00123", '"00123"')],
        [with_semicolons.replace("1234.50", "1.234,50").replace("2.25", "2,25"), "--decimal-comma"],
        [CLEAN.replace("2024-02-01", "1/2/2024").replace("2024-03-15", "15.03.2024"), "--date-order", "dmy"],
    ]
    if exists:
        saved += [[CLEAN.replace(header, "ID ,Name,ZIP,Price,Day")], ["Who,,,What,\n" + CLEAN],
                  [CLEAN.replace("1234.50", '"1,234.5"').replace("-2.25", " −225E-2 ")],
                  [CLEAN.replace("\n1,", "\n1.0,")]]
    for text, *options in saved:
        if exists:
            local.dataset("it", TYPES)
        command.load(text, *options)
        assert command("cat", "it") == CLEAN and local.dataset("it").schema == TYPES, text
        local.remove("it")


def test_a_new_column_is_text_unless_a_type_prints_it_as_it_is(command, local):
    kinds = {
        "string": ["007 8", "+49 1", "1.10 1.1", "123456789012345678901 1", "1e3 1",
                   "01/02/2024 1/2/2024", "1 x"],
        "int64": ["0 -12"], "float64": ["1.0 2.25", "3 1e-07"], "bool": ["TRUE false"],
        "timestamp[us]": ["2024-01-31T12:00:00 2024-01-31T12:00:00.5"],
        "timestamp[ns, tz=UTC]": ["2024-01-31T12:00:00Z 2024-01-31T12:00:00.000000001Z"],
    }
    columns = {values: kind for kind, each in kinds.items() for values in each}
    command.load("\n".join(map(",".join, [columns, *zip(*map(str.split, columns))])))
    assert local.dataset("it").schema == columns
    command.load("n,at\n1,2024-01-31 13:00+01:00\n", "--type", "n=string",
                 "--type", "at=timestamp[s, tz=UTC]", name="typed")
    done = subprocess.run(["fablock", "import", command.region, "sums", "-"], input=b"n\n1\n2\nTotal\n",
                          capture_output=True, check=True)
    assert b"'n' stays text, because of 'Total' in line 4" in done.stderr
    done = subprocess.run(["fablock", "import", command.region, "euros", "-"], input=b"a;b\n1;1.234,50\n",
                          capture_output=True, check=True)
    assert b"--decimal-comma" in done.stderr
    assert command.rows("typed") == [("1", "2024-01-31T12:00:00Z")]


@pytest.mark.parametrize("row, words", [
    ("x,,", "line 5, column 1 (id): 'x' is no int8: if it stands for no value, give it to --null"),
    ("300,,", "line 5, column 1 (id)"), (",a,", "line 5, column 1 (id): there is no value"),
    ('"1,5",,', "--decimal-comma"), ('"1,100",,', "--decimal-comma"),
    ('1,"a\nb",01/02/2024', "line 6, column 3 (day)"), ("1,,2023-02-29", "line 5, column 3 (day)"),
    ("1,,2024-01-31T12:00", "finer than the type"), ("1,\udce9,", "line 5, column 2 (name): the text is not"),
    ("1,a", "line 5, column 3: the row ends"), ("1,a,,b", "line 5, column 4: this value has no name"),
    ('1,"a,\n2,b,', "line 5, column 2: the quote is never closed"),
    ('1,"a"b,', "line 5, column 2: text follows"),
])
def test_a_bad_row_is_named_and_no_row_is_added(command, local, row, words):
    local.dataset("it", {"id": "int8 not null", "name": "string", "day": "date32"})
    text = f'id,name,day\n1,"two\r\nlines",\n\n{row}\n'.encode(errors="surrogateescape")
    assert words in command.load(text, status=BAD_DATA) and command.rows() == []


def test_bad_headers_and_arguments_are_named(command, local):
    local.dataset("it", {"id": "int64 not null", "name": "string"}), local.column("rows").append(b"row")
    for text, words in [("id,more\n1,2", "no column 'more'"), ("name\na", "'id' is missing"), ("", "empty"),
                        ("id,ID\n1,2", "two columns"), ("id\n1".encode("utf-16"), "UTF-8"),
                        (b"PK\x03\x04\x14\0", ".xlsx")]:
        assert words in command.load(text, status=BAD_DATA)
    assert "not a dataset" in command.load("id\n1", name="rows", status=USAGE)
    assert "no column 'other'" in command.load("id\n1", "--type", "other=int8", name="new", status=USAGE)
    assert "int8 to int64" in command.load("id\n1", "--type", "id=integer", name="new", status=USAGE)
    assert "no file" in command("import", "it", "absent.csv", status=66)
    said = command("import", "it", "-", input=b"PAR1PAR1", status=69,
                   env=os.environ | {"FABLOCK_PYTHON": "absent"})
    assert "pip install pyarrow" in said and set(local.list()) == {"it", "rows"}
    command.load(",id,more\n0,1,2", "--column", "id")
    assert command.rows() == [(1, None)]


def test_a_file_goes_in_once_whatever_it_is_called(command, local):
    assert json.loads(command.load("n\n1\n", "--json")) == {"rows": 1, "added": 1, "created": True}
    assert "imported before" in command("import", "it", "-", input=b"n\n1\n")
    command.load("n\n1\n", "--again"), command.load("n\n2\n")
    assert command.rows() == [(1,), (1,), (2,)] and len(local.dataset("it").sources()) == 2


def numbers(count):
    return "n,padding\n" + "".join(f"{number},{'x' * 100}\n" for number in range(count))


def test_a_full_dataset_stops_it_and_it_goes_on_after_a_growth(command):
    text = numbers(20_000)
    assert "run this again to go on" in command.load(text, "--size", "1M", status=73)
    assert "has changed since" in command.load(text + "7,x\n", status=73)
    assert "were in already" in command.load(text) and command("cat", "it") == text
    more = numbers(30_000)
    assert "fablock grow" in command.load(more, status=73), "it has other rows now, so it does not grow"
    command("grow", "it", "16M"), command.load(more)
    assert command("cat", "it") == text + more.partition("\n")[2]


def test_changed_file_at_another_path_doubles_no_row(command):
    text = numbers(20_000)
    assert "run this again to go on" in command.load(text, "--size", "1M", status=73)
    command("grow", "it", "16M")
    moved = command.file.with_name("moved.csv")
    moved.write_text(text + "20000,x\n")
    before = command("cat", "it")
    assert "Finish that import, or give --again" in command("import", "it", moved, status=73)
    assert "first row" in command("import", "it", "-", input=b"padding;n\r\n" + b"x" * 100 + b";0", status=73)
    command("import", "it", "-", input=b"n,padding\n-1,other\n")
    command("import", "it", "-", "--again", input=numbers(1).encode())
    assert "were in already" in command.load(text), "neither has made it forget the first import"
    assert command("cat", "it") == f"{before}-1,other\n0,{'x' * 100}\n{text.removeprefix(before)}"


@pytest.mark.xfail(reason="a known issue", strict=True, raises=RowsWereDoubled)
def test_copy_with_another_first_row_doubles_no_row(command):
    text = numbers(20_000)
    assert "run this again to go on" in command.load(text, "--size", "1M", status=73)
    command("grow", "it", "16M")
    subprocess.run(["fablock", "import", command.region, "it", "-"], capture_output=True,
                   input=text.replace("\n0,", "\n-1,").encode())
    rows = command.rows()
    if len(set(rows)) < len(rows):
        raise RowsWereDoubled


def test_a_new_dataset_grows_to_fit(command, local):
    text = numbers(200_000)
    command.load(text)
    assert command("export", "it", "-") == text and local.list()["it"] > local.domain("share").size


def test_an_import_that_grows_its_dataset_has_no_row_refused(command, local):
    local.dataset("it", {"n": "int64", "padding": "string"}, size=2**18)
    command.load(numbers(20_000))
    assert json.loads(command("describe", "it", "--json"))["refused_rows"] == 0
    assert len(command.rows()) == 20_000


def test_a_dataset_with_a_limit_of_bytes_does_not_grow(command, local):
    local.dataset("it", {"n": "int64", "padding": "string"}, size=2**20)
    command("keep", "it", "--bytes", "512K")
    command.load(numbers(20_000))
    assert local.list()["it"] == 2**20


def test_no_row_is_doubled_by_kills_revocations_or_rivals(served, table):
    """Each trouble comes while the test's own lock keeps the import from its next batch."""
    text = numbers(100_000)
    dataset = table.dataset("it", {"n": "int64", "padding": "string"}, size=2**24)
    served.file.write_text(text)

    def start():
        return subprocess.Popen(["fablock", "import", served.region, "it", served.file, "--host", "importer"],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def revoke(_):
        subprocess.run(["fablock", "revoke", served.region, "--of-host", "importer"], capture_output=True)

    rivals = []
    for trouble in subprocess.Popen.kill, revoke, subprocess.Popen.kill, lambda _: rivals.append(start()):
        before, process = dataset.bounds()[1], start()
        while dataset.bounds()[1] == before and process.poll() is None:
            continue
        with dataset.domain.lock():
            trouble(process)
        if trouble is revoke:
            before = dataset.bounds()[1]
            eventually(lambda: dataset.bounds()[1] > before or process.poll() == 0)
            process.kill()
        process.wait(PATIENCE)
    assert 0 in (process.returncode, rivals[0].wait(PATIENCE))
    assert served("cat", "it") == text


def test_a_restore_takes_an_import_back_with_its_rows(command, local, tmp_path):
    command.load("n\n1\n")
    local.back_up(tmp_path / "copy")
    command.load("n\n2\n")
    restored = Command(str(tmp_path / "copy"), tmp_path)
    restored("restore")
    restored.load("n\n1\n"), restored.load("n\n2\n")
    assert restored("export", "it", "-") == "n\n1\n2\n"


def test_the_oldest_import_is_forgotten_when_the_sources_run_out(tmp_path):
    fablock.format(tmp_path / "small", peers=4, domains=64, size=2**22, dead_after=600, profile="free")
    command = Command(str(tmp_path / "small"), tmp_path)
    command.load("n\n1\n")
    with fablock.Table(command.region) as table, pytest.raises(fablock.errors.Exhausted):
        for number in range(5000):
            table.dataset("it").source(str(number))
    command.load("n\n2\n")
    assert command.rows() == [(1,), (2,)]


def test_export_makes_a_whole_file_and_replaces_none_unasked(command, tmp_path):
    command.load(CLEAN)
    file = tmp_path / "out.CSV"
    assert json.loads(command("export", "it", file, "--json")) == {"rows": 2, "first": 0, "next": 2}
    assert "--force" in command("export", "it", file, "--from", 1, status=73) and file.read_text() == CLEAN
    done = subprocess.run(["fablock", "export", command.region, "it", file, "--from", "1", "--column", "zip",
                           "--force", "--progress"], capture_output=True, text=True, check=True)
    assert file.read_text() == "zip\n04567\n" and " of 1 rows" in done.stderr
    assert "--format" in command("export", "it", tmp_path / "out.txt", status=USAGE)
    assert [each.name for each in tmp_path.glob("out*")] == ["out.CSV"]
