# overwritten-file-still-confirms

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A backup was copied over a lone server's file with `cp`, or the file was emptied. The server confirmed 182 more rows in 10 s, said nothing, and had none of them at its next start. A mirror went on counting as a copy.

**Cause.** After each flush the server asked only whether the path still led to its inode.

**Fix.** The server keeps a word in the file's first page. After each flush it sees that the word is as it left it, and raises it. If it is not, the disk counts as failed, as for a deleted file. An idle server looks twice a second.

**Not chosen.** The file's length and the label's id would catch this tester's scenes, but not a copy of the server's own file. Raising the word in the periodic look would make the event loop wait for a frozen disk.

**Test.** `test_overwritten_file_still_confirms`, for an emptied file, a backup and the server's own copy. Mirrors run the same code, and have no scene of their own.

**Cost.** Two reads and one write of a cached page for each flush, which were not timed.

**What it does not do.** The flush that makes the discovery has already been written into whatever is there now, so that copy may need making again.

**What the fix broke.** Its words lie in a range that a format took for the names of servers. So beside a reader's lock, `init --force` called a stopped server's file in use. The full suite showed that, in `test_a_format_beside_a_read_lock_spares_a_server`. The offset now stands with the others in `label.hpp`, and ends that range.
