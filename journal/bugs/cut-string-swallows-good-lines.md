# A string that was cut off swallowed the lines behind it

**Found** at e50b777 by a tester (a model) of the clients: `cut-string-swallows-good-lines`.

**How it showed.** One line ended inside a string. A thousand good lines were dropped, and the answer said "saved 1 of 2 lines".

**Cause.** A string may hold line breaks. The next string's opening quote passed for the closing one if a space, a comma or a line break followed it.

**Fix.** In a malformed entry, a quote that follows `=` on a later line closes nothing. If the next string begins with a line break, the cut entry even parses. It is then refused
only if what follows it is malformed and its own last line is sound, so a text that is valid as a whole is always read as before. An error names the lines that were inside a refused entry's string.

**A fault of this fix,** found by a tester (a model): `string-of-a-refused-line-is-saved-as-points`. A refused line's string that ended in `=`, as Base64 does, had its inner lines saved as points. The quote now opens a string only if its own line is sound.

**Cost.** A text that reads both ways, as a cut string before a sound line and as one long string, is taken for the first.

**Tests.** `TestAStringThatWasCutOffCostsOneLine`, `TestTheStringOfARefusedLineIsNotTakenForLines`.
