# restore-blanks-grown-domain

State: fixed.

Found by a model that reviewed the design.

**How it showed.** A domain's own stripe went back to before it grew. That copy had all its bytes, but the domain read as zeros, and no loss was
named.

**Cause.** The restore believed the entry, which pointed at an extent that this disk had never filled.

**Fix.** Format 3 keeps a copy of each extent in the domain's own lines. My first plan was always to believe the copy. That is wrong after a power
loss that leaves only the page of the lines old: the old extent has been erased, and the contents are in the new one. So the contents decide: the
extent with more rows, or for plain bytes the old one unless it is erased or reused. Either way the domain is named.

**Test.** `Salvage.RestoreBlanksGrownDomain`, with the whole stripe old and with only its lines.

**Cost.** As for [the opposite case](restore-misplaces-grown-domain.md).
