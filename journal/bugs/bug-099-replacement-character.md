# U+FFFD was called invalid UTF-8

A model-run check found that a valid CSV file with U+FFFD in a string was refused as "not valid UTF-8". The CSV library's decoder writes that character for invalid bytes, so the reader cannot tell the two apart. A strict decoder would also refuse Latin-1 text in columns that the job ignores.

The error now names the character and JSON Lines, which keeps it. Exports that are also input escape such a value with an apostrophe, so they read back unchanged.

`CsvRowReaderTest.refusesInvalidFile` and `RowWriterTest.roundTripExportReadsBackExactlyAndHasNoFormula` show it.
