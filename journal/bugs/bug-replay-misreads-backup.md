# The replay misread a valid backup

**Found by** independent, model-run tests of disputes, of upgrades and of slow uploads.

**How it showed.** `records get` and `records export` failed on the first backup after an upgrade from 0.3.0, and on a backup with a repeated fetch. A restore read both.

**Cause.** The replay keyed a backup's pages by partition and first chunk. An increment's parent, or an abandoned fetch of another checkpoint, therefore replaced or extended the right pages.

**Fix.** `BackupImages` keys them by batch too, and yields the chain that ends at the descriptor's batch. The restore needs no such code, because it writes all pages to the workers' logs.

**Tests.** `BackupImagesTest`.

**Cost.** None.
