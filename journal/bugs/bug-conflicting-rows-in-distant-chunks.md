# Two rows with one id, and skipped rejects, were not handled as documented

Found by an independent, model-run test of the clients.

| Symptom | Cause | Fix | Test in `regressions/` |
|---|---|---|---|
| For a job with windows, `send` billed the later of two different rows with one id. Over HTTP, such a request got 200. | Only the rows of one chunk were compared. | If chunks share an id, `RepeatedIdCheck` compares their values, and nothing is sent or kept. | `sorted_file_bills_later_conflicting_row.py`, `large_request_keeps_conflicting_rows.py` |
| HTTP left out rejects under their own ids without a word. | The count was dropped. | The answer has `skipped_rejects`. | `http_omits_reject_rows_silently.py` |
| The tutorial said that `send` returns only after publication. | The sentence was wrong: acknowledged records are saved, and `send` says when they are not published. | The sentence is corrected. | None |

**Cost.** For a job with windows, one more pass over the ids of a file of several chunks. A request of several chunks that repeats an id is parsed twice.
