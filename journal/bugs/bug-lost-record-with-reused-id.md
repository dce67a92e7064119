# A lost record that reused a published id was confirmed

- **Found by** an independent, model-run test of the clients.
- **Symptom.** 100 new records reused published ids, and both of their disks were lost. `send` printed `"published": true`, and they were in no total and no reject.
- **Cause.** A publication query knows only ids. For known ids it does not even wait until the new records have a plan.
- **Fix for `send`.** Unless the leader said beforehand that all own ids are new, the query includes an unused id, which makes it wait for all earlier input.
  A loss ends the acknowledging connection, so after a change of connection the whole file is sent again. After three such resends the publication counts as unconfirmed.
- **Test.** `regressions/lost_record_with_reused_id_is_confirmed.py`, which got no rejects without the fix.
- **Cost.** Such a file waits about one more batch, stays unconfirmed while a worker that may hold input is unreachable, and can add duplicates or repeated conflicts after a failover.
- **Open for spools** (`known-bugs/spool_confirms_lost_record_with_reused_id.py`), if the program chooses its ids. A spool cannot ask beforehand, so it would resend everything retained at each start and failover.
  It needs an acknowledgement that names its block, which changes the site protocol and the spool's format. That was not tried.
