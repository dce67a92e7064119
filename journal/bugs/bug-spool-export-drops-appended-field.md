# A spool's export was billed without a field that the job lacked

**Found by** an independent, model-run test of the leads, at ffc0377a.

**How it showed.** A client declared a field before the job had it. Sending its spool's export, as the manual advises, billed 100 instead of 150 without a warning.

**Cause.** `tally send` ignores unknown fields unless the file has `tallystream_strict`, which only `cluster export-records` wrote.

**Fix.** `tally spool export` writes that field too, so the send is refused until the job has every field.

**Test.** `regressions/spool_export_drops_appended_field.py` failed without the fix.

**Cost.** One more field in each exported line.
