# A title with several commas was refused

An independent, model-run test of the clients found that `Tuvara Mobile | Usage | North | January 2026` above the header refused a valid file, which `cb435ba5` had read. Nothing was lost.

An earlier fix splits titles at every delimiter, so that no record is skipped as one. It counted values, whatever they held.

A row that is one cell under the header's delimiter is now a title if fewer of its parts have a digit than the job has required fields other than strings. `Usage of sites 17, 18, 19, 20` is still refused, with its line number, because it could be a record of a file with another delimiter. Accepting every one-cell row would skip such records again. The cost is that an invalid record above the header, with another delimiter and text in place of a number, is skipped as a title.

`CsvRowReaderTest.readsVariantLikeCleanFile` has three titles that fail without the fix.
