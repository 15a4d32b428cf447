# direct-kills-closed-program-after-full-btrfs

State: fixed.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** On `direct`, btrfs filled under a holder. It was told, and closed its table, with the dead guard still in a variable. A lease after room was made, the next peer killed it. In the release it died of SIGBUS.

**Cause.** Its farewell went to the zeros that had replaced its mapping, and the guard keeps its presence alive.

**Fix.** Once the mapping is lost no store begins, and when those under way have ended the presence is withdrawn. The pool's own thread does that, since it lasts as long as any guard. A table that is still open needs it too,
or it would be killed before it could [join again](full-btrfs-ends-table.md).

**Test.** `test_direct_kills_closed_program_after_full_btrfs`.

**Cost.** One more load for each store.
