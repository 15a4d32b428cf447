# forgotten-hole-refuses-sound-file

State: fixed.

Found by the store's own crash search, under the address sanitizer. The release has it too, from seed 36 on; the suite runs 20. The sanitizer's build drew two numbers in the other order, and so met it at seed 16.

**How it showed.** After kills, failed syncs and power losses, a server said that a page was damaged, and served nobody until a restore. No byte had been damaged.

**Cause.** It takes four faults in a row, on one page.

1. A checkpoint punches a hole, and the sync after it fails, so the hole is in the cache alone.
2. The next start punches it again. `FileDisk::discard` sees a hole, and does nothing.
3. The power goes, and the old bytes are back. The checksums say "hole", so nobody reads them.
4. Part of the page is written, and that checkpoint is cut short. `Pages::redo` lays the log over what the file has, which it takes for zeros, and the checksum does not match.

The proof: with the fake disk changed to honour the second punch, 300 seeds pass. That change was thrown away, since the real `discard` does not repeat a punch either.

**Fix.** A redo cannot tell which pages were holes before the checkpoint, but it can try. A page that fails its checksum is made once more from zeros, and is damaged only if that fails too. It then gets the file's bytes back, for a restore.
Writing such pages before the ledger names them would have done as well, and would have changed what every crash leaves on the disk.

**Test.** `Checkpoint.ForgottenHoleRefusesSoundFile`. The store's crash search, which failed at `FABLOCK_SEEDS=40`, passes at 300.

**Cost.** A start that finds such a page goes through that part of the log twice.
