# The wrong record was credited

**Found by** independent, model-run tests of disputes and of clients' histories.

| How it showed | Cause | Fix |
|---|---|---|
| With a computed key named `site_id`, `records reverse` credited another site's record. | The key replaced the id's column. | The replay keeps the id in a column of its own, and a lookup refuses rows in which the two differ. |
| `records reverse --file` refused the sent file, and accepted one with the rounded values. | It compared the file with the sum that had replaced the input's column. | The replay keeps a copy of each replaced input, which the command compares. |
| `jq` rounded a printed id, which then named another record. | Only exports of rejects quoted large integers. | Every JSON row with a record id quotes its large parts. |

**Jobs with such a key** were at first refused by `records get` and `reverse`. Their lookups and reversal commands now have a column for each of the two values, which the command sends only from feature level 5.
`regressions/key_named_site_id_blocks_reversal.py` shows it. The refusal stays for a job whose first version kept the id in that key.

**Parquet files of release 0.4.0** lack the id, and were refused too. A lookup now replays the batches through the last such file; the same script failed with such a file without that.
It costs a read of each footer, for such jobs only, and a replay from the archive's start. Once retention has deleted those batches, nothing stores the ids, and the lookup reports the batches as missing.

**Tests.** `StoredColumnsTest`, `RowWriterTest` and `regressions/reversal_compares_file_with_terms.py`.

**Cost.** A job with a `map` gets further columns in its Parquet files, from feature level 5. Earlier files have no copies: a file is compared with their terms, and their ids are refused only if the job does not call `withRecordId`.
