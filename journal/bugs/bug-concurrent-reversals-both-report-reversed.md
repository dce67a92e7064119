# Two concurrent reversals of one record both report it as reversed (open)

- **Found by** a model-run reading of the code, and then reproduced.
- **Symptom.** Both `records reverse` commands print "1 reversed, 0 reversed before". The record is credited once.
- **Cause.** The counts are the difference between the lookups before and after the request, whoever reversed the record in between.
- **Attempt.** Only on paper. Comparing the reversal's batch with that of the command's own request fails if one batch has both requests, and neither the leader's answer nor an archived reversal says which request took effect. An exact count needs a change of the protocol.
- **Test.** `known-bugs/concurrent_reversals_both_report_reversed.py`, expected to fail.
