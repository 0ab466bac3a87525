# A revocation lapses when a writer that missed the file restarts

**Found** by a tester (a model). **It is open.** While the only writer whose file lists a name is down, another that restarts takes the credential again, and so do its readers.

**Cause.** What a node has heard is only in memory, and writers tell each other only their own files.

**Options.** None was built, for want of time. If writers passed on what they had heard, no name could be taken back unless each list had a version. A copy in the data directory would miss a new writer, and one that lost its disk. The replicated state would cover those, but needs a command and a level.

**Test.** `TestARevocationOutlastsARestartWhileItsWriterIsDown` is an expected failure. The manual no longer promises this.
