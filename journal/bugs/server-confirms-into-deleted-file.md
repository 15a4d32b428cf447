# server-confirms-into-deleted-file

State: fixed.

**Who found it.** A model that tested the fixes of rows.

**How it showed.** A lone server's file was deleted, and appends that began afterwards were confirmed for up to half a second.

**Cause.** [appends-confirmed-into-deleted-file](appends-confirmed-into-deleted-file.md) mended only the back ends that open the file by path. A server looked for its file twice a second.

**Fix.** The store also looks after each flush of its log, before it reports the entries as durable. Mirrors have the same store.

**Test.** `test_server_confirms_into_deleted_file`, for a lone server, with and without `--memory`.

**Cost.** A `stat` and an `fstat` for each flush, on the server's loop. It was not measured.
