# forgotten-hole-refuses-sound-file

State: open.

Found by the store's own crash search, under the address sanitizer. The release has it too, from seed 36 on; the suite runs 20. The sanitizer's build drew two numbers in the other order, and so met it at seed 16.

**How it showed.** After kills, failed syncs and power losses, a server said that a page was damaged, and served nobody until a restore. No byte had been damaged.

**Cause.** It takes four faults in a row, on one page.

1. A checkpoint punches a hole, and the sync after it fails, so the hole is in the cache alone.
2. The next start punches it again. `FileDisk::discard` sees a hole, and does nothing.
3. The power goes, and the old bytes are back. The checksums say "hole", so nobody reads them.
4. Part of the page is written, and that checkpoint is cut short. `Pages::redo` lays the log over what the file has, which it takes for zeros, and the checksum does not match.

The proof: with the fake disk changed to honour the second punch, 300 seeds pass. That change was thrown away, since the real `discard` does not repeat a punch either.

**Not fixed yet.** A redo cannot tell which pages were holes before the checkpoint. The checkpoint can: it could write such pages before the ledger names their checksums. That changes what a crash leaves for `rebuild`, which takes the file's
word, and needs its own search. We have not seen a real file system go on after losing a punch. The server refuses, and gives no wrong answer.

**Test.** `Checkpoint.ForgottenHoleRefusesSoundFile`, an expected failure. The search now draws in one order in every build. It passes only because its 20 seeds miss this: `FABLOCK_SEEDS=40` finds it.
