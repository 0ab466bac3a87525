# A crowd of large writes had almost none saved

**Found** by a tester (a model), once. A developer (a model) repeated it.

**How it showed.** Clients that ignore `Retry-After` sent 200,000 lines each to a writer of 512 MiB.

| Clients | Writes saved in 8 s, before | After |
|---|---|---|
| 1 | 115 | 85 |
| 8 | 14 | 69 |
| 100 | 1 | 60 |

Each column is one run with gzip, on four cores that other work shared.

**Cause.** No deposit was over a quarter of what one write may hold. Four or five large writes began at once, each ran out, and the next in line took its place at once.

**Fix.** A deposit is at least what the last write of about that length needed, or twice what one held when it ran out.

**Not chosen.** One write could wait for more memory halfway. It would stand behind the whole queue each time, and hold its core meanwhile.

**Cost.** A large write waits for more room before it begins, and so may the next of its length that needs less.

**Test.** `TestACrowdOfLargeWritesSavesAboutAsMuchAsOneClient`.
