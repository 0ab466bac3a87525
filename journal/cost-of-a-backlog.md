# A backlog costs its size

Testers (models) found three places where the cost of a backlog followed something else. The times are single runs on four crowded cores, with a bucket that takes 40 ms.

## Memory that was only set aside

Each rollup set aside 16 times its inputs, and a table's backlog may have half of the pool. So a small writer ran one job at a time, which mostly waited for the bucket.

| Option | Result |
|---|---|
| A lower factor, or a cap | Not built. [Half of the inputs had been tried](gaps.md), and took nearly three times as long, since jobs proved too large and began again. |
| The executor waits for more memory when it runs out | Not built. Its waiters go in order, so a live window would stand behind the backlog's. |
| A job takes memory as it uses it, and fails as too large if there is none. Its table then sets memory aside for an hour. | Kept. On a writer of 512 MiB, 600 windows took 2.2 s in place of 13.6. |

At worst this wastes one round of partial jobs in an hour. The factor of 16 stays for that hour, for live windows, for deletes, and for executors that cannot grow.

## Timelines that were compared whole

Each batch of a feed copied all of a table's dirty stretches to find the few that had changed. The tree has no way to compare two versions by their shared nodes.
So a timeline of 64 stretches or more remembers the spans that have changed, up to one for every four stretches, and then begins anew. With 40,000 stretches, a change now costs under eight to compare.

## An expiry that waited for the bucket

Each 4,096 files were hidden and dropped by a job that passed the gate. The first job now reaches to the last file that is due, which the state's rule already allowed. It does not reach to the cutoff, since empty time that is marked as expired refuses a later backfill.
The other jobs change no row and no object, so they skip the gate. The collection that deletes their objects still passes it.

Of 400,000 files, 137,000 left in a second, where 51,000 had. A bare majority is slower, since each of its commits waits for the bucket.
To let 32 jobs share one gate was not built: a bucket that takes one write of a key in a second would still set the pace.
