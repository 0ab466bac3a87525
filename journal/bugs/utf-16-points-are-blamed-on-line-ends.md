# UTF-16 and gzip were blamed on line ends

**Found** by a model that tested the manual. A file from PowerShell was refused because its lines supposedly ended in a carriage return alone.

**Cause.** Any byte 13 in a refused line got that advice.

**Fix.** The first two bytes of the body are looked at first.

**Test.** `TestABodyInAnotherEncodingIsNamedAsSuch`.
