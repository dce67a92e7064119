# Reading CSV and JSON Lines

One reader serves HTTP and `tally send`; it accepts harmless differences in how a file was saved, refuses whatever could change a bill, and `send` parses once into a spool.

## The problem

`send` must check a whole file before sending any of it, in bounded memory, at a million rows per second. Files come from
spreadsheets. A silent misread is a wrong bill, so it is worse than a refusal.

## Parser

FastCSV replaced the planned Commons CSV without a comparison: its callback hands over `char[]` ranges, so a row needs no
object. Version 4.1 accepts an unclosed quote, which in an ignored column would swallow the rest of the file; 4.4 can refuse
it. Timestamps in RFC 3339's layout are parsed directly, and a property test compares that path with the JDK's.

Of the samples in a JFR profile of 5 million rows, the largest shares were the tokenizer (63), digit parsing (27) and
column dispatch (17); four young collections took 94 ms together.

## Two passes or a spool

| Option | Cost | Why not |
|---|---|---|
| Parse twice (not built) | twice the 2.9 to 3.5 s of parsing, so under 0.9 million rows/s | cannot read a pipe; the file may change between the passes |
| Parse once into a bit-packed temporary file (chosen) | temporary disk space | |

With 5 million rows on a busy machine (load average 35 to 70 on 32 cores), JVM start included:

| Input | `--check` | whole `send` |
|---|---|---|
| one stream | 2.94, 3.48, 2.98 s | 4.33 s |
| 40,000 interleaved streams | 4.48, 4.04, 4.09 s | 5.68 s |

A frame holds consecutive sequences of one stream, so interleaved rows would each be a frame. Sorting chunks of 524,288
rows by id gives frames of 13 records here, and costs about a second. Parsing is single-threaded; overlapping it with the
sort came later, in [wide-workloads.md](wide-workloads.md).

## Decisions about ambiguous input

- **Unknown columns.** Refusing all of them rejects ordinary exports. Ignoring all of them bills a misspelled
  `rating_group` as group 0. They are ignored only when no optional field is absent.
- **Titles.** The header is the row that names the most fields under any delimiter. A first version parsed titles as CSV,
  and `"Usage" report` failed; the search now ignores quoting. A row above the header with enough values to be a record is
  refused, because skipping it would lose it.
- **Assigned ids** hash parsed values, not bytes, so saving a file again does not bill it again. The hash covers partial id
  columns: two files that differ only in `site_id` are different usage. Records with a complete id keep it, so sending one
  file with and without the option bills once.
- **Concatenated gzip on a pipe.** `GZIPInputStream` looks for another member only while `available()` is positive, so a
  slow writer could end the input early without an error. The input stream reports at least one byte.

## Variants

A sample was rewritten in 50 CSV and 27 JSON Lines forms (encodings, delimiters, titles, number spellings). Through the
reader, no form gave different values. Through `send`, 31 and 17 gave the original's result, a header-only file gave 0
records, and the rest were refused with a line number: `1,200`, `1.200`, `900001.0`, `0E+00`, total rows, JSON arrays and the
like. HTTP gave the same counts for CSV. The only change was to remove Jackson's advice about parser features from messages.

## Files that 0.1 misread

A trial of 0.1 billed ordinary files wrongly, with exit code 0: a gzip file with a line feed between two members (only the first was
read), a row with one value too few before an ignored column (every later value moved left), two unescaped quotes in an ignored column
(1,001 of 1,111 bytes billed), and two rows with one id (5 of 705).

| Fault | Options | Chosen |
|---|---|---|
| Data after a gzip member | The JDK's decoder swallows the error of a bad next header. Counting its unread bytes from a subclass depends on its internals. | Commons Compress, which throws. It also made the `available()` workaround for pipes unnecessary. |
| Quotes that enclose rows | Refusing every value with a line break breaks addresses. Counting delimiters refuses prose in a narrow file. | Refuse only if the value's first line parses as the end of a row and its last line as the start of one. |
| One id twice | A check over the whole file needs memory for every id. | Check within a sorted chunk, where it is free; the cluster's comparison rejects the rest. |

**Ids for files without any.** 0.1 hashed the whole file, so a file that grew from 3 rows to 4 was billed 7. Considered, not measured:

| Identity | A grown file | A corrected row | Cost |
|---|---|---|---|
| each row's hash | right | billed twice | One stream per record in the index, and two equal records in different files merge. |
| the whole file, after asking for every prefix's hash | right | the whole file is billed twice | One lookup per row on the leader. |
| **the first record, and the position** | right | a reject | A file whose first record changes is a new one, and two files with one first record conflict. `--source-name` covers both. |

A file that 0.1 sent must keep its ids, so `send` asks the leader once whether it has the whole file's hash. The same request gives the
counts of new and duplicate records. It is asked before sending, and so misses records that are acknowledged but not yet in a plan;
`send` therefore waits until its last run is planned, which adds up to one batch interval.

**A file of 0.1 that grows** matched neither its old hash nor its first record, and was billed again: 122 instead of 111. Asking the leader about every prefix is one lookup per row, also in clusters that never saw 0.1.
Recording the hashed streams once, at the upgrade, misses what an old `tally` sends afterwards. So the sequence index lists the sites of all streams whose two ids look like hashes, and new assigned ids have a short
stream id that keeps them off that list. `send` hashes prefixes only if the list is not empty, and continues the stream of the longest match.
