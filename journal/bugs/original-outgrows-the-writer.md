# Small originals took each leader past its memory

**Found** by a tester (a model), with files of pyarrow's defaults on writers of 1 GiB. Release 13e2537 has it too. The twins were found by the developer (a model) who fixed it.

| Case | Cause | Fix | Peak before and after, MiB |
|---|---|---|---|
| A delete from 6 MB with a million rows, and seven texts of 1 kB | The footer counts a dictionary's text once. A rewrite piled up a whole row group, with a copy for each row. | A group with more text than its footer suggests is piled up in steps. | 1,213; 353 |
| A rollup and a delete, with six timestamp fields | Each such value becomes a string, and was taken for 12 bytes. The arrays that sort a group were not counted either. | The estimate has both. | 1,146; 633 |
| `SELECT` of those texts | A query copied a whole group's texts before it asked for the memory. | It asks for each MiB. | 1,197; 260 |
| A delete from one very large row group, which was a known issue | Its parts had 128 MiB on a node of any size, so a small writer refused the job. | Maintenance takes parts of a third of its memory for row groups, from 8 to 128 MiB. | |
| A dictionary of megabytes | The copy spells each text out, and is held whole, up to 2 GiB. | The job fails before that would end the process, and the next attempt has 128 outputs. | |

Each figure is of one run on real processes.

**Options.** To share the texts in the pile would not have helped, since they are spelled out when they are encoded. Smaller parts on every node would have slowed all queries of large row groups, since each part reads its columns from their start.
For that reason queries keep their parts, for which they are charged. The size of a part is fixed when the process starts, since sums remember by number what they have counted.

**Cost.** On a writer of 1 GiB, a delete from one row group of 327 MB took 30 s in place of 13, on a busy machine. The time grows with the square of the group's size, so one of several GB may pass a job's ten minutes there. That was not tried.

**The last case** at first stalled its delete, since a job gets its keys by the size of the original, and only a read tells that of the copy. The engine now fails with `model.ErrCopyTooLarge`, and the planner gives the most keys to each file that such a setback names. So any later leader, and a trial, do the same.
Keys to spare for every original would have cost a seal each at every takeover. More keys after any failure would have answered a throttled bucket with more uploads.
It costs one failed attempt, and up to 128 small files until they are merged. A copy of which one part in 128 is still too large stalls as before, with the advice to give the node more memory. At 256 MiB that takes a copy of some GB, since [a part now ends early](long-texts-in-one-stretch-stalled-a-delete.md) if it is large.
`TestTheLeastWriterDeletesFromAnOriginalWithALargeDictionary` shows it on a real writer, which peaked at 219 to 240 MiB of its 256 in 64 runs, 24 of them with pauses. That is the runtime's limit of 176 MiB and 62 of code: under 120 MiB are alive. With a quarter of its rows it passed without the fix too. `TestASmallWriterDeletesFromAFileWithALargeDictionary` was an expected failure that allowed one output, which no fix short of a new format could meet. It now makes both attempts.

**Tests.** `TestTheTextsOfADictionaryArePiledInSteps`, `TestTimestampFieldsAreCountedAsTheStringsThatTheyBecome`, `TestPointsAreChargedBeforeAWholeRowGroupIsCopied`, and `TestASmallWriterDeletesFromAVeryLargeRowGroup`, which was an expected failure.
