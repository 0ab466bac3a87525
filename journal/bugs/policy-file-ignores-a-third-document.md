# A policy file's third document was ignored

**Found** by a tester (a model): `policy-file-ignores-a-third-document`. It also found that `from` refused five forms which the flag takes, with no line (`policy-file-refuses-the-times-of-the-flag`), and that an unquoted `null` in a list of fields was dropped.

**How it showed.** Two files that were joined with an empty document between them were applied with exit 0, and a table kept 30 days where the file said 400.

**Cause.** The reader looked at one further document, and YAML decodes an empty one as nothing, with no error. `from` was a plain `time.Time`. The library leaves a null out of a list of strings.

**Fix.** The reader goes on to the end of the file. `from` goes through the flags' parser, and refuses a time that is relative to now, since no apply would then match the last. A list that loses an entry in decoding is refused with its line.

**Tests.** `TestAFaultyPolicyFileIsRefusedWithItsCause` and `TestAPolicyFileTakesTheTimesOfTheFlag`.
