# A growing file's partial last line was billed if the file was compressed

**Found by** an independent, model-run test of the clients and connectors, at 98b8f0a2. It is a remainder of [the same bug in plain files](bug-unterminated-last-line.md).

**How it showed.** A CSV file was compressed while its writer was inside the last value. That row billed 54 bytes for 5,400,000, and the complete file was then refused.

**Cause.** The check for a final line break skipped gzip files, on the argument that the trailer proves completeness. It proves only that the compressor has finished.

**Fix.** `InputFile` checks the decompressed text.

**Test.** `regressions/partial_last_line_in_gzip_is_billed.py` failed without the fix.

**Cost.** A complete gzip file without a final line break needs `--complete`, like a plain one.
