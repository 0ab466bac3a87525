# The status page left things out, or blurred them

**Found** at e50b777 by a tester (a model), in Chromium.

**How it showed.** Lost readers vanished while others were left. One busy rollup emptied the other lanes. Lanes past 16 and policies past 1,000 went with no note. Windows of 250 ms looked equal,
all time was the year 1677, and a long name was cut to `keelson-…`.

**Cause.** The page showed the lost only when none was left, drew its lanes from the last 100 landings, and cut times to seconds.

**Fix.** It names the lost, as `keelson status` now does too, remembers ten minutes of landings, counts what it leaves out, and shows times and names whole.

**Cost.** One more request when the page opens, and when it has missed landings.

**Tests.** `TestThePageNamesLostReadersBesideThoseThatAreLeft`, `TestABusyLaneLeavesTheOthersTheirMarks`, `TestThePageTellsShortWindowsApartAndNamesAllTime`, `TestThePageShowsALongNameWholeAndWhyItIsRefused`.
