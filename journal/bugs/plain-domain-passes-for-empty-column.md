# plain-domain-passes-for-empty-column

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** On a domain of plain bytes `fablock cat` printed nothing and `fablock truncate` erased nothing, and both exited 0.

**Cause.** Only a new row checked what the domain held.

**Fix.** Reads, bounds and truncations check too, when they find a column that has never had a row.

**Test.** `FalseSuccess.PlainDomainPassesForEmptyColumn`.

**Cost.** One more read for a column that has never had a row. A program that read every domain as a column must expect `invalid_argument`.
