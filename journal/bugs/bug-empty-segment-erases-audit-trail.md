# An ordinary restart erased every copy of the audit trail

An independent, model-run test of storage found it. After a dismissed reject had expired and the trail had grown again, a restart erased all four copies, with their open rejects.

The item that ends a carrying of rejects outlives its batch, and made a segment due that had no items. An empty record is in no file, but the segment listed its file id, 0.
The next start took that file for lost, and deleted the copy. All copies hold the same items, so all did.

A segment without items now lists no file, and a start ignores the file id 0 of stored segments.
A copy that fails a check is no longer deleted at once: `Quarantine` renames its files, and deletes them when a replacement has caught up or needs their space.

Four tests in `AuditSegmentsTest` show it. A cluster in which release 0.4.0 had stored the segment kept its trail after a start with the fix.

Cost: a damaged copy takes disk space until it is replaced. Release 0.4.0 ignores the renamed files, and does not delete them.
