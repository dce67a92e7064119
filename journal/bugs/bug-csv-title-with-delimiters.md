# A title with several commas was refused

An independent, model-run test of the clients found that `Tuvara Mobile | Usage | North | January 2026` above the header refused a valid file, which `cb435ba5` had read. Nothing was lost.

An earlier fix splits titles at every delimiter, so that no record is skipped as one. It counted values, whatever they held.

A row that is one cell under the header's delimiter is now a title if fewer of its parts have a digit than the job has required fields other than strings. `Usage of sites 17, 18, 19, 20` is still refused, with its line number, because it could be a record of a file with another delimiter. Accepting every one-cell row would skip such records again.

`CsvRowReaderTest.readsVariantLikeCleanFile` has three titles that fail without the fix.

## That fix skipped invalid records

A model-run review suspected that an invalid record above the header was now skipped silently. It was, if it had another delimiter or was quoted as a whole, and had text in place of one number: `007;2026-01-31T23:59:59Z;n/a`.

Such a cell is now a title only if it also starts with text, has a space after each delimiter, and has numbers for less than half of the required numeric fields. A line that meets all of that, such as `unknown | today | 12`, has the form of `Usage | January | 2026`, and is skipped. The cost: `Tuvara|Usage|North|January` is refused again, with its line number.

`CsvRowReaderTest.listInvalidFiles` has five such records, which are skipped without the fix.

An independent, model-run check showed more of that cost: a title with as many parts as a record is also refused if it starts with a digit, or half of those parts do, as in `5G usage | Tuvara | North | January` and `Tuvara | Usage | 2026-01-01 | 2026-01-31`.
