# page-that-went-back-repeats-epochs

State: partly fixed.

Found by a model that ran the journal's own list of known losses.

**How it showed.** The page with a column's record was put back by five holds. The next append was confirmed in epoch 2 after 6, and wrote over five confirmed rows.

**Cause.** An older record is valid in itself, and nothing compared it with the rows behind its tail.

**Fix.** Each life follows the headers past the tail when it opens a column that has had rows. So even a bare `lock()` fails with `corrupt`. For this the stored header moved down to the catalogue's layer. Before its first row in a column, it does so again. One with the life's own epoch or a later one cannot come from a crash, so the append fails with `corrupt`. A restore then finds the rows, as it does for a damaged record. A word server has checksums of its pages, so its clients skip this.

**Wrong guesses.** The first design only refused. Each refusal spends an epoch, so a script that retried five times would have caught up with the rows and overwritten them. The owner therefore gives the record a foreign stamp, which every later grant, `check` and the restore already treat as damage. The look at the opening first only refused too. That spends no epoch, but the restore then believed the record, and took the five rows out. Epochs that merely rise along those headers prove nothing: a crash can land a later hold's second row without its first.

**Test.** `test_page_that_went_back_repeats_epochs`, with one lost hold and with five, and with retries, and `test_page_that_went_back_repeats_a_locks_epoch`.

**Cost.** By path, two reads for each life and column, one of them under the lock.

**Peers that have the domain open.** On a disk, every grant of a column that has had rows now reads past its tail, and so does the first row of each hold in any other. A life also refuses an epoch that is not above its own last one there, which covers a domain with no rows. `test_page_that_went_back_passes_a_peer_that_has_the_column_open` and `test_page_that_went_back_repeats_a_peers_own_epoch` are the tests. It costs one read for each such grant. Looking only at a hold's first row would not do, since a bare lock spends the epoch that shows a loss of one hold.

**Stewards.** A steward looked only once it had taken the column. That spends three epochs, so a loss of up to three holds passed for an abandoned draft, and it took a row of the very next epoch for an earlier term's and wrote over it. On a disk it now looks before it claims the column, and declines one with rows of an epoch that the record has not reached. The sender then takes the lock in the lost epoch, and condemns the record. `StewardOnADisk.PageThatWentBackRepeatsEpochs` is the test. It costs one read for each take on a disk. Asking the slots, as `check` does, would miss a record that an office has let go.

**After a restart.** A model found this while it fixed the stewards' part. The first grant after a restart skips to the clock's floor. So the rows of a single lost hold passed for an abandoned draft, and the next append erased them and succeeded. A life that opens a column whose next grant will skip now asks the slots, as `check` does, whether anybody holds the epoch of those rows. `test_page_that_went_back_passes_after_a_restart` is the test. It costs a read of every slot, but only if such rows are there.

**What cannot be told from an ordinary history.**

| The page | The ordinary history with the same file |
|---|---|
| Is of a domain with no rows, and no life that had a later grant comes back | The same peers joined and left, and took no such grant. A grant writes only that domain's lines and its peer's counts. The marks count writes, but so many heartbeats give the same count |
| Shows a holder, and only that hold's rows lie past the tail | That holder was killed, or left, between storing its row and its commit. The next owner is told that the domain is dirty |

Only a second copy of each record, on another page and written before each grant and receipt, would make those differ. The table has no room for one, and both pages can go back. `test_page_that_went_back_repeats_epochs_of_a_domain_with_no_rows` is the expected failure.

**Before the first row, and after an office.** Two cases were left that could be told, and both are now fixed.

- A lock did not look past the tail of a domain with no rows, since that read would take a page of memory for every unused domain. On a disk, a life that opens one now asks the file system whether its first line was ever written, and looks if it was. That costs one `lseek`. `test_page_from_before_the_first_row_passes_a_lock` is the test.
- The slots of a record that an office has let go are not trusted, so after a restart the loss of the next hold was missed. A grant now says which epoch it has skipped from. Rows of that epoch cannot exist yet, so the rule is the same as with no restart, and the look at the slots that is described above has been deleted. `test_page_that_went_back_passes_after_a_restart` covers the new rule, though not after an office.
