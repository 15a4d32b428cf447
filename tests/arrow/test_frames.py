"""Frames go in as Polars, pandas and DuckDB give them."""

import datetime

import duckdb
import pandas
import polars
import pyarrow as pa
import pytest
from fablock import errors

WORDS = ["a", None, "", "twelve bytes", "thirteen byte", "größer als zwölf Bytes"]


def stored(dataset):
    return pa.table(dataset.snapshot()).to_pydict()


@pytest.mark.parametrize("repeats", [1, 2000], ids=["loose", "blocks"])
@pytest.mark.parametrize("frame_of", [
    lambda words: polars.DataFrame({"word": words}),
    lambda words: polars.DataFrame({"word": words}, schema={"word": polars.Categorical}),
    lambda words: pandas.DataFrame({"word": pandas.Categorical(words)}),
    lambda words: pa.table({"word": pa.array(words, pa.string_view())}),
    lambda words: pa.table({"word": pa.array(words).dictionary_encode(null_encoding="encode")}),
])
def test_text_goes_in_whatever_its_layout(table, frame_of, repeats):
    words = table.dataset("words", {"word": "string"})
    words.append(frame_of(WORDS * repeats)[1:])
    words.submit(frame_of(WORDS * repeats)).wait()
    assert stored(words)["word"] == (WORDS * repeats * 2)[1:]
    with pytest.raises(errors.InvalidArgument, match="'word' cannot hold a null"):
        table.dataset("strict", {"word": "string not null"}).append(frame_of(WORDS))


def test_a_frame_of_polars_gives_a_schema(table):
    frame = polars.DataFrame({"word": ["a"], "raw": [b"\xff" * 20], "kind": ["x"]},
                             schema_overrides={"kind": polars.Categorical})
    dataset = table.dataset("made", frame.schema)
    dataset.append(frame)
    assert dataset.schema == {"word": "string", "raw": "binary", "kind": "string"}
    assert stored(dataset) == frame.to_dict(as_series=False)


def test_an_index_is_left_out_only_if_it_has_no_name(table):
    sales = table.dataset("sales", {"amount": "int64"})
    frame = pandas.DataFrame({"amount": [4, 6, 0, 0, 8]}).query("amount > 0")
    sales.append(frame)
    with pytest.raises(errors.InvalidArgument, match="no column named 'order'"):
        sales.append(frame.rename_axis("order"))
    assert stored(sales) == {"amount": [4, 6, 8]}


@pytest.mark.parametrize("zone", ["Etc/UTC", "Asia/Tokyo"])
def test_an_instant_goes_in_from_any_zone(table, zone):
    moment = datetime.datetime(2020, 1, 2, 3, tzinfo=datetime.timezone.utc)
    events = table.dataset("events", {"at": "timestamp[us, tz=UTC]"})
    events.append(pa.table({"at": pa.array([moment], pa.timestamp("us", zone))}))
    events.append(duckdb.sql("select timestamptz '2020-01-02 03:00:00+00' as \"at\""))
    assert stored(events) == {"at": [moment, moment]}
    with pytest.raises(errors.InvalidArgument, match="'at' is timestamp"):
        events.append(pa.table({"at": pa.array([1], pa.timestamp("us"))}))


def test_a_nullable_column_may_be_left_out(table):
    events = table.dataset("events", {"n": "int64 not null", "word": "string", "flag": "bool"})
    events.append(pandas.DataFrame({"n": [1, 2], "flag": [None, None]}))
    with pytest.raises(errors.InvalidArgument, match="lack the dataset's column 'n'"):
        events.append(pa.table({"word": ["a"]}))
    assert stored(events) == {"n": [1, 2], "word": [None, None], "flag": [None, None]}


@pytest.mark.parametrize("index", [-1, 2])
def test_an_index_outside_its_dictionary_is_refused(table, index):
    words = pa.DictionaryArray.from_arrays(pa.array([0, index], pa.int8()), ["a", "b"], safe=False)
    with pytest.raises(errors.InvalidArgument, match="'word' has a malformed array"):
        table.dataset("words", {"word": "string"}).append(pa.record_batch([words], names=["word"]))


