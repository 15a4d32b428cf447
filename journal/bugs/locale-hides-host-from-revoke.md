# locale-hides-host-from-revoke

State: fixed.

Found by a model that read other projects' bug reports.

**How it showed.** Under a locale that groups digits, a long host name got commas in its label, and `revoke --of-host` found nobody.

**Cause.** `text()` used the global locale.

**Fix.** It uses the classic one, which also mends every path and message that it makes.

**Test.** `Hosts.LocaleHidesHostFromRevoke`.

**Cost.** None.
