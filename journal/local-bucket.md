# The local bucket and the S3 client

The fence rests on what S3 refuses, so a stand-in must refuse exactly that, and must sync before it
answers. The embeddable servers ignore some conditions or never sync, so we wrote one.

## Storage

Keys live in Pebble, and large contents in one file each. A file per key was ruled out without a trial:
it cannot hold both `f` and `f/g`, nor list in byte order. Pebble shows a write before it is synced, so
reads take the key's lock and a listing waits for a sync. A test cuts the power under concurrent reads
and writes. It fails if the blob's sync, the directory's sync, the index's sync or the read lock is removed.

A blob costs three syncs, and a write to the index shares one. The first limit for contents in the index
was 32 KiB, a guess. For 128 KiB objects that gave 85 MB/s, and a limit of 256 KiB gave 164 MB/s in the next
run, so we took it. We have not measured what it costs in compaction over hours.

`go test ./internal/lab/s3server -run '^$' -bench . -cpu 8`, with 32 clients and the server in one process,
on a 32-core AMD EPYC that was heavily loaded by other work. These are single short runs:

| Object | PUT | GET |
|---|---|---|
| 1 KiB | 5,400 a second | 7,100 a second |
| 128 KiB | 211 MB/s | 641 MB/s |
| 4 MiB | 957 MB/s | 3,183 MB/s |

With 2 million keys (`-keys 2000000`), a page of 1,000 took 24 ms through the SDK, and a listing that
folds them all into 100 prefixes took 1.5 ms in the server. As its own process, the server used 1.2 s of
CPU for a PUT of 300 MiB and 0.3 s for a download of that size. An upload in parts took 1.6 s from rclone and
3.1 s from the AWS CLI.

## What outside programs found

- **The AWS CLI hung for a minute** after uploading an empty file. Go's server sends no `100 Continue`
  for an empty body. Now ours does.
- **The AWS CLI uploads in parts above 8 MiB**, so the server has multipart uploads although Keelson
  never uses them. A 300 MiB file went both ways with its and rclone's defaults, across a `kill -9`.
  Server-side copy is still 501, which rclone reports when only a file's time has changed.
- **SeaweedFS forgot the prefix** when a listing started before it: 1,251 keys instead of 300. The client
  no longer sends such a start.
- **SeaweedFS's 412 to a large upload sometimes arrived as a connection reset** (2 of 22 runs). We blamed
  the SDK's one-second wait for `100 Continue`, lengthened it, and were wrong. The SDK leaves a request's
  HTTP version unset, so net/http never waits at all. With the version set, 16 of 16 runs passed. Below
  2 MiB the SDK does not ask to wait, so a reset remains possible there; it counts as an unknown outcome.
- **SeaweedFS stalls for up to 20 s after its first successful write**, and answers 500 meanwhile. The
  test helper waits for five clean bursts.

## What the client may conclude

| Answer | Conclusion |
|---|---|
| 412; 409 or 404 with S3's code for the key | this attempt was not applied |
| 404 for the bucket, or from a proxy | nothing; above all, not that the object is absent |
| 503, 429 | back off; the outcome is unknown. Our first interface listed this as "not applied", which S3 does not promise |
| 200 to a batch delete | nothing, until each key's outcome is read |
| An empty page of a listing | not the end, unless it says so |

S3 gives some bad arguments another meaning instead of an error, so the client refuses them: an empty
ETag is no condition, a malformed range is the whole object, and a key that XML cannot carry names another
key in a batch delete.

Nothing here has run against Amazon S3. The 404 for a conditional delete of an absent key is from memory;
Keelson does not use that call. The local server never answers 409, because it queues racing writes.
