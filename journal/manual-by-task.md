# The manual starts from the reader's task

## The problem

A model that tried 0.5.0 as a platform engineer read 19,000 words on 18 pages before its first mirrored pipeline. It could not tell which of the README's 100 known issues touch a mirrored cluster, and it found two false sentences and three misleading messages.

## What was done

| Part | Before | After |
|---|---|---|
| From nothing to a failover | 18 pages | `docs/pipeline.md`, of about 1,000 words |
| The README before its known issues | 1,231 words | About 810. The table of all pages went to `docs/README.md`, and the eight limits that no design could avoid went below the known issues. Nothing was cut |
| The 103 known issues | By harm | By place, and then by harm: 26 through servers, 22 by path, 6 on `direct`, 10 for `run` and 39 everywhere |
| The changelog of 0.6.0 | About 2,950 words, with the upgrade steps among them | About 1,570, with the steps first, and one table of all that became weaker |
| Finding a slow stripe, and rotating a key | Tables with no running example | Each page starts three servers, and CI runs it |

## Choices

**A row that could apply in several places is under "Everywhere".** A reader who skips a group then misses nothing, at the price of a long last group. Listing such a row twice would have let the copies drift. The rows were placed by their text and their tests' set-up, and none was tried on another back end. A row under "By path" that concerns a state folder or a disk can have a cousin on a server.

**The pipeline's page uses columns, and not datasets.** Reading a dataset's rows needs pyarrow, which the package does not bring. The larger example keeps the datasets and the exactly-once roll-up, and its notes moved to `examples/pipeline/README.md`.

**Its programs have no recovery code, and run under `until` loops.** A long lease would also have carried them through a crowded machine's stalls, but readers copy a page's settings. The loops end on a count of rows, and not after a time.

**The pages use fixed ports below the kernel's range, different on each page.** A mirror's address must be known before it starts, and a helper that finds free ports would be the first thing that a newcomer had to read.

**The slow stripe's page asserts nothing in CI,** since what `top` shows is a matter of timing. Its sample output is from real runs.

**The page on offers moved to [the journal](format-of-offers.md).** Only the tokens of older formats need it.

**The rules for moving a lead or a mirror went to a page of their own,** `docs/leads-and-moves.md`. They were a fifth of the page on mirrors, and an operator needs none of them to run a cluster.

## What a newcomer found

Another model followed the pages on the pipeline, monitoring, keys and growing. All ran to their ends as written. It then tried mistakes of its own. The table has the first answers, and [the trial's entry](newcomers-trial.md) what was mended in the program afterwards.

| Finding | Outcome |
|---|---|
| A changed file at another path is imported again after an interruption | [A known issue](bugs/changed-file-at-another-path-doubles-rows.md) |
| `keep` drops a consumer's cursors | [Refused by the command](bugs/keep-drops-a-consumers-cursors.md) |
| The refusal of a read-only key was garbled, and the help showed no URL for mirrors | Both are reworded |
| "Take the first row that fits" blamed a busy server for a client's holds. `its office`, `shim fabric`, `second mark`, a finished import's offset and its refused rows, `run -s`, and that `key add` makes a missing file were not explained | The pages say so now |
| A bad `--metrics` address does not name the option. An address with no `tcp://` is taken for a missing file. `import` gives poor hints for `.xlsx`, an unknown type and a decimal comma. A removed plain secret gets a vague refusal | See [the trial's own entry](newcomers-trial.md), which also has the later fixes of the first two |

## What went wrong

- The first consumer opened its columns before their writers had made them, and printed a `NotFound` before its loop started it again. It now creates them.
- The first drill paused the second server, which in one run of two led no stripe yet, so that no stripe was slow. It now pauses the first, which starts with the leads.
- `top --count 1 --interval 3` covers only 0.1 s, and so showed no wait for a lock beside a hog. The page takes the second report.
- The first new message for a full host on `direct` dropped words that `test_quotas.py` looks for. The message was changed, and not the test.

## Checks

Each of the three pages passed 16 of 16 runs, eight at a time on three cores of a machine with a load of over 50. The pipeline's took up to 44 s of its 120.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `test_the_readme_links_every_page` | It is now `test_the_readme_links_the_index_which_links_every_page` | The list of pages moved to the index. Every page must still be linked |
| `test_the_readme_is_short_before_its_known_issues`, `test_refusals.py`, `test_changed_file_at_another_path_doubles_no_row` | New | |
| `tests/times.json` | `install.test_manual` has 85 s, not 54 | It runs three more clusters |
