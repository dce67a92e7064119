# CSV rows were billed with shifted columns

Independent, model-run tests of the clients found that `…,1,200,5400000,` was billed as three values, and that a row without one of its values passed if all lines ended with a comma.

The reader ignored empty cells at the end of a row when it compared the row with the header.

If the last named column may be empty, a row now needs exactly the header's number of cells. Comparing with the first row instead would accept a request whose only row is shifted. The cost: such a file is refused if only its rows, or only its header, end with a delimiter. If the last column needs a value, a shift always shows, and those files still pass.

`CsvRowReaderTest.refusesInvalidFile` has both cases.
