# A cheap check of merges

## The problem

A writer compares each merge's outputs with its inputs, since a compactor is not trusted. Profiles at the customer's peak put that at 120 ns a point for feed A and 350 for C, four times the
leader's fold. The floors, which are the decoding of both sides, were put at 15 and 25. It sorted the inputs again, fetched three to four bytes for each that was stored, and all fell on one follower.

## No sort

The sort served only to drop overwritten points. If the outputs hold no point twice, and the same multiset of cells as the inputs, then nothing was overwritten and the merge is right.
The first plan was to prove that of the inputs, as a fold does. The outputs are cheaper: their series are in order of time even when points came late, and they are split by stripe, so
only one stripe's series are tracked at once. If the proof fails or the digests differ, the inputs are merged again as before. That stays as the one general path.
At first, one retried write made a merge pay for both. Now the digest is kept for up to 64 bands of time, and only the bands that differ are merged again.
Bands of series would not do, since one post of C has 14,000. A merge with overwritten points throughout still pays for both.

The old digest summed a keyed hash of each cell. A sum of products would be cheaper, but it is linear, so two summaries of 1 and 3 would pass for 2 and 2.
The digest is now a product of one factor for each cell, modulo 2^61 − 1. That takes one multiplication a cell, and has a proved bound against any choice of numbers made before the key is drawn.
Names and strings still rest on Go's keyed hash.

| `BenchmarkCompareFirst`, smooth: processor ns a point | A | C | Where |
|---|---|---|---|
| Sorting again | 70–84 | 275–286 | An idle machine, three runs in turn with the next |
| Streaming, with Go's map and a chained hash of each row's tags | 38–41 | 187–240 | The same |
| With a flat table, and tags summed by column | 25 | 94 | One run on a busy machine |
| With bands of time; and with one retried post | 35; 42 | 111; 144 | Another such run |

We had guessed that the map would cost 2 ns a point. It was the largest part of C's check, since a first merge leaves runs of two or three rows and not ten.
What is left is decoding, the seals' checksums, and the digest itself.

## Fetching

The cache of files' tails compared a read's length with 512 KiB, but reads are widened to whole blocks of the seal. So it never held the tail of a larger file, and each was fetched twice, by merges too.
A test now holds a comparison to 1.2 times the bytes of its files. The writer still reads each output's tail once more beforehand, to check what the catalog will say of it.

## Spreading

A landing's hash picks the writer that feeds the compactor, or one of its healthy peers that follow. The request is the one that a writer with no bucket already sent. A peer can only say yes.
After any other answer, or ten seconds, the feeding writer checks too. Making compactors follow different writers would not have been enough, since one compactor can make all of a table's merges.
The shares were tested, but not measured on a running cluster.

## Strictness

A random test forges outputs cell by cell, in any order and division, with numbers that are congruent modulo the prime. It demands that the check passes exactly those that a model calls right.
Another hides an overwritten point in each place where the digests alone would agree.
Between them they caught six bugs that were planted by hand: an equal time let through, two kinds in one row, a proof that forgot each file, the top bits of a value or of a time left out, and a sum in place of the product.
