# values-not-as-given

State: fixed.

Found by a model that tested the rule that [values are stored as given](drifting-stream-stores-garbage.md).

| How it showed | Cause | Fix |
|---|---|---|
| A reader that refilled one NumPy buffer stored 2, 2, 2 for 0, 1, 2 | Every batch was viewed first, and copied last | A reader's batch is copied before the next is read. A table, and any C stream, is still read where it lies |
| A named tuple with its fields in another order was stored swapped | It was taken as a tuple | It goes by name if a name contradicts its place. Other names stay free, as pandas makes up its own |
| A batch's `date64` that was no whole day was stored | Only a row's was checked | Both are refused |
| A lone surrogate raised `UnicodeEncodeError` | The conversion's own error came through | It is refused by its column |

**Test.** The last tests of `tests/arrow/test_drifting_streams.py` and of `tests/bugs/test_values.py`.

**Cost.** One more copy of a reader's rows in an `append` or a `submit`. It was not measured.
