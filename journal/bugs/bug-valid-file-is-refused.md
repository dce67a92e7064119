# A valid file was refused

Found by independent, model-run tests of the clients and of unusual input.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An unchanged file was refused once its extra column became a field. | The registered hash lacked the column's values. | The entry stores which rows had unknown columns, and under how many fields. Their later fields are not hashed. | `FileRegistrarTest` |
| An export of rejects was unreadable if a value repeated a field's name. | The search for the header counted each repetition. | It counts distinct fields. | `regressions/session_id_makes_reject_export_unreadable.py` |

- **Not chosen.** A field count in `FileVersion`: release 0.4 compares whole versions, and would refuse the file after a rollback.
- **Still open.** A file that release 0.4 registered has no such record.
- **Cost.** A few bytes in the entry of a file with unknown columns.

## A small new file was refused as an excerpt

A filter had one registry value, which 2 million rows saturate: 7 of 8 new files were refused. `FilterShards` now spreads a large file's rows over up to 14 further values, from feature level 5.
They use only what the other filters leave of their 8 MiB, so the coordinators need no more heap. Test: `FileSummariesTest.tellsNewRowsFromThoseOfAFileThatSaturatesOneFilter`.

It stays open once the registered rows far exceed that space (`FileSummariesTest.acceptsANewRowOnceALargeFileHasLostItsShards`). A set that never misses a member needs about 1.44 bits per row for each halving of its false matches,
so a bounded registry must either refuse some new files or bill some excerpts. It refuses. Cost: a file of over 131,072 rows takes one more pass, and up to four more updates of the registry.
