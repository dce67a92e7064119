# Without a leader, `tally send` took a restored cluster for an unrestored one

**Found by** an independent, model-run trial of the fixes to corrections.

**How it showed.** After a restore, an earlier export of conflicts was sent while no leader answered. The sender's `cluster.conf` lacked `restored`. The command exited with 0, and 1,200 bytes were billed for 1,100.

**Cause.** `BilledOriginalCheck` took a missing answer to `GET /v1/history` for history number 0. It also kept that result for the rest of the file, so an election during parsing sufficed.

**Fix.** It waits for the answer up to `--timeout`, and otherwise fails. Only a leader's answer is kept.

**Test.** `regressions/leaderless_send_bills_correction_beside_resend.py`.

**Cost.** Every file with an id in a correction stream needs a leader that knows the ledger's state.
