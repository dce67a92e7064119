# Billed records could never be listed or credited

**Found by** four independent, model-run tests of the archive and of disputes.

**How it showed.** After a late start, a gap or a move of the archive, `records get` and `records reverse` lacked batches that the archive had, even after the documented first export. `records export --follow` kept reading a store that the cluster had left.

**Cause.** The replay starts from the first backup after a gap, and the leader kept only the latest two. Only an export that wrote a row stored a checkpoint, which is also what holds retention back. The export read the archive's URL once.

**Fix.** The leader keeps the first backup after each gap that no export has passed. `ReplayOrigins` finds the gaps by bisection of the manifests, so no format changes. The first export starts by storing the checkpoint of no batch, and each export ends with one at its last file.
With `--follow`, the export asks the leader for the URL every second, finishes the old store, and waits for the new store's first backup.

**Tests.** `ReplayOriginTest` and `regressions/follow_export_misses_moved_archive.py`.

**Cost.** Without exports, one more backup stays for each gap. Backups that are already deleted do not return. An export with `--archive` cannot learn of a move.
