# A registry of files without ids

## The problem

`send --assign-ids` gives a row its index as its sequence, so it must know which rows a file had before. Release 0.3 stored hashes for that as up to
fourteen ids without records, and accepted some edited files by rules about their last row. Four scripts still billed rows twice: an insertion into a file
of 0.1, a row that one send replaced and the next appended, a file of 0.1 that was unplanned and unreachable, and a resend by the `tally` of 0.1.
Ids cannot be compared and set, so two concurrent sends were unsafe too.

## The protocol

The metadata log holds a compare-and-set store. `send` reads the file's entry, requires the file to start with its rows, updates it, waits until that batch is
published, and sends. An exhaustive model had two concurrent sends of all files with up to three rows, with stops, and with a recovery that drops unpublished entries:

| Variant | States | States with a row billed twice |
|---|---|---|
| As built | 11,433 | 0 |
| An update without a comparison | 19,800 | 1,368 |
| Rows first, then the entry | 12,165 | 2,484 |
| No wait for publication | 42,615 | 3,420 |

The leader withholds its answer until the publication, so no client can omit the wait. Updates compare values, because a version number could be reused after a recovery.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| An edited file | Refused. | Rejects for the changed rows, and `--allow-changed-rows`: a later append could then bill a moved row. |
| The same rows under a new name | Refused unless `--billed-rows` is given. | A new file, as in 0.3: the manual suggested the path as the name, so a log rotation billed everything again. |
| The row sample | A set of 64-bit fingerprints: about 700 bytes per file in all, by calculation. | One key per row: about 2,400 bytes. |
| Files of 0.1 and 0.3 | Their hashes in the id index are still read, in about 100 lines. | Only `--billed-rows`: an unchanged file of 0.1 would be billed again after `finish-upgrade`, unless the operator had registered every old file. |
| Files of 0.2, which has no hashes | `--billed-rows` must equal the count of used ids. | Resending them for comparison: it leaves rejects, and proves nothing once the originals have expired. |
| Padded CSV strings, which 0.1 and 0.2 hashed with their padding | `--billed-rows` during the upgrade. | A second CSV parser beside the first, 123 lines. |
| The `tally` of 0.1 | The planner rejects the stream that it derives for a registered version. That stream is the first 16 bytes of the stored hash. | Refusing site protocol 1, which other senders use. |

An earlier entry called the last case unfixable. That holds only while the cluster does not know the file's hash.
The `tally` of 0.2 and 0.3 reads a route first, which was renamed, so it sends nothing.

The registry proves that earlier rows are unchanged, so `send` no longer resends them. A grown file thus causes no `unverified_duplicate` rejects.

## Cost

Seconds for one `tally send --assign-ids`, JVM start included, with a batch interval of 1 s. Both releases ran at the same time on a 32-core machine with a load average of up to 75, so only large differences count.

| File | 0.3.0 | With the registry |
|---|---|---|
| 1 new row | 2.9, 3.0, 2.6 | 3.8, 3.9, 3.3 |
| 3 million new rows, no name | 9.5, 7.7, 10.0 | 7.0, 8.3, 7.7 |
| 3 million new rows, named | 6.8, 4.1, 6.7 | 6.1, 7.5, 6.1 |
| The same again | 5.0, 4.4, 4.6 | 3.1, 3.6, 2.7 |

## What the user still decides

An edited copy is a new file if it has a new name, or if its first record and all sampled rows have changed. A wrong `--billed-rows` is believed unless the id index contradicts it.
After `finish-upgrade`, an old file that was never registered is new if it was edited or has padded strings. The `tally` of 0.1 still bills a version that was never registered as a new file.

## Tests

Each of the three earlier releases sent files to a real cluster, which was then upgraded. Unchanged, grown and edited copies were recognized or refused.

`FileRegistryTest` first required a conflict of two updates in every random run. Seeds 24 and 26 had none, and violated no invariant. The test now continues each run until there is one.
It catches each of three planted bugs within two seeds.

| Replaced test | Replacement |
|---|---|
| `IdAssignerTest` | `FileRegistrarTest` and `EarlierFilesTest`. Cases that accepted an edited file now expect its refusal. |
| `PaddedQuotesTest` | `EarlierFilesTest.needsTheBilledRowCountOfAFileWithPaddedStrings` |
| The two derivation tests of `RecordReaderTest` | `FileRegistrarTest.derivesTheStreamFromTheFirstRow`, and the streams in `EarlierFilesTest` |
| Two sends in `IngestIT`, one in `AssignedIdsIT` | They expect a refusal or give `--billed-rows`. The totals are unchanged. |

## Failures in an independent test

| Failure | Decision |
|---|---|
| A repeated send left the watermark hold of a killed one, because the hold's id covered only the unbilled rows. | The hold is planned from the whole file. Changing only its id would miss a repetition whose remaining rows need no hold. |
| After `finish-upgrade`, an unnamed file of 0.2 or 0.3 was billed again under a name: 200 rows for 100. | It is refused if the stream of its first row has ids and no entry. A file that had another name cannot be found in this way. |
| Five of six unnamed excerpts, each 100 of 10,000 rows, were billed again. | Fixed by [a summary of each file](file-summaries.md). |
| A new cluster that is given the ids of 0.1 bills an edited file again. An upgraded cluster refuses it, as `StoredFormatsIT` checks. | [Such a cluster now refuses unknown files too](file-summaries.md#files-of-earlier-releases). |
