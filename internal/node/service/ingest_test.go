package service_test

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// solo applies each command at once.
type solo struct {
	service.Consensus
	replica *replica.Replica
}

func (s solo) Propose(_ context.Context, command []byte) (model.Position, error) {
	outcome := s.replica.Apply([]state.Entry{{Index: s.replica.Position().Index + 1, Term: 1, Data: command}})[0]
	return outcome.Position, outcome.Err()
}

func (s solo) ProposeChanges(ctx context.Context, changes []requests.Change) {
	for i, change := range changes {
		if change.Err == nil {
			changes[i].Saved, changes[i].Err = s.Propose(ctx, change.Command)
		}
	}
}

// bySuffix owns the keys that end in .own.
type bySuffix struct{ model.Executor }

func (bySuffix) Owns(f model.File) bool { return strings.HasSuffix(f.Key, ".own") }

// sizes is a bucket of which only the sizes are known. One of -1 fails.
type sizes map[string]int64

func (s sizes) GetRange(_ context.Context, key string, offset, length int64) ([]byte, error) {
	switch size, ok := s[key]; {
	case !ok:
		return nil, model.ErrNoObject
	case size < 0:
		return nil, errors.New("the bucket is down")
	case offset >= size:
		return nil, bucket.ErrRange
	default:
		return make([]byte, min(length, size-offset)), nil
	}
}

func (sizes) Upload(context.Context, string, []byte) error { return errors.ErrUnsupported }

func TestIngestAddsNothingThatCannotBeRead(t *testing.T) {
	objects, log := sizes{}, solo{replica: replica.New()}
	log.replica.Restore(statetest.Genesis())
	s := service.New(service.Config{Replica: log.replica, Consensus: log, Objects: objects})
	s.SetExecutor(guard.Executor(bySuffix{}, slog.New(slog.DiscardHandler)))
	must := func(at model.Position, err error) model.Position {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return at
	}
	adding := func(table, shard, suffix string, stated uint64, size ...int64) model.Change {
		id := model.NewID()
		file := model.File{ID: id, Key: id.String() + suffix, Table: table, Shard: shard, Bytes: stated}
		if len(size) > 0 {
			objects[file.Key] = size[0]
		}
		return model.Change{ID: model.NewID(), Add: []model.File{file}}
	}
	must(s.Propose(t.Context(), statetest.Tick(level.Newest, time.Now(), 0)))
	order := &logpb.Order{Table: "raw", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "hourly", Window: int64(time.Hour)}}}
	rollUp, _ := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
	must(s.Propose(t.Context(), rollUp))

	from := func(origin string, change model.Change) model.Change {
		change.Origins = map[string]string{change.Add[0].Table: origin}
		return change
	}
	expired := from("bucket=farm", adding("emptied", "", ".own", 10, 10))
	must(s.Commit(t.Context(), expired))
	must(s.Commit(t.Context(), model.Change{ID: model.NewID(), Remove: expired.Add}))

	for _, c := range []struct { // in order, since some rely on those before
		name   string
		change model.Change
		want   model.Reason
	}{
		{"an object as stated", adding("wind", "", ".own", 10, 10), ""},
		{"an object of no stated size", adding("wind", "", ".own", 0, 10), ""},
		{"no object", adding("wind", "", ".own", 10), model.Precondition},
		{"a survey", model.Change{ID: model.NewID(), Schemas: map[string]model.SchemaChange{"wind": {CompleteAsOf: 1}}}, model.Denied},
		{"a longer object", adding("wind", "", ".own", 10, 11), model.Precondition},
		{"a shorter object", adding("wind", "", ".own", 10, 9), model.Precondition},
		{"an absurd size", adding("wind", "", ".own", math.MaxUint64, 10), model.Precondition},
		{"a bucket that is down", adding("wind", "", ".own", 10, -1), model.Unreachable},
		{"the rollup shard", adding("wind", model.RollupShard, ".own", 10, 10), model.Denied},
		{"a foreign file among owned ones", adding("wind", "", ".csv", 10, 10), model.Denied},
		{"a foreign file under a rollup", adding("raw", "", ".csv", 10, 10), model.Denied},
		{"a foreign file in a rollup's target", adding("hourly", "", ".csv", 10, 10), model.Denied},
		{"a foreign file in a table whose rows have all gone", adding("emptied", "", ".csv", 10), model.Denied},
		{"one from that table's origin", from("bucket=farm", adding("emptied", "", ".csv", 10)), ""},
		{"a foreign file in a table of its own", adding("theirs", "", ".csv", 10), ""},
		{"an owned file beside it", adding("theirs", "", ".own", 10, 10), ""},
		{"another foreign file there", adding("theirs", "", ".csv", 10), ""},
	} {
		var got model.Reason
		at, err := ingestOne(t.Context(), s, c.change)
		if refusal, ok := errors.AsType[*model.Refusal](err); ok {
			got = refusal.Reason
		} else {
			delete(objects, c.change.Add[0].Key)
			if again := must(ingestOne(t.Context(), s, c.change)); again != must(at, err) {
				t.Errorf("%s: saved at %v, and a retry was told %v", c.name, at, again)
			}
		}
		if got != c.want {
			t.Errorf("%s: got %q (%v), want %q", c.name, got, err, c.want)
		}
	}
}

