# restore-misplaces-grown-domain

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Stripe 0 went back to before a domain on stripe 1 grew. After the restore that domain read another's bytes as its own, and no loss
was named.

**Cause.** Only the entry, on stripe 0, said where a domain is.

**Fix.** Format 3 keeps a copy of each extent in the domain's own lines. Extents only grow, so a larger copy is the newer, and is believed. The same
copy shows domains that stripe 0 has never heard of, which used to vanish in silence; those with contents are kept under a made-up name. See [the note
on restores that are cut short](../restore-again.md).

**Test.** `Salvage.RestoreMisplacesGrownDomain`.

**Cost.** Two words of the format, a step of the migration, and two more reads and writes in a growth.
