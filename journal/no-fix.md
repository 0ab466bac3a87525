# Where no fix is possible

Each limit here was argued by one model, and another tried to refute it. Each argument has one form: two histories that a node cannot tell apart,
in one of which it must act and in the other must not. A fix that is possible, and has not been built, is in the file of its bug.

## A bare majority saves nothing with no bucket

A and B are up, C is down, and so is the bucket. Suppose that A and B confirm a change. Then A dies, B returns on a copy of its disk from just before, and C returns.
B and C now hold exactly what they would after a plain power cut before the change. In that case P4 makes them elect a leader, and in this one that loses the change.

| Tried | Why it fails |
|---|---|
| Let readers hold the evidence | A cluster may have none, they keep nothing durable, and their credential must not affect votes (P2). |
| After a restart, wait for all three or for the bucket, unless the bucket was up | B's old disk does not know that the bucket went down. |
| Note "saving without the ledger" in the bucket beforehand | It is down when that becomes true. Noting it for good makes every later bare majority wait for the third writer, which breaks P4 more often. |

So the choice is between P4 under two faults and P1 with P6 under two. Time gives way to data. `TestABareMajorityThatLosesTheBucketAnswersInTime` holds what is promised in its place.

## A file that cannot be read holds its window

A rollup fails to read a file. In one history the damage is final, and retention should go on. In the other it was on the way, or the operator puts the object back tomorrow, and its points must be counted.
The leader sees the same in both. To expire the window would lose saved points in the second, so it waits until `keelson drop-file` says which it is.

## A change that was sent just as the majority went gets "unknown"

The leader has sent the entry, and hears nothing. In one history the others never got it. In the other they synced it, and will elect a leader that commits it.
A refusal would be a lie in the second. Only a change that has not left the leader can be refused, and those are.

## A write that is held up before any node sees it lands late

Line protocol carries no id and no time of sending. A request that a proxy has held for a minute has the same bytes as a new one.
From its first node on, a write is ordered by when it arrived. A sender that adds the time [is now protected](write-deadline.md).

## S3 carries out an old term's DELETE

A DELETE can be made conditional on its own object's ETag, but not on another object, such as the head. Rewriting each live object at a change of term would give it a new ETag,
at the cost of the whole bucket. So the fence is turned around: a DELETE only ever names a key that can never be live again.

## A plain commit and the loss of every disk

The bucket is down, all writers are up, and a plain commit arrives. In one history the bucket returns, and P4, as the last release promises it, demands that the commit was confirmed meanwhile. In the other every disk is then lost,
and a confirmed commit is gone. The writers see the same in both, so no default keeps both.

