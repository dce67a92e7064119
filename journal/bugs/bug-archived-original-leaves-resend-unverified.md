# A resend stays unverified although the archive has its original (open)

An independent, model-run test of the clients found it. `ResendVerifier` searches only the workers, so a resend whose original they have deleted becomes an `unverified_duplicate`. Nothing is lost or billed twice, but the operator must decide.

No fix has been tried. One needs three new steps: the ledger names the original's batch, a coordinator reads that block from the archive, since workers have no access to it, and a worker compares the two.

A design without the ledger was examined against the code, and not built:

| Step | Obstacle |
|---|---|
| Find the original | The archive has no index of ids. A manifest lists its batch's accepted runs, so each page of resends would read one manifest for each batch, back to the original's. |
| Keep the resend pending meanwhile | Its block is not released, and allocations take no new blocks while about a million ranges are pending. A rewind of a source beside a slow store would stop billing. A timeout would bring the reject back. |
| Compare | `ComparisonCommand` carries only the resends' bodies, and only workers decode blocks. A wrong match would drop a record as a duplicate, whereas the reject loses nothing. |

The comparison should therefore follow the reject, and dismiss or reclassify it. That needs a new logged command and a change of the audit totals.

Test: `known-bugs/archived_original_leaves_resend_unverified.py`.
