package state_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

var histories = flag.String("histories", "testdata/level*", "the folders of histories that releases have recorded")

// step is one step of a history, as a release applied it: 9824077e0a7e in testdata/level2, e50b777a8800 in
// level3, 13e2537c5dba in level4 and level5, b27aac5c602d in level6, and ad291e16fbb3 in level7.
// The first has only a roster or a restored state, and each other one an entry or a restore. journal/levels.md
// says how they were recorded.
type step struct {
	Roster, Snapshot []byte
	Entry            state.Entry
	Epoch            *epoch
	Lost             []model.File
	// Sum is that release's sumOf.
	Sum uint32
}

// epoch is a release's state.Epoch. Redone marks a restore that undid an order, and so left the old history.
type epoch struct {
	Number   uint64
	Position model.Position
	Nonce    uint64
	Began    time.Time
	Lossless bool
	Redone   bool
}

// sumOf covers the bytes of the whole state, and the words of any refusal.
func sumOf(v *state.View, o state.Outcome) uint32 {
	return uint32(xxhash.Sum64String(fmt.Sprint(v.Hash(), v.VerdictHash(), o.Index, o.Err())))
}

func (s step) apply(to *state.State) state.Outcome {
	if s.Epoch != nil {
		e := s.Epoch
		to.BeginEpoch(state.Epoch{Number: e.Number, Position: e.Position, Nonce: e.Nonce, Began: e.Began, Lossless: e.Lossless}, s.Lost)
		if e.Redone && to.Level() >= level.Five {
			to.ExtendFork(to.View().Jobs().Forked())
		}
		return state.Outcome{}
	}
	return to.Apply(s.Entry)
}

func readHistory(path string) (*state.State, []step, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, nil, err
	}
	var steps []step
	for decoder := gob.NewDecoder(unzipped); ; {
		var s step
		if err := decoder.Decode(&s); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		steps = append(steps, s)
	}
	if first := steps[0].Snapshot; first != nil {
		restored, err := snapshot.Read(bytes.NewReader(first))
		return restored, steps[1:], err
	}
	var stored logpb.Roster
	if err := proto.Unmarshal(steps[0].Roster, &stored); err != nil {
		return nil, nil, err
	}
	members, err := roster.FromProto(&stored)
	return state.New(members), steps[1:], err
}

func eachHistory(t *testing.T, test func(*testing.T, *state.State, []step)) {
	paths, err := filepath.Glob(filepath.Join(*histories, "*.gob.gz"))
	if len(paths) == 0 {
		t.Fatalf("no histories: %v", err)
	}
	for i, path := range paths {
		t.Run(path, func(t *testing.T) {
			if i%10 != 0 {
				need.Long(t)
			}
			t.Parallel()
			s, steps, err := readHistory(path)
			if err != nil {
				t.Fatal(err)
			}
			test(t, s, steps)
		})
	}
}

// If this fails, a change needs a gate: see package level.
func TestAtAReleasedLevelEachEntryGivesTheBytesOfThatRelease(t *testing.T) {
	eachHistory(t, func(t *testing.T, s *state.State, steps []step) {
		for i, step := range steps {
			if outcome := step.apply(s); sumOf(s.View(), outcome) != step.Sum {
				var cmd logpb.Command
				_ = proto.Unmarshal(step.Entry.Data, &cmd) // A change of files is no message.
				t.Fatalf("step %d gives another state or answer: %v, from %v", i, outcome.Err(), &cmd)
			}
			if err := s.View().Jobs().CheckWindows(s.Position().Index); err != nil {
				t.Fatalf("after step %d: %v", i, err)
			}
			if i%100 == 99 {
				s = throughSnapshot(t, s)
			}
		}
	})
}

// The rest of the history then plays a leader that has not heard of the finish.
func TestEveryReplicaConvertsAHistoryAlikeAndHidesNoRow(t *testing.T) {
	eachHistory(t, func(t *testing.T, s *state.State, steps []step) {
		cut := int(steps[len(steps)-1].Sum) % len(steps)
		for _, step := range steps[:cut] {
			step.apply(s)
		}
		loaded, before := throughSnapshot(t, s), listing(s.View())
		raise := step{Entry: state.Entry{Index: s.Position().Index + 1, Term: s.Position().Term, Data: state.EncodeRaise(level.Newest)}}
		for i, step := range append([]step{raise}, steps[cut+1:]...) {
			if first, second := step.apply(s), step.apply(loaded); sumOf(s.View(), first) != sumOf(loaded.View(), second) {
				t.Fatalf("%d steps after the finish, a replica that began from a snapshot differs", i)
			}
			if i == 0 && listing(s.View()) != before {
				t.Fatalf("the finish changed a listing")
			}
			if i%100 == 0 {
				loaded = throughSnapshot(t, loaded) // Loading checks the rollups' records.
			}
		}
	})
}

// listing sums every file, with the deletes and expiries that hide its rows.
func listing(v *state.View) uint64 {
	sum := xxhash.New()
	for table := range v.Tables() {
		for f := range v.Files(model.Selection{Table: table, Span: model.AllTime()}) {
			fmt.Fprint(sum, f.ID, f.Expired, len(f.PendingDeletes))
		}
	}
	return sum.Sum64()
}
