# Billing resumed before the operator could finish a resolution

The manual admitted one case, and an independent, model-run test of the operator's tools found the other. After `resolve-fork`, the workers' blocks were billed
before an abandoned period close or table load could be repeated, so a closed total changed. Live input closed the windows of the export, which became `late`.

A resolution may now carry a hold, under which the leader plans commands but no input. `resolve-fork` asks for one if the job has windows, or if the workers'
`history` files or the audit trail show an abandoned upgrade or load, or are too old to tell. Sending the export ends it, so the documented steps are unchanged.
A hold after every resolution was rejected, because it would stop clusters that have nothing to repeat.

With the hold, a block that holds a corrected reject would be billed under the repeated upgrade, beside the correction. The resolution therefore marks such blocks
as released; the synced export has their other records.

At first, all records followed the repeated commands, which [was a bug of its own](bug-hold-moves-invoiced-usage.md).

`ForkIT.holdsBillingUntilTheExportIsSentAndStopsTheChangeFeed` fails without the fix. `ForkResolutionTest.acceptsButPlansNoInputUntilTheHoldEnds` adds a restart.
