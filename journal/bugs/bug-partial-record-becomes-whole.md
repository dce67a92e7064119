# The rejected part of a record counts after a fork

An independent, model-run test of the operator's tools sent a record with rows for three keys. The job rejected the row of an inactive key, which was corrected after the key's activation.
A resolution plans the stored blocks together, so the activation preceded the record, and the key had 200 bytes for 100.

A resolution can quarantine a whole record, or make it miss windows, but cannot reject one partition's rows. That needs a new field in the resolution and the batch header, and so a new format.
Quarantining the whole record would lose its counted parts. The bug is open, and no fix was tried; `regressions/partial_record_becomes_whole.py` shows it.
