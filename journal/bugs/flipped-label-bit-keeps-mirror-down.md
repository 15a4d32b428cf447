# flipped-label-bit-keeps-mirror-down

State: fixed.

Found by a model that tested the servers.

**How it showed.** With one bit flipped in the first 20 bytes of its file, a mirror called the file foreign or newer, and exited for good.

**Cause.** A label counted as damaged only if its magic and version were intact.

**Fix.** It also does if its checksum holds with the right magic and a known version. A foreign file and a newer label still fail that, and are left alone.

**Test.** `test_flipped_label_bit_keeps_mirror_down` in `tests/bugs/test_old_mirrors.py`.

**Cost.** None. A forced format of such a file now asks for `--above`, where it took it for other data.
