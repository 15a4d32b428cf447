# copy-with-many-starts-is-believed

State: fixed.

The manual listed it as a caveat.

**How it showed.** A copy of a server's file was started more than 200 times elsewhere, and put back over the original. It was served, though it lacked the original's later rows.

**Cause.** A file remembers 200 starts. When the mark's last write lay before all of them, the file got the benefit of the doubt, because the true file looks the same after 200 starts with no write.

**Fix.** After 100 such starts the server makes its marks name the present one. So the true file never forgets the start that its first mark names, and one that has is refused. The other marks may miss any number of starts, and still give the benefit of the doubt.
So does a first mark that format 3 left, once.

**Test.** `test_copy_with_many_starts_is_believed` and `ALedger.RemembersTheLatestStints`.
