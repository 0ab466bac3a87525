# One unreadable object stopped an adoption

**Found** at 13e2537 by a tester (a model): `one-unreadable-object-stops-the-adoption`.

**How it showed.** None of 19 sound files was adopted beside one with a customer's own key.

**Cause.** Only a 403 was put down to the object.

**Fix.** So is a 400, and a stored `Content-Encoding`.

**Cost.** A passing 400 refuses an object until the next run.

**Test.** `TestAnUnreadableObjectStopsNoOtherAndNoneIsAdoptedTwice`.
