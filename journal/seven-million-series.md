# Seven million series on time

## The problem

With seven million series in two tiers, windows were 4 to 69 s late on one machine. On seven machines of eight cores the cluster collapsed: no window landed in three
minutes, and there were seven unasked elections. With two million series, a calm window had become later than in the release.

`BenchmarkFold` times each stage of a window, and profiles of the real writers showed the rest.

| Cause | Evidence at 7 million series |
|---|---|
| The sums did not fit. | Two minutes and an hour took 5.1 GB. A writer of 32 GiB with no limit allowed them 3 GiB. |
| Each window numbered its series afresh, on every writer, just as the last one fell due. | 3.8 s of CPU, and the largest source of garbage |
| Making the rows took a call for each of 56 million cells, twice, and parsed each series into its tags. | 4.5 s of CPU, and 6.3 in the second tier |
| First and last values made the second tier keep each sum in the form meant for integers. | 2.2 GB for 1.6, and 3 s of CPU to add a minute |
| Every writer encoded the window ahead. One more file made the leader wait for that, and then do it again. | 13% of a writer's CPU with windows of 10 s |
| Row groups held a core while they waited for their turn. | Five of eight cores were held and idle, so ingest was refused, and gateways sent again. |

Posts that came out of order were the other half of the collapse. That is a matter of the tally's doubts, and not of this entry.

## The floor

A minute is 7 million rows of eight cells, which are stored in 170 MB. Snappy takes 115 ns a row, and the upload's MD5 and TLS about 55. Gathering cells and tags cannot take
much under 60. That is 1.6 s of CPU, or 0.25 s on the cores that ingest leaves of eight. The last part's upload takes 0.1 s, and 0.2 with the bucket's tail. With the commit the floor is **about 0.5 s**.

An hour is made from the files of its last minute, so it begins when that has landed. It must decode and add them, which takes 0.1 s at best, and then pays the minute's 0.5 s again.
So its floor is **about 1.1 s**, which is over the target of 1 s.

## What each change gains

These are medians of three runs of `BenchmarkFold/C`, with two million series, in milliseconds of CPU on a busy machine. Each row adds to the one above. Opening a window
touches fresh memory, and varies twofold.

| | Open a window | Make it | Add it to the second tier | Make that | MB for one more window |
|---|---|---|---|---|---|
| Before | 1,146 | 935 | 494 | 1,129 | 412 |
| Cells a page at a time, and narrow sums in the second tier | 947 | **692** | **309** | **787** | 412 |
| Tags predicted from the series before | 1,517 | **612** | 301 | **647** | 412 |
| One index of series for all folds of a chain | **496** | 599 | 307 | 619 | **155** |
| No list of rows for a tag that all have | 387 | **545** | 291 | 602 | 156 |

These were not timed alone: parts are uploaded as they are encoded; the leader's hour reads the last minute from memory; a flush is fetched in one request; and
a fold begins again when its table gets a stripe tag.

## On real processes

[With two million series](figures.md#the-maintenance-gap), the median of 15 calm windows is now 0.50 s. The release's was 0.67. Before this work nine took 0.8 to 1.4 s, on 16 cores in place of 20.
Crashes and freezes take 0.7 to 1.4 s, and the second tier comes about half a second after the first.

**Seven million series still miss the target.** One run on separate machines also had 100 million files, 10,000 changes a second and 400 readers. A minute took 1.4 to 2.2 s, and 5.9 when the leader's
zone was cut off. The second tier took 7.0 and 6.4 s. The heap's profile suggests that the new table had no stripe tag for its first 100 s, so the first of those was summed on one core.
The other has no profile. The collector took a fifth of the leader's time.

Short of memory, it slows by degrees. In one run on a busy machine, three writers of 512 MiB had 700,000 series in tiers of 10 and 20 s, whose sums do not all fit.
The first tier took 0.3 to 0.5 s. The second had lost stripes, read them again, and took 1.3 to 2.5 s. Each window was one job. The table's very first window took 8.8 s, as an ordinary job.

Feed A gained nothing: its median through 18 faults is 0.41 s, against a target of 0.3. Its window is encoded in 25 ms, during the gate. The rest is the election, three calls to the
bucket in series for the seals, the gate and the upload, and three commits. The earlier floor of 0.2 s took each call at its median of 40 ms. With the bucket's tail, and 35 ms for the bytes,
that chain comes to about 0.35 s on average. Only a change to the fence would shorten it.

## The designs that were weighed

- **A shared index, or a smaller one.** Numbers in place of spelled tags would take 16 bytes a series for 64. But each window would still fill a hash table, and a tag with a value
  for each series would cost more than before. It was not built. A shared index never forgets, so a fold passes over one that is more than half unused.
- **Who pays for it.** The oldest fold does, and a later one pays for what was added since it began. Equal shares would make a new fold shed stripes until the others had been charged less.
- **Giving up the core at each partition, or a queue.** A row group visits 64 partitions. Asking for a core again at each, behind ingest and with the partition held, would make a convoy.
  So a visit leaves its section in the partition's queue, and whoever serves that counts it. This was argued and not run.
- **Encoding ahead was deleted.** Posts come up to 1.7 s after a window's end, and each touches most stripes. With a delay of 2 s there is no quiet time to use. With a long delay it would save 0.3 s.

## What failed, and wrong guesses

- A Snappy encoder that matches only whole doubles, or their low bytes, is in `ea2fd8c`. It takes 9 ns a value for the library's 17, which would save 50 ms a window. But its pages are 15% larger on feed C, so it lost.
- The first trace of real processes showed no sharing at all. A new table has no stripe tag until its first merge, and a fold kept the tag that it began with. An hour that began in that half minute stayed on one core.
- A job's outputs were counted from its fold's memory. A fold that had lost its stripes thus made one output, on one core. The shared index halved that memory, and would have halved the parts of every job.

## Left to do

- A fold with no stripe tag uses one core and shares no index. A busy table is now merged as soon as it has 4 MiB, which gives it a tag. With no compactor it gets none.
- A post that comes after the delay revises its minute. The hour then counts those stripes again from all of its minutes, and one gateway's post touches most stripes.
  Keeping the last minute's sums apart from the hour's would bound that.
- The hour could add its last minute while that is being uploaded, which would save about 0.2 s.
