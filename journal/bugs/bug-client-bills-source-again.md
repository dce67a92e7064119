# The Java client billed records twice, or gave them to another cluster

Independent, model-run tests of the clients found four ways.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A program repeats `sendRecords(siteId, batch)` after a timeout. | Each call assigned new ids. | The deprecated method is removed. | The API comparison lists it. |
| The spool's directory is deleted. | An empty directory passed for a new spool, without a cursor. | A file beside the directory says that it had a cursor. | `TallyClientTest.refusesToContinueFromADeletedSpoolUntilItsCursorIsSet` |
| Both state files are lost. | Files are deleted out of order, so the cursor of a remaining one can be stale. | The cursor counts as lost, also after a restart, until an empty send sets it. | `SpoolAccidentTest.reportsLostStateAndTrustsNoCursorOfRetainedEntries` |
| Another cluster starts at the same addresses. | The client adopted any id from a configured address. | The Java and Python clients keep the first id, and a spool stores it. | `SpoolTest.resendsNothingToAnotherCluster` |

Creating a spool only on an explicit request would cover every loss, but would make the first start of every program fail. A second marker in the user's state directory now covers the loss of the parent directory or its volume, which billed 210 records for 110.
The loss of both, as with a machine or a container, is open (`known-bugs/spool_is_lost_with_its_machine.py`): nothing local then differs from a first start, and the cluster knows no identity of a source.

Cost: programs that use the removed method must change. A move to a cluster with another id needs `withClusterId` or `tally spool forget-cluster`. After the loss of both state files an agent stops, even if its newest cursor survived.
The spool's state has two more trailing fields, which 0.4.0 ignores.

An independent, model-run test of this fix added one address to the receivers, and the spool forgot its cluster. It now does so only if all receivers are replaced (`regressions/spool_forgets_cluster_with_new_receiver.py`).
The same test showed that a client of 0.4.0 drops the mark of a lost cursor if it opens the spool before the cursor is set. That stays: the mark would need a format that 0.4.0 refuses.

## Why the loss of a whole machine stays open

After that loss, the program passes the same site, path and empty cursor as on a first start, and the cluster may have records of that site in both cases. These options were compared, and none was built.

| Option | Fault |
|---|---|
| Refuse a new spool with a cursor if its site has records | A second agent of a site, or its first after `tally send`, is plain use. A first start without a leader could send nothing. |
| Derive the ids from the site and the spool's path | Two machines with equal paths share ids, and their equal records are dropped. |
| Derive the ids from the first record | A source that has deleted its first records is still billed again, and two sources with an equal first record share ids. |
| The program names its source, and the cluster registers the name | It would work, but only for changed programs, and sites' credentials would need the source registry. |
