# containers-restore-is-hidden-from-hosts-note

State: open. The host cannot detect it, and the one way to prevent it was rejected.

**Who found it.** A model that tested the operator's tools saw the epochs fall once. We then tried six scenes.

**How it shows.** A container has only the region's file mounted, and a state folder of its own. It restores the file, with the `--above` that it is asked for, and grants epochs. The host then puts a backup from before that in the file's place, and restores it. Its note looks complete, so it asks for nothing, and its epochs are in the same range or lower.

| The host restores | With the host's state folder in the container | With another |
|---|---|---|
| The same file | Higher epochs | Higher, since the file carries its floors |
| An earlier backup, or an old copy written over the file | Higher | **They repeat** |

**Why the host cannot tell.** The container could write only the file, its own memory and its own state folder. Once the file has been replaced, all that the host can read is as in a history with no container. There the restore must go on with no `--above`.

**What would prevent it.** A restore could refuse a file that is mounted by itself, unless it finds the note. But such a container could then never recover from a loss of power without its host, which the last release allows. That is far more common than this case, so it was not built. The manual now says to delete the host's note, as for a copy on another machine.

**Test.** `test_containers_restore_is_hidden_from_hosts_note` is an expected failure for a state folder of the container's own, and passes with the host's.