@pytest.mark.parametrize("size, buffer, offset", [(21, 0, 0), (13, 1, 0), (13, 0, 8), (-1, 0, 0)])
def test_a_view_outside_its_buffer_is_refused(table, size, buffer, offset):
    views = pa.array([size, 0, buffer, offset], pa.int32()).buffers()[1]
    words = pa.Array.from_buffers(pa.string_view(), 1, [None, views, pa.py_buffer(b"x" * 20)])
    with pytest.raises(errors.InvalidArgument, match="'word' has a malformed array"):
        table.dataset("words", {"word": "string"}).append(pa.record_batch([words], names=["word"]))


def test_a_handle_takes_frames_with_a_column_that_another_has_added(table):
    handles = [table.dataset("events", {"n": "int64"}) for _ in range(4)]
    handles[0].add_column("word", "string")
    rows = pa.table({"n": [1], "word": ["a"]})
    for handle, given in zip(handles[1:], [rows, rows.to_batches()[0], rows.to_reader()]):
        handle.append(given)
    assert stored(handles[0]) == {"n": [1] * 3, "word": ["a"] * 3}


def test_a_named_index_is_stored_however_its_numbers_are_spaced(table):
    sales = table.dataset("sales", {"id": "int64", "word": "string"})
    frames = [pandas.DataFrame({"word": "a"}, index=index).rename_axis("id")
              for index in ([1, 2, 4], pandas.RangeIndex(7, 9))]
    for frame in frames:
        sales.append(frame)
    with pytest.raises(errors.InvalidArgument, match="'id' was a pandas index"):
        sales.append(pa.Table.from_pandas(frames[1]))
    assert stored(sales)["id"] == [1, 2, 4, 7, 8]


def test_pandas_index_is_stored_as_nulls(table):
    sales = table.dataset("sales", {"cents": "int64"})
    table.dataset("sales").add_column("order", "int64")
    frame = pandas.DataFrame({"cents": [10, 20]}, index=pandas.RangeIndex(501, 503))
    for name in "order", "invoice", "n\u00b0", 0:
        with pytest.raises(errors.InvalidArgument, match="was a pandas index"):
            sales.append(pa.Table.from_pandas(frame.rename_axis(name)))
    sales.append(frame.rename_axis("order"))
    with pytest.raises(errors.InvalidArgument, match="no column named 'invoice'"):
        sales.append(frame.rename_axis("invoice"))
    sales.append(frame.assign(order=[7, 8]).set_index("order", drop=False))
    assert stored(sales) == {"cents": [10, 20, 10, 20], "order": [501, 502, 7, 8]}


@pytest.mark.parametrize("users", [[70, 81, 95], pandas.RangeIndex(7, 10)], ids=["listed", "evenly spaced"])
def test_pandas_index_named_as_column_vanishes(table, users):
    counts = table.dataset("counts", {"user": "int64"})
    with pytest.raises(errors.InvalidArgument, match="both a column and the index are named 'user'"):
        counts.append(pandas.DataFrame({"user": [2, 1, 1]}, index=users).rename_axis("user"))
    assert stored(counts) == {"user": []}


@pytest.mark.parametrize("users", [[70, 81, 95], pandas.RangeIndex(7, 10)], ids=["listed", "evenly spaced"])
@pytest.mark.parametrize("form", [pa.table, pa.record_batch, lambda rows: pa.table(rows).to_reader()],
                         ids=["table", "batch", "reader"])
def test_named_index_vanishes_through_pyarrow(table, form, users):
    counts = table.dataset("counts", {"user": "int64"})
    with pytest.raises(errors.InvalidArgument, match="both a column and the index are named 'user'"):
        counts.append(form(pandas.DataFrame({"user": [2, 1, 1]}, index=users).rename_axis("user")))
    counts.append(form(pandas.DataFrame({"user": list(users)}, index=users).rename_axis("user")))
    assert stored(counts) == {"user": list(users)}


def test_evenly_spaced_index_vanishes_from_part_of_a_table(table):
    counts = table.dataset("counts", {"user": "int64"})
    frame = pandas.DataFrame({"user": [2, 1, 1]}, index=pandas.RangeIndex(7, 10, name="user"))
    with pytest.raises(errors.InvalidArgument):
        counts.append(pa.table(frame).to_reader(max_chunksize=2))
    assert stored(counts) == {"user": []}


