# Sending `records.csv` billed usage twice, or was refused

Independent, model-run tests of the operator's tools and with recorded histories found this. The file held a rejected record beside its correction, and both were
billed once the abandoned upgrade was repeated. It held resends of published records, which a new cluster billed again. One reused id made `send` refuse all of it.

The export wrote blocks, not outcomes. `BlockExporter` now writes one row per unpublished id: the one that a plan accepted, or else one that no abandoned batch
rejected as a conflict. Unequal copies, and records whose correction is known, go to `excluded-records.csv`. Corrected ids leave `abandoned-ids.csv`.

The export reads the block logs two or three times instead of once, and keeps a hash in memory for each id that occurs more than once.
A sender that resent a corrected record unasked was still billed for both; [its plan now quarantines it](bug-049-billing-before-repeated-commands.md#corrected-ids).

`BlockExporterTest` covers each case.
