# Text after a semicolon ran as a formula

**Found by** an independent, model-run stress test, by reading. LibreOffice Calc then confirmed it.

**How it showed.** With the semicolon as separator, as in many European locales, Calc evaluated `a;=1+1;` in a comma-separated file, and `=3+3` after a line break in a quoted value.

**Cause.** `FormulaEscape` looked only at a value's first character.

**Fix.** It also puts an apostrophe after such a semicolon or line break, and readers of a marked column remove it. Quoting the value does not help: the quote is not at the start of a cell, so Calc ignores it.

**Test.** `RowWriterTest.roundTripExportReadsBackExactlyAndHasNoFormula`.
