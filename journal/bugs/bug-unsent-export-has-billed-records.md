# `spool export --unsent` exported billed records too

**Found by** an independent, model-run test of the clients and connectors, at 98b8f0a2.

**How it showed.** The export of 10 unacknowledged records also had 100 published ones. Sent to another cluster, it billed them again.

**Cause.** The export read each file with an unacknowledged entry from its start. That was harmless only within one cluster.

**Fix.** It starts at the file's first unacknowledged entry, as a restarted client does.

**Test.** `regressions/unsent_export_has_billed_records.py` billed 210 records for 110 without the fix. There is no cost.

**Limit.** A record whose acknowledgement the spool had not stored when its client stopped counts as unacknowledged. Only the first cluster can recognize it, and the command says so.

## The export omitted unconfirmed records, and still had acknowledged ones

An independent, model-run trial of the fix found both.

- **Symptoms.** After a restore, the spool had the only copy of acknowledged records. The export omitted them without a note, and 74 of 100 were billed.
  Records that were acknowledged behind the frame of a limited site were exported as unacknowledged, and two clusters billed 200 for 100.
- **Cause.** The export started at each file's first incomplete entry. The state has no later acknowledgement, and a stopped spool cannot know what its cluster has lost.
- **Fix.** `--unsent` writes every record that the spool keeps. `--output` has only each file's first incomplete frame and the frames that continue its sequence. All others go to a second file, which the command names, for the same cluster only.
- **Tests.** `regressions/unsent_export_omits_unconfirmed_records.py` and `regressions/unsent_export_has_records_behind_limited_site.py`.
- **Cost.** A second file to send. For a spool with several streams, it also has records that were never sent.
- **Limit.** Answers may come in any order, so a continuing frame can still have an acknowledgement that the spool has not stored. Storing each one would change the spool's format.
