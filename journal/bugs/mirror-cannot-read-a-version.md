# A mirror in another account could not read a version

**Found** by a tester (a model): `mirror-in-another-account-cannot-read-a-version`.

**How it showed.** With one adopted file in a bucket with versions, the first copy never ended.

**Cause.** The bucket's policy did not allow `s3:GetObjectVersion`, and across accounts both policies must.

**Fix.** It allows that. The manual also names the policies for versions, originals and keys that both roles need.

**Cost.** None.

**Test.** `TestTheBucketAllowsAnotherAccountAllThatItsRolesDoThere`.
