# One slow page failed a listing for good

**Found** by a developer (a model), by reading. A test in fake time then showed it.

**How it showed.** Where one page took 90 s, as it can behind many old versions, the sweep never ended a pass. Its limit was 30 s, and that of a restore or an audit a minute.

**Fix.** An attempt that meets its limit is followed by one with twice as long, up to 8 minutes. The client's own two limits on a listing are gone.

**A fault of this fix.** A tester (a model) found that listings which hang then went unreported for an hour, since one attempt took 15 minutes. The sweep's limit now grows only once it is parked, so a slow page is reported too.

**Cost.** Each such page is waited for up to three times over. A restore on a store that never answers a listing fails after 15 minutes, where it took 2.

**Tests.** `TestTheSweepOutwaitsASlowPage`, `TestASweepWhoseListingsHangIsSoonParked`.
