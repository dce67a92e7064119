# A key field named `format` emptied the export

**Found by** independent, model-run tests of jobs and of the ledger.

**How it showed.** `ledger export` exited with 0 and no rows. With a key named `batch` or `partition`, those parameters silently became filters.

**Cause.** Key fields claimed parameter names first, so the command's `format=binary` was a filter.

**Fix.** Parameters may have the prefix `key.` or `read.`, which the commands use, and an unprefixed value that could be either gets 400. Reserving the three names was rejected, since a running job cannot rename its key.

**Test.** `QueryParametersTest`.
