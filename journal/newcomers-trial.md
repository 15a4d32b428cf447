# A model's trial of fablock 0.6.0

A language model played a platform engineer new to fablock. It read only the README and the manual, and used a finished build on one heavily loaded machine, with three mirrors on loopback and other ports than the pages'.
It read the install steps and did not run them. pyarrow came from conda-forge, since the machine cannot reach PyPI. The spreadsheet CSVs were written by hand.

## Failures

1. **Doubled rows.** Interrupt an import, change the file, and import it under another name or folder. It exits with 0 and no warning, and adds the first rows again (119,567 and 95,735 in two tries). The manual says that a changed file "is refused". That holds only at the same path, which the page never mentions.
2. **Lost cursors.** `keep REGION .consumer/billing --age 1s` is accepted. The consumer then vanishes, and starts again at 0. The manual forbids this, but the command does not warn.
3. **False refusals.** A successful import of 2.6 million rows leaves `REFUSED 129736`. The manual suggests an alert on refused rows.
4. **A noisy stop.** The last line of growing.md makes the stopping servers pass leads in circles: 142 hand-overs and about 600 log lines. They do exit.
5. **A mistyped key file.** `key add secrte x` silently makes a new file.

## Unclear

- monitoring.md: on a busy host the lock hog's log also says "stood still", so "the first row that fits" blames the server.
- `describe` shows a finished import of two rows at offset 1000000001799607150.
- run.md says that a failed command leaves the domain dirty. With `-s` it stays clean.
- The help shows only commas in URLs, and mirrors need `+`.
- Words guessed: "shim fabric", "second mark", and "its office" as a holder.

| Bad input | What the message lacks |
|---|---|
| `--metrics 11449` | It blames "a word server's address", and does not name the option |
| `top HOST:PORT` | "No such file", with no hint of `tcp://` |
| A zip named `.xlsx` | It suggests unpacking and iconv, and does not say that it is a workbook |
| `--type Id=integer` | The valid types |
| `1.234,50` | It suggests `--type`, not `--decimal-comma` |
| A write with a read-only key | "or this user may read its file, but may not read and write it" obscures the cause |
| A removed plain secret | "different secrets". A removed named key is named |

## What worked

All four pages ran to the end. The pipeline delivered 4,000 rows through a failover.
`serve --metrics`, `top`, `describe`, `keep`, `consumers`, read-only and removed keys, and `run -s` worked, and most bad inputs named their cause.
A killed import resumed exactly. The large round trips gave back the same bytes.

| Input (one run each) | Import | Export |
|---|---|---|
| CSV, 2 rows | 0.15 s | 0.07 s |
| Parquet, 2 rows | 0.9 s | 0.3 s |
| CSV, 206 MB, 2.6 million rows | 17 s | 3.1 s |
| The same rows as Parquet, 53 MB | 23 s | 2.9 s |

## What was mended

| Finding | Outcome |
|---|---|
| Doubled rows | [Refused by the first row](bugs/changed-file-at-another-path-doubles-rows.md), at any path. A copy whose path and first row both differ still counts as another file |
| Lost cursors | [Refused in the library](bugs/keep-drops-a-consumers-cursors.md). `append` and `truncate` still take that column |
| False refusals | [The dataset grows ahead](bugs/import-leaves-refused-rows.md) |
| A mistyped key file | `key add` says that it has made the file |
| `--metrics 11449`, an address with no `tcp://`, `.xlsx`, an unknown type, `1.234,50`, a read-only key | Each error names its cause. `init HOST:PORT` still makes a file of that name, and the library gives no hint of `tcp://` |
| The unclear sentences and words | [The pages explain them](manual-by-task.md#what-a-newcomer-found) |
| A noisy stop | A stopping follower no longer reports that it is fit to lead |
| The refusal of a removed plain secret | **Not mended.** A server cannot tell it from any other wrong secret |

Tests that changed: `test_changed_file_at_another_path_doubles_no_row` was an expected failure, and now asserts the refusal. `test_bad_headers_and_arguments_are_named`, `test_a_new_column_is_text_unless_a_type_prints_it_as_it_is`, `test_keep_spares_a_consumers_cursors` and the first of `tests/cli/test_keys.py` have more assertions.
