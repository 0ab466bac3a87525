# A string that was cut off swallowed the lines behind it

**Found** at e50b777 by a tester (a model) of the clients: `cut-string-swallows-good-lines`.

**How it showed.** One line ended inside a string. A thousand good lines were dropped, and the answer said "saved 1 of 2 lines".

**Cause.** A string may hold line breaks. The next string's opening quote passed for the closing one if a space, a comma or a line break followed it.

**Fix.** In a malformed entry, a quote that follows `=` on a later line closes nothing. If the next string begins with a line break, the cut entry even parses. It is then refused
only if what follows it is malformed and its own last line is sound, so a text that is valid as a whole is always read as before. An error names the lines that were inside a refused entry's string.

**Cost.** If a malformed entry has a string of several lines that ends in `=`, its inner lines are judged as lines.

**Test.** `TestAStringThatWasCutOffCostsOneLine`.
