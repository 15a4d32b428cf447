# metrics-reads-kept-columns-one-by-one

State: fixed.

**Who found it.** A model that tested the latest fixes. It came with the fix of [kept-column-never-clears-the-alert-on-fill](kept-column-never-clears-the-alert-on-fill.md).

**How it showed.** With 1,000 columns that were kept near their size, and a round trip of 3 ms, `metrics --no-domains` took 10.4 s. It had taken 0.4 s, and Prometheus usually gives up after 10.

**Cause.** It asked of one column after another whether it makes its own room, and each answer takes three dependent reads.

**Fix.** Over a network it asks side by side, as a backup does, so the columns share their round trips.

**Test.** `test_metrics_reads_kept_columns_one_by_one` counts the sends for 200 columns: 674 before, and about 80 after.

**Cost.** It may read up to 512 columns past the first that can fill up.
