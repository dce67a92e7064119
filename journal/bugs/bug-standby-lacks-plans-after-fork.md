# `resolve-fork` refuses although a standby has every batch

**Open, and no fix was built.** An independent, model-run test of the operator's tools found it. A standby is cut off from the coordinators, and then they and the primary lose their disks. That is beyond the fault model, and the refusal changes no total.

**Cause.** A standby fetches batches from its primary, but log entries only from the leader. No surviving log has the plans of its last batches.

**Options, from reading.** Making the standby wait does not help, because the workers saw those batches published. The primary must send the entries with each batch. The copies' pages have different boundaries and the primary does not parse entries, so that needs a transfer of whole bases between ledger nodes.

**Test.** `known-bugs/standby_lacks_plans_after_fork.py`.
