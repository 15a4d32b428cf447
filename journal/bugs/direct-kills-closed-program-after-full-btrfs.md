# direct-kills-closed-program-after-full-btrfs

State: open.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** On `direct`, btrfs filled under a holder. It was told, and closed its table, with the dead guard still in a variable. A lease after room was made, the next peer killed it. In the release it died of SIGBUS.

**Cause.** Its farewell went to the zeros that had replaced its mapping, and the guard keeps its presence alive.

**Not tried.** Withdrawing the presence when the mapping is lost should spare it.

**Test.** `test_direct_kills_closed_program_after_full_btrfs`, an expected failure.
