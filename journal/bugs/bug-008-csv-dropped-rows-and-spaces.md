# CSV rows were dropped, and spaces made another key

An independent, model-run test of the clients found three silent misreads. A semicolon file in front of a comma file was skipped as a title, because titles were split only at the header's delimiter. A stray quote swallowed rows that ended with a delimiter, because the rebuilt row had one cell too many. And ` alice` was another key than `alice`, because strings were not trimmed.

Titles are now checked under every delimiter, and the rebuilt row loses its empty trailing cells. Spaces outside quotes are removed, and the writer quotes a value that has some. Exports of rejects are not trimmed, since earlier releases wrote them without those quotes.

The header search also used U+FFFF as a quote that never occurs, so a value that began with it threw an unhandled exception. It now uses a low surrogate, with which no decoded value starts.

Trimming also changed a value with a space before its opening quote, which 0.1 had read with its quotes. A reading of the fix found that such a file of 0.1 got new ids from `--assign-ids`, and would be billed again. A second parser with the earlier settings now supplies the values for that hash. It parses a file with strings twice, but only for a cluster that has files of 0.1.

`CsvRowReaderTest` and `PaddedQuotesTest` show each case.
