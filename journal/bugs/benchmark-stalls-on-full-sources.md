# benchmark-stalls-on-full-sources

State: fixed. Both causes were the benchmark's, and not the library's.

**Who found it.** A model that measured the servers' storage.

**How it showed.** With `--sources`, a run whose columns filled reported `source_closed` as a violation, or seemed to hang.

**Causes.** A row that finds its column full closes its source, as the manual says, so the rows behind it fail with `source_closed`. The benchmark sent only the first of them again. And it sized its columns without the 16 bytes of a source's stamp. A column that it thought large enough for the whole run then filled, and nothing was planned to truncate it.

**Fix.** The rows behind a full column are sent again too, and the size counts the stamp.

**Test.** `test_sources_go_on_when_their_columns_fill`.
