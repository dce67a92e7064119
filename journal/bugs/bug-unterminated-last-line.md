# The incomplete last line of a growing file was billed

- **Found by** an independent, model-run test of the clients.
- **Symptom.** `send --assign-ids` ran between two writes of a buffered writer, and billed 54 bytes for 5,400,000. The registry fixed that value, so it refused the complete file.
- **Cause.** CSV needs no final line break, and `InputFile` noticed only growth during the read.
- **Fix.** `send` refuses to register a CSV file whose last line has no line break, unless it is gzip or has `--complete`. A version that is already registered is still accepted.
- **Not chosen.** Leaving the line out would lose the last record of a complete file with exit code 0. `job load` still accepts such a line, because the next load replaces the table. So does HTTP, whose bodies programs often end without one.
- **Files with ids** were exempt at first, and billed the partial value while the whole record became a conflict. They now get the same refusal. The file's age proves nothing, since a buffered writer can idle for hours.
- **Tests.** `InputFileTest`, `regressions/partial_last_line_is_billed.py`, and `regressions/partial_last_line_with_id_is_billed.py`, which billed 54 bytes without the fix.
- **Cost.** A complete CSV file without a final line break needs `--complete`.
