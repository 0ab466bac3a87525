# A large integer was misspelled in JSON

**Found** at e50b777 by a tester (a model), as a mismatch in a checker that trusted the digits: `large-integer-in-json`.

**How it showed.** 1799244000123456768 was answered as 1799244000123456800, with `exact` set and no `exactMax`.

**Cause.** Digits were given only where the double had to round. JSON spells a double in its shortest form, padded with zeros, which reads as another integer.

**Fix.** Every integer of 2^53 or more comes with its digits, and needs `exact`. The stored form is as it was.

**Cost.** Without `exact`, the few such answers that used to pass by luck are now refused like their neighbours.

**Test.** `TestALargeIntegerThatADoubleHoldsIsSpelledOutToo`.