def test_an_evenly_spaced_index_counts_only_where_pyarrow_would_restore_it(table):
    counts = table.dataset("counts", {"user": "int64"})

    def users(start, stop):
        index = pandas.RangeIndex(start, stop, name="user")
        return pa.table(pandas.DataFrame({"user": list(index)}, index))

    counts.append(users(0, 3).to_reader(max_chunksize=2))
    counts.append(pa.concat_tables([users(3, 5), users(5, 7)]).to_reader())
    counts.append(cut := users(6, 9).slice(1))
    assert cut.to_pandas().index.name is None
    assert stored(counts) == {"user": list(range(9))}


def test_second_range_level_stored_as_nulls(table):
    sales = table.dataset("sales", {"order": "int64", "cents": "int64"})
    serial, plain = pandas.RangeIndex(10, 13, name="order"), pandas.DataFrame({"cents": [5, 9, 2]})
    sales.append(frame := plain.set_index(serial, append=True))
    sales.append(plain.set_axis(pandas.MultiIndex.from_arrays([plain.index, serial])))
    sales.append(pandas.concat({7: plain.set_axis(serial)}))
    with pytest.raises(errors.InvalidArgument, match="'order' was a pandas index"):
        sales.append(pa.table(frame))
    with pytest.raises(errors.InvalidArgument, match="two levels"):
        sales.append(plain.set_axis(pandas.MultiIndex.from_arrays([[1, 5, 2], serial], names=["order"] * 2)))
    assert stored(sales) == {"order": [10, 11, 12] * 3, "cents": [5, 9, 2] * 3}


def test_level_named_0_stored_as_nulls(table):
    rows = table.dataset("rows", dict.fromkeys(["k", "0", "v"], "int64"))
    levels = pandas.RangeIndex(10, 13, name="k"), pandas.Index([5, 3, 9], name=0)
    rows.append(pandas.DataFrame({"v": [1, 2, 3]}, pandas.MultiIndex.from_arrays(levels)))
    assert stored(rows) == {"k": [10, 11, 12], "0": [5, 3, 9], "v": [1, 2, 3]}


def test_half_float_column_that_is_the_index_crashes_append(table):
    levels = table.dataset("levels", {"level": "float16"})

    def frame(index):
        column = pandas.Series([0.5, 2], dtype="float16").to_numpy()
        return pandas.DataFrame({"level": column}, pandas.Index(index, "float32", name="level"))

    levels.append(frame([0.5, 2]))
    with pytest.raises(errors.InvalidArgument, match="their values differ"):
        levels.append(frame([0.5, 3]))
    assert stored(levels) == {"level": [0.5, 2]}


def test_equal_pandas_index_is_refused(table):
    users = table.dataset("users", {"user": "int64"})

    def frame(column, index):
        return pandas.DataFrame({"user": pandas.array(column, "Int64")}, pandas.Index(index, name="user"))

    users.append(frame([0, 1, 2], [0, 1, 2]).convert_dtypes())
    users.append(frame([0, 1], pandas.RangeIndex(2)))
    users.append(frame([7, None], [7, float("nan")]))
    for column, index in ([7, None], [7, 8]), ([None, 7], [7, None]), ([2**53 + 1, 1], [2.0**53, 1]):
        with pytest.raises(errors.InvalidArgument, match="their values differ"):
            users.append(frame(column, index))
    assert stored(users) == {"user": [0, 1, 2, 0, 1, 7, None]}


def test_series_of_structs_loses_its_index(table):
    sales = table.dataset("sales", {"order": "int64", "cents": "int64"})
    structs = pandas.ArrowDtype(pa.struct({"cents": pa.int64()}))
    series = pandas.Series([{"cents": 5}, {"cents": 9}, {"cents": 2}], dtype=structs)
    with pytest.raises(errors.InvalidArgument, match="Series"):
        sales.append(series.set_axis(pandas.Index([1, 7, 3], name="order")))
    sales.append(series)
    assert stored(sales) == {"order": [None] * 3, "cents": [5, 9, 2]}


@pytest.mark.parametrize("type_of_column", [pa.binary(), pa.binary(8)])
def test_polars_objects_are_stored_as_pointers(table, type_of_column):
    things = table.dataset("things", pa.schema({"thing": type_of_column}))
    frame = polars.DataFrame({"thing": polars.Series([object(), object()], dtype=polars.Object)})
    for send in things.append, things.submit:
        with pytest.raises(errors.InvalidArgument, match="'thing' holds Python objects"):
            send(frame)
    assert stored(things) == {"thing": []}
