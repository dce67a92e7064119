# A job's defect stops all billing

An independent, model-run test ran a job that overflows the stack for 2% of 12,000 records. Nothing was billed until an upgrade, which then billed every record once. The bug is open; `known-bugs/job_defect_stops_all_billing.py` shows it.

The leader quarantines at most 1% of a batch of 10,000 records or more, because two child processes must each run every such record, and the plan lists it.

An attempt removed that limit. The script then passed, with 11,761 records billed. With a defect in half of 300,000 records, nothing was billed within 100 s, and the alarm stayed `job_error`, so nothing said that an upgrade was needed (one run each, on a shared machine). It was not kept.
A fix needs a way to reject records without an isolated run of each, and one for the failure of `restartWhen`, which concerns a key and no record.

Halving the batch until each part passes was weighed and not built: an `Error` need not recur, so only an isolated run shows that a record causes it, and a part with a defect in 2% of its records passes only below about 50 records. Rejecting a whole failed range instead would turn valid records into rejects that need corrections, while the stop loses nothing and ends with one upgrade.
