# Status missed a dashboard's expiring token

**Found** by a tester, with the case `status-misses-a-dashboards-expiring-token`. A token that was shown only to readers had two days left, and `status` said that nothing needed a person.

**Cause.** `status` asks the writers, which knew only the readers' own certificates.

**Fix.** A reader's or compactor's report has the warning for the credential that ends first among its clients'.

**Cost.** None.

**Test.** `TestAWriterNamesATokenThatOnlyAReaderIsShown`.
