# A polling SQL reader kept the schema's upgrade from finishing

An independent, model-run test of the connectors read `status` once a second during an upgrade. PostgreSQL aborted all 39 attempts with a deadlock, and
billing stood still.

The upgrade locked the tables first and the views last. A reader that came in between held a view and waited for a table, and its own deadlock check had
passed when the upgrade reached that view.

The upgrade now locks the views and then the tables before it does any work. A transaction that takes them in another order during that step can still
deadlock with it, and one of the two is then repeated.

`StoredLedgerTest.upgradesWhileAReaderArrives` shows it.
