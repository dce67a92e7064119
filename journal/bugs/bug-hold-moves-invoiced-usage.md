# A resolution charged invoiced usage again, and dropped open conflicts

An independent, model-run test of the fixes for forks found both. The [hold](bug-049-billing-before-repeated-commands.md) had caused them.

The hold put every record behind a repeated period close, so usage that an invoice already had became an adjustment. The hold now exempts the blocks whose ids the
audit trail lists before the first abandoned upgrade or load, and `resolve-fork` waits until they are planned.

That is exact only if the workers have those blocks, none is superseded, and no usage lies between two abandoned commands. The command asks the leader for the ids
that preceded the last close, and otherwise says to close after the send. The abandoned adjustments then join the period's own totals; [bug 49](bug-049-billing-before-repeated-commands.md) says what is left of that case.

A block with a rejected conflict is superseded, so that the conflict cannot take its original's id, and its reject was gone. Such records now also go to
`conflicts.csv`, which `send` sends after `records.csv` once the leader has all of their ids. A conflict whose unpublished original was corrected was left out at first.
It is sent now that a source error takes the original's id (`BlockExporterTest.exportsConflictWhoseOriginalWasCorrected`).

`ForkIT.keepsUsageOnItsSideOfAnAbandonedClose` and `postponesCloseAndConflictsWhileOriginalsMustBeResent` cover the two fixes.
