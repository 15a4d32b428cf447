# kept-column-never-clears-the-alert-on-fill

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** A column that was kept at its own size held `fablock_fullest_column_ratio` at 0.96, and refused nothing. The manual's alert never cleared, and hid every other column.

**Cause.** The metric was the highest fill of any column.

**Fix.** It leaves out a column with a limit of bytes, unless a live peer has a held snapshot of it that it has not released. `fablock_domain_fill_ratio` and `status` still show every fill.

**Test.** `test_kept_column_never_clears_the_alert_on_fill` and `test_kept_dataset_can_fill_up_while_it_is_held`.

**Cost.** `metrics` makes a few more reads for each column that is over half full, from the fullest down to the first that can fill up.
