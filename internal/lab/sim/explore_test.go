package sim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

const defaultSeeds = 300

// rarePaths must each be reached by some seed, or the seeds have stopped testing it.
var rarePaths = []string{
	"cleared to take part: peers", "cleared to take part: the bucket", "cleared to take part: peers alone",
	"the ledger is in a later term", "a rolled-back disk catches up under its old id", "the power fails during a sync", "start over",
	"leading: crash", "leading: silence", "leading: transfer", "leading: shutdown", "leading: removal",
	"leading: sick: bucket", "leading: sick: cpu", "leading: sick: disk", "leading: sick: load",
	"a fault at a vote", "a fault at a change of voters", "a fault at a snapshot's hint", "a fault at a snapshot's fetch",
	"a fault at a snapshot's write", "a fault at a write of the ledger", "a fault at the gate", "a follower is swamped",
	"a rollback inside an election", "suspension", "the faults last", "a narrow uplink", "409 to a write that overlaps",
	"dropping a log that does not lead to the snapshot", "a bit flips", "a majority is rolled back", "the cluster halts",
	"this disk is old, and catches up in a new term", "with no bucket, change refused: no_majority",
	"the handover timed out", "handing over: sick: links", "removal done",
	"a writer loads a snapshot", "a reader loads a snapshot", "a learner loads a checkpoint",
	"the log no longer continues this node's catalog", "a paged reader lists", "a paged reader cannot list", "a paged reader lists with no bucket",
	"the changes since the last checkpoint have outgrown this reader's memory, so writers serve its listings until the next",
	"change in doubt", "change expired", "change refused: no_majority", "change refused: conflict", "read refused: no_majority",
	"lands: rollup", "lands: retention", "lands: delete", "lands: compaction", "lands: collection", "lands: sweep", "lands: checkpoint",
	"a job lands with a copy of its upload", "a window is revised", "an orphan is deleted", "a key is sealed", "an old term's job is settled", "an old term's landing is refused",
	"412 to an old term's gate", "412 to an ended job's output", "a term finishes an earlier term's fold",
	"a window is drafted", "a window is made ahead", "late rows are added to a window",
	"an order is undone", "an undo comes too late", "a retention is undone", "a promotion is rehearsed",
}

var rareInRestores = []string{
	"a restore is rehearsed", "a restore refuses a hole", "a segment is trimmed", "the archive resumes from a checkpoint",
	"a restore ends the epoch", "a restore loses to the writers", "a restore has fenced this cluster, which confirms nothing from now on",
	"a quorum that ran on confirms a change", "a quorum that ran on confirms a read", "a lost commit is named", "an empty segment proves the epoch", "rollback",
	"a restore takes a survivor's log", "a survivor answers a restore", "a restore needs no watch", "a restore ends at an entry that was not saved",
}

var rareInStandbys = []string{
	"a promotion is rehearsed", "a mirror is killed", "a standby resumes from a checkpoint", "a standby follows a restore", "an erasure reaches the standby",
	"the region is lost", "a promotion is broken off", "a promotion gives up the rest", "a promotion loses nothing",
}

var (
	first    = flag.Uint64("from", 1, "the first seed")
	seeds    = flag.Uint64("seeds", defaultSeeds, "how many seeds to run")
	failures = flag.Int("failures", 20, "stop after this many seeds have failed")
	promise  = flag.String("promise", "", "count only the failures of this check")
	replay   = flag.Uint64("seed", 0, "the seed whose trace TestReplay prints")
	replayed = flag.String("range", "seeds", "the kind of run that TestReplay prints")
	enduring = flag.Bool("enduring", false, "run only the seeds that have the lasting phase")
	messages = flag.Bool("messages", false, "trace every message too")
)

// sweep is what a range of seeds has come to.
type sweep struct {
	mu         sync.Mutex
	seeds      int
	ran        time.Duration
	violations []*Violation
	// reached counts the seeds that reached each path.
	reached map[string]int
}

func (s *sweep) add(r Result) (failed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seeds, s.ran = s.seeds+1, s.ran+r.Ran
	for path := range r.Reached {
		s.reached[path]++
	}
	if violation, ok := errors.AsType[*Violation](r.Err); ok && strings.HasPrefix(violation.Promise, *promise) {
		s.violations = append(s.violations, violation)
	}
	return len(s.violations)
}

// ranges are the kinds of run, by the name that TestReplay knows them under.
var ranges = map[string]func(uint64, io.Writer, bool) Result{"seeds": Explore, "restores": ExploreRestore, "standbys": ExploreStandby}

func TestSeeds(t *testing.T)    { runSeeds(t, "seeds", rarePaths) }
func TestRestores(t *testing.T) { runSeeds(t, "restores", rareInRestores) }
func TestStandbys(t *testing.T) { runSeeds(t, "standbys", rareInStandbys) }

// runSeeds runs a range of seeds on every core.
func runSeeds(t *testing.T, name string, rare []string) {
	need.Long(t)
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	s := &sweep{reached: map[string]int{}}
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1) - 1; i < *seeds; i = taken.Add(1) - 1 {
				if (!*enduring || endures(*first+i)) && s.add(ranges[name](*first+i, nil, false)) >= *failures {
					return
				}
			}
		})
	}
	workers.Wait()

	var report strings.Builder
	for _, path := range slices.Sorted(maps.Keys(s.reached)) {
		fmt.Fprintf(&report, "%7d %s\n", s.reached[path], path)
	}
	t.Logf("%d seeds from %d, %v simulated, %d failed; seeds that reached each path:\n%s", s.seeds, *first, s.ran.Round(time.Second), len(s.violations), &report)
	if s.seeds >= defaultSeeds && !*enduring {
		for _, path := range rare {
			if s.reached[path] == 0 {
				t.Errorf("no seed reached %q", path)
			}
		}
	}
	for _, violation := range s.violations {
		t.Errorf("%v\nreplay: go test ./internal/lab/sim -run TestReplay -range %s -seed %d", violation, name, violation.Seed)
	}
}

func TestReplay(t *testing.T) {
	if *replay == 0 {
		t.Skip("name a seed with -seed")
	}
	if ranges[*replayed] == nil {
		t.Fatalf("-range is one of %v", slices.Sorted(maps.Keys(ranges)))
	}
	if err := ranges[*replayed](*replay, os.Stdout, *messages).Err; err != nil {
		t.Fatal(err)
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var digests [12]uint64
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(len(digests)) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				first, second := sha256.New(), sha256.New()
				a, b, untraced := Explore(seed, first, true), Explore(seed, second, true), Explore(seed, nil, false)
				if !bytes.Equal(first.Sum(nil), second.Sum(nil)) || a.Digest != b.Digest || a.Digest != untraced.Digest {
					t.Error("it gave different runs")
				}
				digests[seed] = a.Digest
			})
		}
	})
	for seed := 1; seed < len(digests); seed++ {
		if digests[seed] == digests[seed-1] {
			t.Errorf("seeds %d and %d gave the same run", seed-1, seed)
		}
	}
}