A second model could not refute this, but it covers less than its title. It holds only for commits that are confirmed while the bucket is down, and only while the promise of P4 is kept.
It also needs a history in which no reader or compactor outlives the disks. One that does may have the commit in memory, and `backup --stale` saves it from there. That is no default, since a cluster may have none.
Nor does it cover the loss of only most disks, for which [a restore now takes the survivors' logs](survivors.md).
It does not show that the last 0.4 s must be lost while the bucket works. The expected failure, too, shows only the outage.

To make waiting for the archive the default is one line, and [was tried](restore-evidence.md#what-stays). Two of the four regression cases that were run on it stopped, since three writers saved nothing without the bucket.
To wait only while the bucket answers is possible, and was not built. It would take a commit [from 17 to 113 ms](archive.md), and end the loss of the last 0.4 s on a bucket that works.
It would promise no single commit more: a write that is held up looks like an outage, so the wait needs a deadline, after which the same success is given with no archive. `--archive-commits` makes the other choice.

## A backup that is killed after its last byte

A backup's file and its hold are on two machines. The node hears nothing after some last message. In one history the command has died just before it published its file, and in the other just after. The hold must go in the first, and stand in the second.
So some kill leaves either a hold with no published file, or a published file with no hold. The second is worse, since its objects get deleted.

A second model could not refute that, but found that it does not rule out a partial fix. Today the gap lasts while the command receives, syncs and checks the file, and a kill in it may leave no whole file.
If the hold became final only after that check, and before the rename, the gap would be one round trip. Every lasting hold would then have a checked file, at worst under its `.partial` name.

| Weighed | Why it was not built |
|---|---|
| Ask for the hold only after the check, as the client of a reader could | Nothing holds the objects during the transfer. A backup that outlasts the delete grace is whole today, and would not be. |
| Place a short hold, which a confirmation lengthens | It needs a new order and a new request, and must not apply to released clients, which never confirm. |

The expected failure kills nothing. It discards the bytes of a call that succeeds, and no fix may release that hold, since a program that keeps them makes the same call. A fix would need a test that kills the command.

## Writers that run on through a restore

A strong quorum is cut off from the bucket, and from an operator who takes it for dead and restores. A restore writes only to the bucket, so all that these writers hear is the same as in an outage of that, in which they must save.
Writers that have [restarted or stood still](bugs/hung-writer-vouches.md) cannot tell either, and wait for the bucket. A majority whose machines were frozen, with clocks that do not count that time, has not stood still
for all that it knows. It sees what it would if the others had just restarted.

To confirm only while an entry of the last 40 s is archived [was built](epoch.md). It stopped plain commits in every longer outage of the bucket, and still lost 1,517 commits of a quorum that ran on.

## Taking back an earlier release's write

Below level 4 an object lacks the index of its write, and a released writer leaves [no mark](bugs/take-back-deletes-a-later-write.md). A delete is stamped at time T, and an object that no checkpoint lists has an id of T + 0.3 s. In one history the write followed the delete.
In the other it came first, on a writer whose clock is 0.4 s ahead of the log's. The bytes are the same, and the bucket's own times count whole seconds. Erased rows must not return, so the delete wins and the object is named.

## A file that is committed long after its upload

An embedded database uploads a file, its rows are then deleted, and a checkpoint is written. In one history the file is committed after that, and its rows must return. In the other the upload's answer was lost, and the same rows were committed
under a new id before the delete, so they must not. The bucket holds the same. To look for such a later file does not help: the object may be the database's own merge, refused for missing that delete.
With a minute in place of the delete, the second history is that, or a load that died halfway. So the object is named and kept.

A second model could not refute this. It looked for facts that decide some of the cases:

| Tried | Why it fails |
|---|---|
| The checkpoint has the delete and lacks the file, so the file came later | That orders a commit, if there was one. It does not show that there was. |
| Add it if the executor says that it is no merge, and no later file is in its folder | A database may confirm rows from its own log and upload them afterwards. If a delete then takes them all, it drops the upload and commits nothing. The bucket is the same, and those rows are erased. |
| With no delete, add it as a write of the last minute is added | This is a choice and no fact. It would add every upload that was given up in the last 15 minutes, such as half of a load whose caller was told that it had failed. |
| Go by the indexes in the witnesses and the ledger | They lag, and do not say what an entry held. |

A database that gives its rows the index from `Reserve`, and returns that from `Describe`, has no such doubt about a delete.

## A leader's first short pause costs a term

The aim of 70 ms [has since been given up](silence.md), and this holds only with `--min-silence 40ms`.

For 60 ms a pause and a freeze are the same silence, and up to a heartbeat more of it. A freeze is to be over in 70 ms, which several tests hold. A wait of 100 ms would keep the term, and fail those.
So `TestPatienceFitsTheJitterSeen` keeps its two shorter pauses, `TestPatienceFitsTheJitterSeenWithNoWarning` has the ladder without them at the cost of one term, and `TestAFirstShortPauseCostsNoMoreThanAFreeze` holds the bound.

The test's first form, with no shorter pauses, does pass with a wait of 65 ms, but only by where its pause falls between two heartbeats. Over 20 such places, no wait keeps both limits:

| Wait | Pauses of 60 ms that cost a term | Failovers that take over 70 ms |
|---|---|---|
| 40 or 60 ms | 20 | 0 |
| 65 ms | 8 | 4 |
| 70 ms | 0 | 15 |

## Several old disks, and programs that are released

If every holder of a change is rolled back, and no witness or ledger names it, then all that exists is a state from before it. Whatever does show the loss halts the cluster.
A leader of the first release writes no ledger, and nothing that a later build does can make it.

## What an old level did not record

At level 2, `9007199254740993i` and the float `9007199254740992` give the same rollup file. So do the points `-1`, `1` and `"on"`, and the
points `-1`, `1` and `0`. Once the raw rows have gone, neither answer can be put right. The first pair is rare, so both are refused until the caller says that doubles will do. The second is most windows, so `Query` marks them, and refuses only those whose mean is outside their bounds. InfluxQL has no such mark, and [to refuse their mean was tried](bugs/mean-of-an-old-window.md).

Below level 3 a delete left frozen windows as they were, and said so. One user sent it to erase a series. Another gave too wide a range, read that the rollup "never changes again" there,
and has relied on it since. A third cleared the rollup first, to free raw rows and keep it. The order is the same, with or without tags.
The finish must take the first one's windows, and would lose the others' only record. So it keeps them, and does not call them whole. To refuse queries there would take that record from the others just the same.

A second model could not refute this for frozen windows, nor for a rollup while it stays cleared. Refusing such a delete on this build would fail requests during the roll, and reach none that a release has saved.
It did refute it for a rollup that is set again, if the delete came before the clear: the remembered orders tell that user from the third, and every release empties those windows then. [That is fixed](bugs/old-delete-misses-frozen-windows.md#a-rollup-that-was-cleared-just-after-the-delete).

## A hang-up that a proxy hides

A writer wakes from a pause, and finds a write W in a socket and a write C of the same point in the log. In one history C was answered and then W was sent, so W must win. In the other W was sent and given up,
the proxy hid that, and C is its correction. The bytes are the same. Only a refusal is right in both, and a client can give up in any gap, however short. So a writer would have to refuse every write beside which another was under way, which under load is all of them.

| Tried | Why it fails |
|---|---|
| Refuse if a file of the same table and time has landed between arrival and reservation | This one was built, and passes the test. But with no fault, 12 clients of distinct series on 3 writers got 503 for 1,698 of 5,308 writes, against none of 5,400 without. It also misses a correction that has its index and has not landed. |
| Refuse when the reservation is slow | The same fault in a shorter time, and a 503 for each stall. |
| Refuse only if the points overlap | C may have its index and not have landed. Each flush would wait for, and read, all that overlap it in time. |
| Order by the time of arrival | A frozen machine cannot tell it. Linux can tell it to a process that was merely paused, but a correction on another writer may follow sooner than two clocks agree. |

A second model could not refute this. To refuse only a slow reservation beside which a file has landed would spare idle tables, but not a busy one on slow links, and would leave the shorter gaps.

The argument needs a client that can give up in any gap. Stock clients wait 5 s, so [the second row was built after all](write-deadline.md), and only a hastier client that states no deadline is left.

## A foreign file in a new table

A program with the ingest right adds its first file to a table of its own. Or it adds the same file, by the same request, to a table that points are yet to come to. It must be taken in the first history. In both, points may follow, and a query
cannot leave out the file's rows without giving part of an answer. Refusing the points would shut out their clients just the same. Now they are saved, and the query fails aloud until the file is removed.

A second model could not refute this. Only the admin right could be allowed to begin a table with a foreign file, but the documents give that to the ingest right.

## A name that another sender took first

Two senders have the ingest right, which names no table. One begins a table with its own format or bucket, and the other then sends points of another. In one history the first is the owner, and in the other the second is. The requests and the rights are the same in both.
To take both would let points overwrite each other or make them unreadable, so one is refused, and in one of the histories that is the owner. To decide it, the cluster must be told beforehand whose a name is, which would be a new feature.

A second model agrees, but that proves only that one of the two is refused. It does not cover the room for tables and schemas: a share for each credential would protect the others, and is a feature too, since the log does not say who made a table.
Nor must the loser drop its points. A refusal that clients retry would keep them for a while, but would hold up that client's other tables behind a batch that can never be saved.

[A scope](scopes.md) has since given the cluster that word. Two senders that are both given a name still share it.

## A token that a reader was shown

Telegraf and Grafana send a token as a fixed header, and the reader ends their TLS. So the reader has every byte that the client would show to a writer, and can open a connection of its own with no certificate.
To refuse a token beside a node's certificate would pass the test as it stands, but stop no thief, and would end every change that is passed on through a reader. To bind tokens to addresses would fail behind proxies, and would not cover the tokens that are already issued.
A client's certificate has no such fault, since its key is never sent, and a reader passes on no change on a certificate's behalf.

A second model agrees for clients that send a fixed header. The argument does not cover Keelson's own command and Go client, which could sign each request, nor tokens that writers would refuse outright. Both would be new kinds of credential, and neither was built.
The advice to send writes and orders to writers was too weak: a read shows the token just the same, which is how the test's reader gets it. So a reader should be shown only tokens with the read right.

The `admin` right has since been taken from tokens. A reader can still use an `ingest` token that it has passed on, within [its scope](scopes.md).

## Invented readers behind one proxy

Readers that share a certificate choose their own names, so behind one proxy an invented reader can send just what a real one does. The roster must be bounded, since every node holds it. Any rule that picks 2,000 of them then leaves out a real one in some history.
Evicting the oldest would pass the test as it stands, but would let the thief push out the readers that are listed. Today those keep their places until they restart, or until the whole roster is full and their host has the most.

A second model agrees for readers that share a key, as they do by default. But the first had held that all readers must. `keelson issue node reader --name` already gives a reader a certificate of its own, and the places go by role and host alone.
To count them by the certificate's name too would confine a thief to the readers whose key it has. That has since been built.

## A key that nobody can seal

A key that the bucket refuses [has since been made an exception](bugs/one-key-stops-every-table.md). The argument still holds for one that fails in another way.

Only an object at a key makes the bucket refuse an upload to it. A new leader finds an old job's key denied to every writer that answers. In one history the old leader is dead. In the other it is paused, and the denial is lifted
or never applied to it, so its upload is taken when it wakes. P3 says that this cannot follow the new term's first swap of the head, and no job lands without one. A head for each table would narrow P3 to that table, and not keep it.

The expiry of signatures could bound the wait at 15 minutes, if each job's uploads were signed for the time of its last gate. That would still hold up every table, and would rest P3 on the store's clock, which the check at the start does not demand. It was not built.

A second model could not refute this for an absent key whose job passed the gate. It found [two cases that need no seal](bugs/needless-seals.md).

## Ids after a gap that nobody lived through

All clocks are a day ahead of the log. Either the machines were down for a day, or the clocks are wrong and will be put right. A writer that forgets an id must refuse all ids of its time for good. In the second history that time comes again,
and right clients would then be refused for as long as the clocks were wrong. So the ids stay until an operator says which it was.

A second model could not refute this. To refuse only the forgotten ids needs a filter of them, which is smaller but grows just the same, and refuses some new ones.

## A window that no checkpoint has

Two dead objects of a rollup have rows of one window, and its raw rows are gone. In one history they are two parts of it, and both must be added. In the other the second is a revision of the first, and to add both counts its points twice.
A rollup's object does not say what it replaced, a tombstone does not say what hid its file, and a series that the second lacks may be in another stripe or have been erased. Only a state that lists the files tells, so without one the objects are named.

If a state does list them, the backup has some raw rows of the window, and the lost history lost a file or cleared the rollup meanwhile, the sums may or may not count those rows. To add the two can count a point twice, and to take the sums can drop one that the backup has.
So the backup's rows stay, and the objects are named.

A second model found that each argument rules out less than it claims. It built none of the partial fixes.

| Tried | What came of it |
|---|---|
| Go by the runs that the newest state remembers, which say what each landing replaced | They have no keys, so an object matches one only by its time and size. A merge leaves no run, and the landings that it joined may be gone. |
| Add only one object of each window, less every later delete, and do not call that whole | This is possible, and counts nothing twice in either history. But it may be one stripe or an outdated revision, so the others must still be named. It needs each object's span before any is added, and only a lost state knew whether its rows keep their tags, which a delete goes by. |
| Tell from the runs and the orders whether the sums have counted the backup's rows | This is possible while both are remembered. Where they have, the sums could take the place of those rows. |
| Where they have not, as in the test, add the two | The argument holds, by another pair. A later point was new in one history, and corrected one of the backup's in the other. The sums are the same, and adding counts that point twice. |

So no fix gives either window in full.

## Text that means two things

A piece of an export without its comments has the same bytes as a correction that a client sends to that bucket. One must be refused and the other taken, so no rule can tell them apart.
So [`keelson import`](import.md) now cuts the export itself, and a table that has a bucket refuses a write that names none. What is left is a piece that is cut by hand, and sent under the wrong name.

| Weighed | Why it fails |
|---|---|
| Remember that a request ended inside another bucket's section, and refuse what follows it without comments | Pieces may go to any writer, in any order. Live clients send the same bytes, often from the same address, and drop what is refused. |
| Refuse a first piece whose `CREATE DATABASE` lines name several buckets | It does not stop the later pieces. The piece in which the second bucket begins already gets a 400 that says why. |
| Refuse a line that changes a saved value | That is a correction, which is promised. |

## What a file or a double does not hold

A file of the first two releases has no checksum of its footer, and the catalog has none of the file. If every copy of a field's name is damaged alike, the result is a valid file of another field. [The finish of an upgrade](old-data.md) gives it a seal, but can only seal what it reads.

A window that an earlier release made has kept its sum of floats in one double, and the rest is lost.

The copy of a rollup that the last release made has the same bytes whether its windows are hours or days, if each has points only in its first hour. So an operator [declares the length](bugs/older-copy-of-a-rollup-is-cut.md#the-operator-declares-the-window), and until then queries and deletes are refused. The common divisor of the starts was weighed as a guess, but it is 23 hours for one day in 23.

At level 5, a delete that keeps a window changes nothing but the list of the last orders and erasures. Once those have moved on, the state is that of a history with no such delete. To search those lists in each query would refuse for a while, and then answer wrongly again. That was not built: the raise to level 6 searches them once, and that to level 7 [doubts what they may have forgotten](bugs/upgrade-misses-a-write-under-a-cleared-rollup.md).

DuckDB reads a timestamp that is marked as UTC in microseconds, before a script sees it. Dropping that mark would help only new files, and would change how other programs read them. So from level 6 a file [repeats the last digits in a column](bugs/points-sql-merges-points-of-one-microsecond.md). Older files lack them. [An export](tables.md) has every nanosecond, and has replaced the script.

## A store that is only rarely unfit

The check makes a bounded number of requests. A sound store, and one that lets a second writer win once in ten thousand races, give it the same answers almost every time. It must pass the first.
[Delaying a racer's body](bugs/racy-store-passes-the-check.md) widened the one gap that a client can widen.

## A suspension that no clock shows

A reader is cut off, and its machine is stopped and resumed with both clocks where they were. All that the process can see is as if no time had passed, and then it must give a small staleness.
`CLOCK_BOOTTIME` would help where Linux itself suspends the machine and the wall clock is set back meanwhile. That was not built, and it misses a virtual machine that is paused. Linearizable reads use no clock.

That holds only for the node. Its caller has another clock, so each answer now carries [the cluster's time](fresh-at.md).

## A CSV file that is cut

If a node or a link is lost while `curl` saves an export, the file ends at any byte. `curl` fails, but leaves the file, and DuckDB or pandas may read it with no error.
No way of writing CSV prevents that. The bytes up to the end of any row are just the whole answer of a shorter table, and a sender cannot choose which byte arrives last.

| Option | Why it is no fix |
|---|---|
| A last line, or a count in the header | No reader of CSV checks either, and both would show as data. |
| To end each piece within quotes | It is built, and covers a node that fails between two pieces. A piece can still arrive in part. |
| Quotes around every cell | A cut then leaves an open quote more often, but not at the end of a cell or a row. |
| To make the whole answer before sending it | The cut then falls in the transfer. |
| A checksum of the transfer, as gzip and HTTP's last chunk are | They are there, and make `curl` fail. It has written the bytes by then. |

Only the receiver can withhold the file's name, as `keelson query --out` and `curl --remove-on-error` do. Parquet has its footer.
A proxy can hide a cut from both, [unless the node marks the end or tells the length](bugs/export-cut-behind-a-proxy.md).

## Writers that come before the mirror

A standby that no mirror has written to is an empty prefix, and so is the place of a new cluster. The writers have the same settings in both cases, and by design no key to the first region.

Three ways out were weighed, and none was built. `standby add` could mark the place, but it needs no key to any bucket today, and writers can start before it too. A flag could forbid a writer to found a cluster, but whoever forgets the order forgets the flag.
The mirror could take over a cluster that has never had a change. It would have to fence and empty a cluster that runs, whose first write may be on its way, and a mistyped location would then end a real one.
