# The sizes of dead objects

`keelson usage` gives each table's live, hidden, held and dead bytes. The catalog has the first two. A tombstone has a key and a table, but a size only if a hold kept it.

| Option | Verdict |
|---|---|
| Record the size in every tombstone | Not built. It is a new rule of the state that would depend on the level, and the sweep's orphans would still have none. |
| List the whole bucket | Not built. At 100 million files that is 100,000 requests in a row. |
| List from just before each dead key that is still unknown | Chosen. Dead keys lie together, at the oldest and the newest end of a table's folder. |

In a test with 20,000 objects and dead ones at both ends of two folders, that takes 4 listings. On four shared cores, with one dead object in each table and a store in memory (`BenchmarkMeasure`):

| Tables | Time | Listings |
|---|---|---|
| 10 | 77 µs | 11 |
| 100,000 | 1.6 s | 100,001 |

So 100,000 tables that all have garbage need minutes on a real store. The command then says what it lacks, and exits with 3.

On real processes, each class matches a listing of the bucket to the byte. The nodes' counts of requests matched those of a proxy before the store: 158 uploads, 175 reads, 53 listings and 4 deletes.
On a loaded machine the nodes counted more, since second copies were given up before they arrived. So a request with no answer now has a kind of its own, and no price.
