# Senders ask which of their ids are missing

An acknowledged record was lost for good if its two disks failed before a third copy existed, or if the workers returned to a snapshot. A restore from an archive would lose every unpublished record.
The senders have had all of these records, so they should keep them until they are published.

Two constraints decide the design. The sites' sockets are the largest cost of the main job, so nothing may be added per frame. A resend of a published record whose original is gone becomes an
`unverified_duplicate` reject, so a sender must resend little more than what is lost. The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Each acknowledgement also carries the receiver's published block index | It needs no packet, but ends with the connection. After each worker failure, 5,000 sites would have to resend or give up their last seconds. |
| Receipts of segment and block index, which any worker can confirm | The spool must store a receipt per frame, and every worker must know all segments. A lost segment is never confirmed, so a second rule must declare it lost. |
| Resend everything unconfirmed when the timeline or the loss number rises | A recent snapshot of the workers changes neither. |
| **A query with id ranges, answered from the sequence index** | Chosen. The ids are already in the spool, any worker can answer, and the cause of a loss does not matter. |

A spool's query is one range per stream. At five frames a second it sends 2 queries for 300 frames (`SpoolTest`), and a client without a spool sends none.
Queries travel in reports and polls, so they add no message between nodes, and a change of leader needs no code. The spool reads each entry a second time to list its ids.

An absent id is missing only once the planning delay shows that all input from before the query is planned. Without that rule, a query during a backlog would add resends to the overload.

## Cases that the first design missed

- A refused frame is missing too. It would have been resent after the application had exported and removed it, so each spool file lists its refused sites.
- A new cluster lacks every retained id. The spool therefore stores which cluster acknowledged them.
- An agent that exits after `flush` never sees an answer, and adds a file per start. The spool keeps at most 64 files, and the example agent calls `awaitPublication`.

## Limits

The index knows ids, not contents. If a record reused a published id and is lost before its comparison, its `sequence_conflict` reject is lost.
If every copy of a planned block is lost, its batch is never published, so the query waits and the sender keeps the records.
The Kafka source tracks at most 131,072 ranges per query, and rewinds all partitions of the consumer, because it does not keep its frames.
