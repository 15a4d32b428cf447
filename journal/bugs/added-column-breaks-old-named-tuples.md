# added-column-breaks-old-named-tuples

State: fixed.

**Who found it.** A model that followed up the other testers' leads.

**How it showed.** An old program's named tuples were refused once another program added a column with a field's name, and later stored in the new columns.

**Cause.** Any column's name made a tuple go by name, even that of a column which its program could not know.

**Fix.** The name of a column that the handle has not named counts only if the tuple is too long for the handle's own columns, or if every field names a column and one of
them is the handle's own.

**Test.** `test_added_column_breaks_old_named_tuples`.

**Cost.** None was measured.

**What else was tried.** Ignoring all such columns would break a documented use: `Row(user, country)` on a handle opened with `user` and `page` goes by name once
`country` exists. An old program that meant `country` for `page` makes exactly the same calls, so no rule can serve both. The same holds for a handle that was opened with
no schema, once every field names a column.
