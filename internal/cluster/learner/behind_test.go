package learner_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
	"google.golang.org/protobuf/proto"
)

// loads is a World and a Feed that only counts the loads, and remembers the last Ask.
type loads struct {
	learner.World
	checkpoints, snapshots int
	seq                    uint64
}

func (*loads) Dial(roster.Member)           {}
func (w *loads) LoadCheckpoint()            { w.checkpoints++ }
func (w *loads) LoadSnapshot(roster.Member) { w.snapshots++ }
func (*loads) Close()                       {}

func (w *loads) Send(m proto.Message) {
	if ask, ok := m.(*peerpb.Ask); ok {
		w.seq = ask.GetSeq()
	}
}

func TestAPagedReaderThatIsFarBehindSkipsToACheckpointAndThenToASnapshot(t *testing.T) {
	world, now, writer := &loads{}, time.Unix(0, 0), roster.Member{ID: 7, Name: "writer", Role: model.Writer}
	c := learner.New(learner.Config{Self: roster.Member{ID: 9, Name: "reader", Role: model.Reader}, Replica: replica.New(), World: world, Logger: slog.New(slog.DiscardHandler)}, now)
	hear := func(index uint64) {
		c.Dialed(writer.ID, world)
		c.Receive(world, &peerpb.News{Seq: world.seq, Index: index, Writers: []*peerpb.Report{peerpb.NewReport(writer.ID, roster.Report{Live: true})}})
		if err := c.Tick(now); err != nil {
			t.Fatal(err)
		}
	}
	load := func() {
		s := statetest.New(t).State
		s.Catalog().PageOut()
		c.Loaded(s, nil)
	}
	c.Introduce(writer)
	hear(100_000)
	load()
	if hear(100_000); world.checkpoints+world.snapshots != 1 {
		t.Fatalf("a reader that can catch up has loaded again: %+v", world)
	}
	c.Receive(world, &logpb.Effects{After: c.Replica.Position().Index, Index: 100_000, Patch: c.Replica.View().PatchFrom(c.Replica.View())})
	if hear(600_000); world.checkpoints != 2 {
		t.Fatalf("it has not skipped to a checkpoint: %+v", world)
	}
	load() // That is as old.
	hear(600_000)
	if hear(600_000); world.checkpoints != 2 || world.snapshots != 1 {
		t.Fatalf("it has not turned to a writer: %+v", world)
	}
}

// In a large expiry, the writers' history may pass a snapshot while that is on its way, and the newest checkpoint is older still.
func TestAJoinerNeverGoesBackToAnOlderState(t *testing.T) {
	world, writer := &loads{}, roster.Member{ID: 7, Name: "writer", Role: model.Writer}
	c := learner.New(learner.Config{Self: roster.Member{ID: 9, Name: "reader", Role: model.Reader}, Replica: replica.New(), World: world, Logger: slog.New(slog.DiscardHandler)}, time.Unix(0, 0))
	c.Introduce(writer)
	c.Loaded(statetest.New(t).State, nil)
	c.Dialed(writer.ID, world)
	c.Receive(world, &logpb.Effects{After: c.Replica.Position().Index, Index: 1000, Term: c.Replica.Position().Term, Patch: c.Replica.View().PatchFrom(c.Replica.View())})
	reached := c.Replica.Position().Index
	c.Receive(world, &peerpb.Gap{})
	if c.Loaded(statetest.New(t).State, nil); reached != 1000 || c.Replica.Position().Index != reached {
		t.Errorf("it has gone from index %d to %d", reached, c.Replica.Position().Index)
	}
}

func TestAReaderIsToldWhichWritersAreFull(t *testing.T) {
	world, now, writer := &loads{}, time.Unix(0, 0), roster.Member{ID: 7, Name: "writer", Role: model.Writer}
	c := learner.New(learner.Config{Self: roster.Member{ID: 9, Name: "reader", Role: model.Reader}, Replica: replica.New(), World: world, Logger: slog.New(slog.DiscardHandler)}, now)
	c.Introduce(writer)
	c.Dialed(writer.ID, world)
	c.Receive(world, &peerpb.News{Seq: world.seq, Writers: []*peerpb.Report{peerpb.NewReport(writer.ID, roster.Report{Live: true, Full: true})}})
	if report := c.Status().Near[writer.ID]; !report.Live || !report.Full {
		t.Errorf("it knows %+v", report)
	}
}