// A write looks at its table's policy as it arrives, and is committed after its upload.
func TestAForeignFileThatOvertakesATablesFirstWriteIsNotSavedBesideIt(t *testing.T) {
	log := solo{replica: replica.New()}
	log.replica.Restore(statetest.Genesis())
	s := service.New(service.Config{Replica: log.replica, Consensus: log, Objects: sizes{}})
	s.SetExecutor(guard.Executor(bySuffix{}, slog.New(slog.DiscardHandler)))
	arrived, err := s.Propose(t.Context(), statetest.Tick(level.Newest, time.Now(), 0))
	if err != nil {
		t.Fatal(err)
	}
	adding := func(suffix string, asOf uint64) model.Change {
		id := model.NewID()
		return model.Change{ID: model.NewID(), AsOf: asOf, Add: []model.File{{ID: id, Key: id.String() + suffix, Table: "wind"}}}
	}
	if _, err := ingestOne(t.Context(), s, adding(".csv", 0)); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Commit(t.Context(), adding(".own", arrived.Index)); model.ReasonOf(err) != model.Precondition {
		t.Errorf("points that cannot be queried got %v", err)
	}
}

// inTurn is a solo that several goroutines may call.
type inTurn struct {
	solo
	mu sync.Mutex
}

func (c *inTurn) Propose(ctx context.Context, command []byte) (model.Position, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.solo.Propose(ctx, command)
}

func (c *inTurn) ProposeChanges(ctx context.Context, changes []requests.Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.solo.ProposeChanges(ctx, changes)
}

func TestATableThatManyForeignChangesBeginAtOnceTakesThemAllAndNoPoint(t *testing.T) {
	for _, variant := range []string{"plain", "with schemas", "with asOf"} {
		log := &inTurn{solo: solo{replica: replica.New()}}
		log.replica.Restore(statetest.GenesisAt(level.Newest))
		s := service.New(service.Config{Replica: log.replica, Consensus: log, Objects: sizes{}})
		s.SetExecutor(guard.Executor(bySuffix{}, slog.New(slog.DiscardHandler)))
		arrived, err := s.Propose(t.Context(), statetest.Tick(level.Newest, time.Now(), 0))
		if err != nil {
			t.Fatal(err)
		}
		adding := func(table, suffix string) model.Change {
			id := model.NewID()
			return model.Change{ID: model.NewID(), Add: []model.File{{ID: id, Key: id.String() + suffix, Table: table}}}
		}
		changes := make([]model.Change, 400)
		for i := range changes {
			changes[i] = adding("theirs", ".csv")
			switch variant {
			case "with schemas":
				changes[i].Schemas = map[string]model.SchemaChange{"theirs": {}}
			case "with asOf":
				changes[i].AsOf = arrived.Index
			}
		}
		for i, outcome := range s.Ingest(t.Context(), changes...) {
			if outcome.Err != nil || outcome.Saved.Index == 0 {
				t.Fatalf("%s: change %d got %v, %v", variant, i, outcome.Saved, outcome.Err)
			}
		}
		points := adding("theirs", ".own")
		points.AsOf = arrived.Index
		if _, err := s.Commit(t.Context(), points); model.ReasonOf(err) != model.Precondition {
			t.Errorf("%s: points that cannot be queried got %v", variant, err)
		}
	}
}

func ingestOne(ctx context.Context, s *service.Service, change model.Change) (model.Position, error) {
	outcome := s.Ingest(ctx, change)[0]
	return outcome.Saved, outcome.Err
}

func TestIngestNamesTheOriginOnlyOfItsOwnFiles(t *testing.T) {
	log := solo{replica: replica.New()}
	log.replica.Restore(statetest.Genesis())
	s := service.New(service.Config{Replica: log.replica, Consensus: log})
	add := func(table string) []model.File {
		id := model.NewIDAt(s.Now())
		return []model.File{{ID: id, Key: table + "/" + id.String(), Table: table, Span: model.Span{Min: 1, Max: 2}, Bytes: 1}}
	}
	for name, change := range map[string]model.Change{
		"no file":   {AsOf: 1, Trims: model.NewIDAt(s.Now()), Origins: map[string]string{"wind": "bucket=mine"}},
		"another's": {Add: add("sun"), Origins: map[string]string{"wind": "bucket=mine"}},
		"a copy":    {Add: add("wind"), Origins: map[string]string{"wind": "copied-windows=876000h"}},
	} {
		change.ID = model.NewIDAt(s.Now())
		if err := s.Ingest(t.Context(), change)[0].Err; model.ReasonOf(err) != model.Denied {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
