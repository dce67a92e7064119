# A damaged or lost Parquet file changed the answers

**Found by** independent, model-run tests of library assumptions and of disputes.

**How it showed.** One flipped bit in a footer's row count hid half of a file's records, which a replacement then billed twice. After the last file was lost, the next export wrote a longer one under the old descriptor, and later files overlapped it.

**Cause.** Parquet's checksums cover only the data of pages. The export took the missing file for one that was never written, and ignored that its descriptor existed.

**Fix.** A descriptor has a checksum for each 64 KiB of its file, and every read is verified. A file without them is read whole, and its rows are counted. The export adds them after checking that count and every page. It refuses a descriptor without a file.

**Tests.** `RecordFileDamageTest`.

**Cost.** The fix [waits for feature level 5](bug-additions-at-level-4.md). The first export after the upgrade reads every file once, and keyed lookups scan those files until then. It cannot detect damage that a file's statistics or page indexes already have, which would hide rows from `records get`, but not from a reversal.
