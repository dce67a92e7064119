# A spool with the wrong fields took records that nothing could get out

An independent, model-run test of the clients and connectors declared one of two appended fields. The client stopped sending, but 50 sends still completed into its spool. A corrected client refused that spool, and the export had only refused frames.

Sends now fail once the client has seen the other fields. Those from before the first welcome are stored, so `tally spool export --unsent` writes them with the spool's own schema.
It costs nothing. Test: `regressions/mismatched_spool_strands_records.py`.
