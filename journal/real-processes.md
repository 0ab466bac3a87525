# Testing on real processes

`keelson dev`, `bench`, `chaos` and the end-to-end tests all need the same thing: a bucket and nodes that can be killed,
frozen and restarted. `internal/lab/local` is that one thing. It knows the binary only by its command line, so it can run an
older one. These choices were argued and not measured; the alternatives were not built.

**Ports.** Asking the kernel for port 0 and closing the socket gives an ephemeral port. While a killed node is down, any
outgoing connection can take it, and a restart then fails for no fault of Keelson's. So ports are drawn from below the
ephemeral range. That leaves two clusters drawing the same port while one's node is down. A lock file would need a shared
directory and cleaning up; a UDP socket of the same number is a lock that every process sees and that ends with its holder.

**Orphans.** Linux's parent-death signal follows the *thread* that forked, and Go ends a thread whenever a goroutine
exits while locked to it. Each child is therefore started and waited for on a thread locked for its whole life.
`TestChildrenEndWhenDevIsKilled` checks it with SIGKILL. macOS has no such signal.

**Which binary.** A test that runs `go build` links the program a second time, hides its dependence on the code from the
test cache, and loses `-race`. Here the test binary is the program: with a first argument that is not a test flag, it
runs the command line.

## What the first runs found

The tests were written from the interface before a node could run. Of the first 24, 18 passed, the stale-leader scenario
among them at all three steps and on both stores. Four failures were the tests' own wrong guesses: the wording of two
errors, a missing `--yes`, and an entry in the change record. Two were real:

- **A former leader never left its maintenance loop.** The loop ended when a wait on the state failed, and that wait
  succeeded at once without looking at its context. The node spun, ignored SIGTERM, and would never have run maintenance
  in a later term. Every test that killed or froze a leader passed; only the rolling restart, which asks one to stop,
  failed. The first report was just "signal: killed". A node that ignores SIGTERM now gets SIGQUIT first, and its stacks
  in the log named the loop.
- **An optional time flag took only RFC 3339.** The parser's own tests passed, but the flag library preferred the
  pointer type's `UnmarshalText` to it.

A test of the commands also showed that an empty `KEELSON_CREDENTIALS` was read as the working directory. An empty
`KEELSON_DATA` would have put a node's log there.

## Holding a stale leader's request

Freezing a process at a chosen step cannot be done by timing. A proxy holds the request, the test freezes its sender, and
the request goes on only after the successor has finished and the window has been refilled. The status that the test
checks is the store's own answer, recorded by the proxy. Three steps are held: the gate, a rollup's output, and the delete
of expired objects. The first two get 412. The third cannot, since a delete has no term; it names only keys that can
never be live again, and the test checks that.
