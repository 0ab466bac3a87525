# A second organisation overwrote the first's points

**Found** at e50b777 by a tester (a model) of the clients: `two-orgs-in-one-table`.

**How it showed.** Two organisations wrote one point to their bucket `prod`. Both got 204, and one value was left.

**Cause.** There were three. `orgID` was not read. A table whose first write named no organisation agreed with all of them for good, since none was ever recorded.
And `URL.Query` drops a malformed parameter, so `bucket=50%` named no bucket, and `db=x;precision=s` saved in 1970.

**Fix.** `orgID` stands for `org` where that is absent. From level 4 the log narrows a table's origin to the first organisation that is named. A query that does not parse gets 400.

**Cost.** Two clients that name one organisation, one by name and one by id, can no longer share a table. Keelson has no way to match the two.

**Tests.** `TestATableTakesTheFirstOrganisationThatIsNamed`, `TestAnOriginIsNarrowedFromLevelFour`, `TestAMalformedParameterSavesNothing`.
