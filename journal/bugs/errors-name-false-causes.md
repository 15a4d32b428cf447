# errors-name-false-causes

State: fixed.

Found by a model that built a pipeline from the manual.

**How it showed.** A type is spelt `double`, an added column is `not null`, a row has `pandas.NaT`, or mirrors are joined with commas. The error named a false cause.

**Cause.** Each message was written for another mistake that reaches the same line.

**Fix.** The errors now say to write `float64`, that an added column must be nullable, to give `None`, and to join mirrors with `+`. Accepting pyarrow's spellings was the other
option. It would give each type two names, and add a feature.

**Test.** `test_errors_name_false_causes`. No test reads the message about mirrors.

**Cost.** None.
