# Whose object is it?

The sweep deletes objects that were uploaded and never committed. It took for its own any object whose name began with a ULID, that was
written at most a minute before the cluster's first job, and whose id was at most a year older. A cluster that was founded 3 s after
another program's upload deleted 8 of its 8 objects. `hold-sweep` did not help once they had tombstones, and `audit`, which had its own
copy of the rule, promised to delete objects that the sweep would not.

## Options

| Proof of ownership | Verdict |
|---|---|
| Tighter slacks | No age proves anything, and a neighbour that goes on writing has no age at all. |
| List the bucket at the founding, and spare what is there | Millions of keys in the log, and no help against later writes. |
| Sweep the folders in which a file has been registered | The other program's objects were in `data/wind/`, as the cluster's own are. |
| Reserve each key in the log before its upload, as jobs do | Exact, and adds a commit to every write. |
| A keyed hash in the id's random bits | No change of layout. But clients in any language make ids, and each would need the key. |
| A tag in the object's metadata | A listing does not show it, so it costs a request for each suspect. |
| A folder named after the cluster's random id | Chosen. |

The folder is also the only option that makes the sweep cheaper, since it lists nothing else. It costs 27 bytes a key. The leader decides what is an
orphan and replicas only check that it is barred, so the narrower sweep needed no level, and works in a mixed cluster under any new leader.

The price is that an embedding database's orphans, and those under the old `data/`, stay until someone declares their prefix. Declaring `data/` at the
upgrade was considered, and is the very guess that deleted the neighbour's objects. `audit` lists them apart, by the sweep's own function.

An orphan's tombstone is now marked, and the collection spares it if the sweep has been held or the prefix taken back. The grace was always
meant as time to think again, and had not been.

## What a job wrote in vain

A job that uploaded and did not land left its output to the sweep. That copy kept erased rows after the erasure was called complete, and outside
the folder it would now have stayed for good. Its keys are reserved in the log, so they are provably the cluster's. Burying them all would
delete the seals that fence the old term, and telling seals from content in the collection would let a failing read block deletes. So whoever closes the job
says which keys have content. It knows already which of its seals got 412, and reads one byte of only those.

At first a new leader did the same with what an older term had uploaded. A fault test on a stalled machine then caught a frozen leader
that woke after the grace, sent its second attempt, and found the key free. That object is the fence for its key, so it is now left to the sweep.
