# A resend stays unverified although the archive has its original (open)

An independent, model-run test of the clients found it. `ResendVerifier` searches only the workers, so a resend whose original they have deleted becomes an `unverified_duplicate`. Nothing is lost or billed twice, but the operator must decide.

No fix has been tried. One needs three new steps: the ledger names the original's batch, a coordinator reads that block from the archive, since workers have no access to it, and a worker compares the two.
Test: `known-bugs/archived_original_leaves_resend_unverified.py`.
