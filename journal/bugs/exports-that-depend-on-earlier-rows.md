# Exports with a limit, a fill or an integral were refused

**Found** by testers (models). One series of over 200,000 steps was refused, and an integral on a small node sooner.

**Cause.** A statement was divided in time only if no row depended on another part.

**Fix.** Each series carries its count of rows and the state of its fill or its area from part to part. A row that needs a later value waits for the part that has it, and the last part ends every series. A node that can reserve only a few megabytes for a stream also makes its row groups smaller, since a part may take all the rest.

**Cost.** A few hundred bytes for each series. A statement with tags reads all of its range, even once every page is full.

**Still open.** Waiting works only for one function, since the columns of a row come together. To look ahead instead would take the first value of each series in each part, which can be hundreds of megabytes.

**Test.** `TestManyStepsAreExportedWithALimitOrAFillFromNeighbours`, `TestASmallNodeExportsALongIntegralOfOneSeriesWhosePointsHaveExpired`. `TestAnswersMeanWhatTheManualSays` asks each question in parts of 12 points, and catches two planted lapses of the carry.
