# `findMissingIds` omits a lost record whose id another record has

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** 100 records reused published ids and lost both of their disks. The call listed none, and they were in no total and no reject.

**Cause.** The query has only ids. [`send` and spools](bug-lost-record-with-reused-id.md) resend after a possible loss, but a client without a spool has nothing to resend.

**Why it is open.** Listing every id after a change of connection would make all callers resend after each failover, including those that never reuse an id. It was not built. `getConnectionChangeCount` lets a caller do that.

**Test.** `known-bugs/missing_ids_omit_lost_record_with_reused_id.py` is expected to fail, and passes with `--control`.
