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
