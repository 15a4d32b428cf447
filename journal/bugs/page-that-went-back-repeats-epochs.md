# page-that-went-back-repeats-epochs

State: partly fixed.

Found by a model that ran the journal's own list of known losses.

**How it showed.** The page with a column's record was put back by five holds. The next append was confirmed in epoch 2 after 6, and wrote over five confirmed rows.

**Cause.** An older record is valid in itself, and nothing compared it with the rows behind its tail.

**Fix.** Each life follows the headers past the tail when it opens a column that has had rows. So even a bare `lock()` fails with `corrupt`. For this the stored header moved down to the catalogue's layer. Before its first row in a column, it does so again. One with the life's own epoch or a later one cannot come from a crash, so the append fails with `corrupt`. A restore then finds the rows, as it does for a damaged record. A word server has checksums of its pages, so its clients skip this.

**Wrong guesses.** The first design only refused. Each refusal spends an epoch, so a script that retried five times would have caught up with the rows and overwritten them. The owner therefore gives the record a foreign stamp, which every later grant, `check` and the restore already treat as damage. The look at the opening first only refused too. That spends no epoch, but the restore then believed the record, and took the five rows out. Epochs that merely rise along those headers prove nothing: a crash can land a later hold's second row without its first.

**Test.** `test_page_that_went_back_repeats_epochs`, with one lost hold and with five, and with retries, and `test_page_that_went_back_repeats_a_locks_epoch`.

**Cost.** By path, two reads for each life and column, one of them under the lock.

**What is left.** A life that already has the column open does not look again, and nor does a steward by path. Nor does a bare lock if the page is from before the column's first row, since that read would take a page of memory for every unused domain. For a domain with no rows no fix is possible, since the region is byte for byte that of a history with no later grant. `test_page_that_went_back_repeats_epochs_of_a_domain_with_no_rows` is the expected failure.
