# The review of the code

A model that wrote none of the code read it, asking whether the tree shows the architecture, whether each file does one job,
and what is written twice or left over. It read the node and the commands, but for the S3 client's calls, the status page's
scripts and the engine's two inner packages. Of the tools it read `local`, most of `chaos` and part of `bench`; the rest, and
the tests, were only searched.

## Showing that nothing changed

The simulator gives each run a digest of what happened and when. The digests of 200 seeds were the same before and after each
of the two rounds of edits to the code that it runs. Comparing its text traces too was a mistake: protobuf varies its spacing
from build to build, and all 200 then differed.

## What was found

- **The table of packages was untrue.** It said that imports point down, but `consensus`, `peer`, `discovery` and `snapshot`
  pointed up, and several packages had no row. The imports were sound and the order was wrong. `internal/lab/lint` now reads the
  table and enforces it, so there is no second list to keep.
- **The page said that a rollup is refused if its inputs have changed.** It lands, and the window stays due.
- **A search for duplicates found almost nothing:** its 207 pairs were nearly all imports and protobuf. The real twins were too
  short for it: a cancellable sleep in over ten places, paging through the bucket in three, create-or-swap in two.
- **`deadcode` found nothing either,** since it keeps any exported method that reflection could reach. Counting uses by name
  found `Status.Queued`, `Server.Metrics`, `View.Totals` and `View.Annotator`. By that count every message and field of the
  log and the wire is used. Nothing is left of the time when learners were the Raft library's.
- **In `voter` and `follow`,** conditions of four or five terms hid rules that deserved names, such as `reachedFloor` and
  `needsWitnesses`. `answer` meant both a peer's pulse and the reply to a request.

## What was left

- **`internal/` stays flat.** A folder for the tools would not hold a clean line: `keelson dev` needs `local`, `sample` and
  `s3server`, and `bench` and `chaos` are commands of the program. The table draws the line, and the test keeps a node from
  importing any of them.
- **`voter` and `follow` each have a queue of requests.** They look alike, but one is ruled by terms and the other by feeds.
  What they share is in `peerpb/op.go`.
- **`sim` mirrors the loops of `consensus`,** so a change to how a Core is driven must be made in both. Nothing checks that.
- **`voter.Core` is one type spread over twenty files,** and any of them can reach any field.
- The engine, `internal/lab/promise` and the example keep their own small helpers, because they may not import the internal ones.
  `bench` still has its own sleep too.
- `chaos` and `e2e` each spell out how to open a local cluster's bucket. A method in `local` was tried, and brought the AWS SDK
  into the etcd benchmark's module.
- A one-line bounded append stands in `roster`, `jobs` and `state`. Sharing it would take a package with no other purpose.
