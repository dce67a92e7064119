# The incomplete last line of a growing file was billed

- **Found by** an independent, model-run test of the clients.
- **Symptom.** `send --assign-ids` ran between two writes of a buffered writer, and billed 54 bytes for 5,400,000. The registry fixed that value, so it refused the complete file.
- **Cause.** CSV needs no final line break, and `InputFile` noticed only growth during the read.
- **Fix.** `send` refuses to register a CSV file whose last line has no line break, unless it is gzip or has `--complete`. A version that is already registered is still accepted.
- **Not chosen.** Leaving the line out would lose the last record of a complete file with exit code 0. Files with ids and `job load` still accept such a line, because spreadsheets write it,
  and neither fixes a value for good: the complete record becomes a `sequence_conflict`, and the next load replaces the table.
- **Tests.** `InputFileTest`, `regressions/partial_last_line_is_billed.py`.
- **Cost.** A complete file without ids and without a final line break needs `--complete`.
