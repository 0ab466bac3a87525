# A long job passed the limit on memory while a collection was late

**Found** by `TestTheLeastWriterDeletesFromAnOriginalWithALargeDictionary`, in three whole runs on a starved machine. A writer of 256 MiB peaked at 275 to 313. Calm runs peaked at 228 to 243, of which 65 are the program's code.

**How to see it.** Lowering the priority of the whole process did not show it. The rig that did has a build that takes four cores for 32, beside three or four busy loops.
Every 50 ms it gives a random third of the nodes' threads the lowest priority. So the collector's threads stall while a rewrite's runs on.

**Causes.**

1. Work met the brake only as it reserved memory. A rewrite reserves once, and this one then allocated 4.8 GB.
2. The brake went by what the last collection found alive. A late one counts all that was made meanwhile, and so found 156 MiB where about 105 were.
3. The runtime held up to 187 MiB under its limit of 176, with as much as 65 of them free.
4. Zstandard's output grew by steps, which made a third of all the garbage.

| Change, each on top of the last | Peaks under the rig, MiB |
|---|---|
| None | 246, 251, **263**, **280**, **283**, **285** |
| The output has its room at once. Each turn on a core meets the brake, which gives pages back past the limit. | 241, 243, 247, 252, 253, **280** |
| The brake begins a quarter below the limit, whatever passes for alive. A turn ends after each row group. | 235 to 247 in six runs |
| It begins a third below, and a file is handed on after 4 MiB and not 8 | 210 to 247 in eight runs, and **268** |
| The turn ends before each row group is encoded, and not after | 195 to 245 in twenty runs |

The last change matters because one turn had both filled a pile and encoded it, which took up to 84 MiB. The longest now takes about 50, and the brake leaves at most 64.

**Cost.** Within that distance of its limit, a node's work waits for a collection each time it has allocated a fifth of what is alive. Consensus does not wait. The effect on speed was not measured.

**Wrong guess.** A download's buffer seemed to double as it filled. It has its size from the start.

**Left.** The first attempt at such a copy holds up to 43 MB of output that it has not reserved, before it fails and asks for more outputs. The brake bounds garbage, and not that.

**Tests.** `TestWorkWaitsForACollectionThatIsLate`, `TestWorkStaysWithinTheLimitWhateverTheRuntimeTakesForAlive`.
