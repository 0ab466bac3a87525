# An unknown field inside a request was ignored

**Found** at e50b777 by a tester (a model): `unknown-field-inside-a-request`.

**How it showed.** A change with an option of a later version was applied without it. The Go client sends every change inside a batch, so none of its options would ever have been refused.

**Cause.** For protobuf, only the outermost message was checked.

**Fix.** Every nested message is checked. In a batch only that change is refused, since the others may be another caller's.

**Cost.** A walk over each request.

**Test.** `TestAnUnknownFieldIsRefusedAtAnyDepth`.
