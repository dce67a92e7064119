# A valid file was refused

Found by independent, model-run tests of the clients and of unusual input.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An unchanged file was refused once its extra column became a field. | The registered hash lacked the column's values. | The entry stores which rows had unknown columns, and under how many fields. Their later fields are not hashed. | `FileRegistrarTest` |
| An export of rejects was unreadable if a value repeated a field's name. | The search for the header counted each repetition. | It counts distinct fields. | `regressions/session_id_makes_reject_export_unreadable.py` |

- **Not chosen.** A field count in `FileVersion`: release 0.4 compares whole versions, and would refuse the file after a rollback.
- **Still open.** A file that release 0.4 registered has no such record. A small new file without a name can still match the saturated filter of a large one.
- **Cost.** A few bytes in the entry of a file with unknown columns.
