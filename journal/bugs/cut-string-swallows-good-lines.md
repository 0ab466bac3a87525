# A string that was cut off swallowed the lines behind it

**Found** at e50b777 by a tester (a model) of the clients: `cut-string-swallows-good-lines`.

**How it showed.** One line ended inside a string. A thousand good lines were dropped, and the answer said "saved 1 of 2 lines".

**Cause.** A string may hold line breaks. The next string's opening quote passed for the closing one if a space, a comma or a line break followed it.

**Fix.** In a malformed entry, a quote that follows `=` on a later line closes nothing. If the next string begins with a line break, the cut entry even parses. It is then refused
only if what follows it is malformed and its own last line is sound, so a text that is valid as a whole is always read as before. An error names the lines that were inside a refused entry's string.

**A fault of this fix,** found by a tester (a model): `string-of-a-refused-line-is-saved-as-points`. A refused line's string that ended in `=`, as Base64 does, had its inner lines saved as points. The quote now opens a string only if its own line is sound.

**A second fault,** which a model had listed as a limit. A text that read both ways was taken for a cut string, so the inner lines of a real one were saved. It was argued that a refusal would bring the first bug back.
That was wrong. If the quote closes a string, then the next quote opens one, and so follows `=`. If it does not follow `=`, only the cut explains it. If it does, the text really reads both ways.

**Cost.** Such a text is refused, and each of its lines is counted. Good lines go with a cut string only if the next string both begins with a space, a comma or a line break, and ends in `=`.

**Tests.** `TestAStringThatWasCutOffCostsOneLine`, `TestTheStringOfARefusedLineIsNotTakenForLines`, `TestAStringThatAlsoReadsAsCutOffIsNotTakenForLines`.
