# A second cursor makes a paged lookup fail

**Found by** an independent, model-run trial of the fix for cursors over `find_totals`.

**How it shows.** A `FETCH` fails with SQLSTATE 55000 on a healthy cluster if a later cursor's name occurs in the statement, or if the cursor has `WITH HOLD`. No wrong row is returned.

**Cause.** `visible-batch.sql` found the statement's cursor by a substring of its text.

**Fix.** It removes literals and comments, and takes the exact name from the `FETCH`. A `COMMIT` counts as a read of its transaction's latest `WITH HOLD` cursor. It needs feature level 5.

**Test.** `SqlViewsTest.comparesTheLeaseWithTheCreationOfACursor`, whose first `FETCH` beside a later cursor failed with 55000 without the fix.

**Open** (`known-bugs/combined_fetch_fails_paged_lookup.py`): a `FETCH` in a function or in a message of several statements, and a commit of `WITH HOLD` cursors that were declared over 5 s apart.
PostgreSQL does not tell a function which cursor it runs for. Accepting the time of any open cursor would let a plain query of the same message read a former primary. `REPEATABLE READ` avoids it.

**The fix missed some names.** An independent, model-run trial got 55000 for a name with a non-ASCII letter, with over 63 bytes, or with `--` in quotes.
Quoted names are now kept while comments are removed, and a name is folded and truncated as the server does it. The same test has such names, and failed with 55000 without this.
