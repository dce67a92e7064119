# The repair of a PostgreSQL ledger waits for a SQL reader

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** After damage to the totals, billing stopped until an idle transaction that had read `totals` ended. The manual of 0.4.0 said that readers never block the ledger.

**Cause.** The repair empties the tables with `TRUNCATE`, which needs an exclusive lock.

**Why it is open.** `DELETE` would have to read the damaged pages, and ending a reader's session needs a right that the ledger's role may lack. Neither was tried.

**Test.** `known-bugs/postgresql_repair_waits_for_sql_reader.py` is expected to fail, and passes with `--control`.
