# Import and export

## The problem

`append` refuses datasets, so the CSV of `cat` could not be loaded back, and a trial's user wrote Python for Parquet. And pip brought no command, so the module's users could not serve or inspect a region.

## Who reads the files

| Option | Why not |
|---|---|
| pyarrow for both, in the Python package | Debian 12 has no pyarrow, so the Debian package could import nothing. Its CSV reader counts rows and not lines, so an error after a quoted line break would name the wrong line |
| Link Arrow into the command | Debian 12 lacks it too, and it is larger than fablock |
| libcsv | It is one more package for every build, under the LGPL, for a tokeniser of 100 lines. The header, the types and the line numbers would still be ours |
| For Parquet, a helper that uses the module | The interpreter that has pyarrow is mostly a virtual environment's, which does not see the package's module. And resuming would be written twice |
| **CSV in the command; for Parquet, a helper that needs only pyarrow and passes Arrow's buffers through a pipe** | Chosen. The helper's text is inside the command, so their versions cannot differ |

## Resuming

A source's offset counts the rows that are in. The hard part is which source a file has.

| The source is named after | What goes wrong |
|---|---|
| The path | Tomorrow's `sales.csv` is skipped, or resumed in its middle |
| The path, size and time | A copy is imported twice, and so is the start of a file whose bad row has been mended |
| **The contents, with every row checked before the first is added** | It reads the file two or three times and once for its checksum, and a pipe is first copied to a disk |

With the check first, a bad row adds nothing, so it does no harm that the mended file is another file. A file that changes after an interruption is still a danger, so the name also has a hash of the path, and that case is refused.

I first meant to remove the source at the end. But a kill between that and the exit would double every row. So finished sources stay, and the oldest go beyond 1,024. Sources have no times, so the last offset carries the date.

At first only the run that had made a dataset would grow it, so a killed import could not finish when it was run again. Now a dataset grows if it has no rows but this file's. Others are left alone, since a growth holds up their writers.

Two imports of the same contents from different paths that start at the same moment may both add the rows.

## What CSV cannot say

`,,,` is a spreadsheet's padding and also a row of nulls. `cat` and `export` now put `""` in such a row's first column that cannot be empty, which other readers take for a null too. If all columns are text there is no such column, and a bare row counts as nulls.
With one column of text even that fails, since a blank line is no row. `cat` prints its null as `""`, as released, and so loses it. `export` refuses without `--null`.

A new dataset's column gets a type only if all its values would be printed as they were written. Guessing from a sample would turn `007` into 7, or fail in the middle. All text would be safe too, but nobody wants it.

73 variants of a small file were tried, as people and spreadsheets save them.

| Into | Same rows, or changed on purpose | Refused, with the line and the cause | Different |
|---|---|---|---|
| A dataset that exists | 55 | 18, such as day-first dates, units, totals and an extra column | 0 |
| A new one | 60, of which 12 kept odd spellings as they were written | 3 | 10, such as dates and totals that stayed text |

After that, the command learnt to name the value that keeps such a column as text, and to take `2024/01/31` for a date. A spreadsheet's serial dates still become numbers in a new dataset.

## Figures

Five columns, through a lone server on loopback with no disk, on a machine whose load was 80 to 140. Each is a single run, in seconds, with the largest process's memory.

| Rows | Import of CSV, new | Export of CSV | Import of Parquet | Export of Parquet |
|---|---|---|---|---|
| 10 | 0.08, 22 MB | 0.03, 22 MB | 1.4, 86 MB | 0.6, 85 MB |
| 5 million, which are 260 MB of CSV | 13.4, 43 MB | 3.3, 34 MB | 9.0, 238 MB | 1.8, 167 MB |

The exports had 4.3 million rows, and so had the import of Parquet. The import of CSV used 8.4 s of a core, for three passes on one thread. A small Parquet file pays for three starts of Python.

## The wheel

The command goes into the wheel's scripts as the program itself. An entry point in Python would add the interpreter's start to every `fablock run`, and pass on its ignored signals.
So pip now needs the servers' packages, and one option builds the module alone. The wheel was built, installed and tested for Python 3.9, with no optimisation. The newest Python, that option and `auditwheel` were not tried.

## A mistake

The quick build has precompiled headers, which hid missing includes. So the first commit broke the release build for four minutes.

## Tests that changed

`tests/install/test_pip.py` now uses the wheel's own command, and not the build's. `tests/cli/test_sizes.py` has a step for both commands.
