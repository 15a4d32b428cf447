# added-column-changes-a-named-tuples-meaning

State: fixed for a handle that has a schema, or that has sent such a tuple before. For any other, no fix is possible.

**Who found it.** It was among the known issues, with no record of its finder.

**How it showed.** `Row(user, country)` went by position into `user` and `page`. Once another program had added `country`, the same row silently went by name.

**Cause.** Two documented rules met: fields need not be columns, and a tuple whose fields all name columns goes by name.

**Fix.** If the handle was opened with a schema that lacks the column, the row is refused. The error names both readings, and the ways to say which is meant. A tuple
is also remembered as checked only once the look at the schema has succeeded, since one that timed out let the next try go by position.

A handle with no schema refuses the row too, if it met those fields while one of them was no column. Its program is known to have sent them by position.

**Test.** `test_added_column_changes_a_named_tuples_meaning`, and the one that ends in `_on_one_handle`. The one that ends in `_with_no_schema` is an expected failure.

**Cost.** A program that meant the added column must name it in its schema, or give a dict.

**What else was tried.** The first test asked for the row to go by position. A test of the last release makes the same calls on the same region, and asks for it to
go by name. So either choice stores some program's values in the wrong column, and only a refusal is never wrong. With no schema, the old program is also the same as
any ordinary one that names some of the columns, which must not be refused.

**Why no fix is possible for the rest.** Take a dataset of `user` and `page`, to which `country` has been added. A program opens it with no schema, and appends `Row(user=7, country="x")`. It may have been written before the addition and mean `page`, or after it and mean `country`.
The region's bytes, the calls and their arguments are the same in both runs, since a row does not record the names of its tuple's fields. So the library does the same in both. To store the value is wrong for one program, and to refuse it stops the second, which follows the released manual.
