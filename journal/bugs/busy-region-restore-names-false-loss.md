# busy-region-restore-names-false-loss

State: fixed.

**Who found it.** A model that tested the fixes of the operator's tools. It came with the naming of [rows that may be halved](restore-halves-row-past-truncated-column.md).

**How it showed.** A healthy served region had a row for two columns, one of which had been truncated. While peers wrote to other columns, 14 of 30 restores were refused for a loss in the quiet one.

**Cause.** A rehearsal in service sees passing losses in busy columns, and those are weeded out because they differ from one rehearsal to the next. But any of them put rows with a dropped part in doubt, and that sentence was the same each time.

**Fix.** In service, a rehearsal raises that doubt only once a loss is known to last. If the rehearsals agree on one, they are made again with the doubt, so a refusal still lists all that the restore would name.

**Test.** `UnwrittenPages.BusyRegionRestoreNamesFalseLoss`.

**Cost.** A restore in service that is refused rehearses twice as often.
