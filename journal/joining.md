# Joining the right cluster

A node learns everything from its bucket. Five faults came from believing what it read there, or what it found on its disk.

## A copy of the bucket

A copy holds the original's claim and witnesses, and the addresses in them answer. Three staging writers joined production.

| Option | Why not, or why |
|---|---|
| The joiner writes a token, and the leader reads it | A reader may not write, and a released leader would not look. |
| Join once any witness changes | Writers that restart together would wait for each other. Staging writers would vouch for each other. |
| Compare the bucket's name in the handshake | A released writer sends none, and a copy on another store can have the same name. It is the only check that catches a live mirror. |
| Compare endpoints too | One store has many endpoints. |
| **Judge each writer by its own witness** | Chosen, with the name in the handshake beside it. |

A node talks to a writer once that writer's witness names the node's own place (endpoint, bucket and prefix) or has been seen to change.
The first costs no wait, so founding and cold readers take no extra step in the usual set-up. The second covers released writers and
other endpoints. The proof is for one id at one address, so clones of the directories find each other and not the originals. That
same rule lets a stopped cluster move to a new bucket.

A directory records the place once it has a leader there, and from then on starts with no proof. In a new place it waits up to 2 s for the
bucket, and starts without proof if that is down, since voters must not need the bucket. Only the handshake guards it then.

What remains: two stores with the same endpoint text, bucket and prefix; and, against released writers or under the same name, a live mirror.

## A lost claim

A writer founds only if no witness, ledger, head or checkpoint names a cluster. The leader reads the claim every 2 s and puts it back, unless
the traces show a later epoch. The new claim has a founder that no directory can be, or an early copy of the founder's would found again.
Garbage counts as no claim. A claim of a newer version is still refused. If all of `_keelson/` is deleted, a new writer can found in the moment before
a running one rewrites its witness.

A deleted ledger needs nothing. It is a voter that has forgotten: the next write creates it again, and every commit and election still needs a
majority of disks. A saved change is at risk only if a disk of a bare majority is rolled back as well, and the witnesses then still name all but the
last second. The writers' policy cannot deny that deletion, because a restore uses their keys to clear old ledgers.

## A wrong number of writers

The leader of a cluster that has not formed commits its own setting. After a restore that would have let the default of 3 overrule
`restore --expect-writers`, so there only a setting that has changed since the directory joined counts.

Founding again on emptied disks was left out. Empty writers cannot tell a cluster that never formed from one that has lost its disks, and no object proves it:
the head is written only after the first change can be saved, and witnesses can be deleted. A proof needs a write of the claim before each
admission and each correction. That would make forming wait for the bucket, to spare an operator a new prefix for a cluster that holds nothing.

## A damaged directory

It stays until one process's witness has twice gone beyond every witness seen before. Once is not enough, since a writer that restarts applies the end of
its log, which no witness had named. A missing identity beside a log was also set aside at once, and now counts as damage.

## Foreign objects

Reading each prefix's code found four faults: any non-empty object among the manifests was taken for a checkpoint; an object with an id for a name anywhere under
`checkpoints/` was deleted; garbage at the claim's, the head's or the report's key stopped a restore; and with the claim lost a restore read no witness,
so it could not see a live cluster that did no maintenance. A huge object at the exact key of the claim, the ledger or a probe is still read whole.

## What the change shook loose

It moved the simulator's random draws, and scripted tests that had passed by their seed failed.

| Scenario | Before | Cause | After |
|---|---|---|---|
| Every disk takes 400 ms; the lead must stay | 15 of 30 seeds failed | A write that began a segment took four syncs | 0 of 30, with the next segment made ahead |
| The leader of five crashes; a save within 15 ms | 2 of 40 failed | The same, on several writers in turn | 0 of 40 |
| The leader crashes just after a promotion | A split vote, 67 ms | The new voter's next pulse had not gone out | It pulses at once |
