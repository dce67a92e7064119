# A bad sector that became readable counted as damage

**How it showed.** `regressions/bad_sector_fails_reconcile.py` sometimes ended with `input_possibly_lost`, although every record was billed.

**Cause.** A recovery adds the end marker to a log's last file, but not beside a bad sector, where it could cut off synced records. The next recovery took every earlier file for sealed, so the absent marker was damage.

**Fix.** An empty file notes that the file is unsealed, and where its bad pages ended. Treating it like any last file was the first idea, and would have hidden a real loss: `ddrescue` replaces the sector with zeros, which look like a torn write. So an invalid record below that offset is still damage if its header is valid or touches a sector of zeros.

**Tests.** `RecordLogBadSectorTest`. The script no longer dismisses the alarm.
