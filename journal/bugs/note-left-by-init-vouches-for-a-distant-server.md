# note-left-by-init-vouches-for-a-distant-server

State: fixed.

Found by a model that reviewed the known issues, as a lead.

**How it showed.** A file was made on one machine and served on another, where it was restored. A backup was then taken through the URL, and restored on the first machine. The note that `init` had left there said that no restore had been made, so epochs were granted again.

**Cause.** Only a backup of mirrors was marked as beyond a note's word. See [note-left-by-init-vouches-for-mirrors](note-left-by-init-vouches-for-mirrors.md).

**Fix.** Every backup that is taken through a URL is marked. For one of lone servers, the only note that counts is the one beside it, and only where a server has left its mark. So it needs `--above`, unless it is restored in the server's place.
The plan was to exempt a backup that is restored through its URL, but a server does not start on a backup that has not been restored.

**Tests.** `test_note_left_by_init_vouches_for_a_distant_server` and `test_a_lone_servers_note_vouches_for_its_backup_in_its_place`.

**Cost.** Such a backup now needs `--above` elsewhere on the server's own machine too. One that an earlier release took has no mark, and is treated as before.
