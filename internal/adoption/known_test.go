package adoption

import (
	"context"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func (r *rig) order(order *logpb.Order) {
	order.Table = "t"
	r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
}

func TestAMergedOriginalWasNotAdoptedBeforeIntoAnotherTable(t *testing.T) {
	r := newRig(t, 1)
	r.expect(true, 1, 0)
	r.rewrite()
	a := r.adoption(true)
	a.Table = "other"
	r.expectOf(a, 0, 0, "another table")
}

func TestNothingWasAdoptedBeforeIntoATableThatIsBeingDropped(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.order(&logpb.Order{Action: &logpb.Order_Drop{Drop: r.log.ID().Bytes()}})
	if err := r.adoption(false).Run(t.Context(), func(*api.AdoptResponse) error { return nil }); model.ReasonOf(err) != model.Overloaded {
		t.Errorf("the client must be told to try again, and got %v", err)
	}
}

// goBack restores the state to before every adoption.
func (r *rig) goBack(to level.Level) {
	lost := r.view()
	r.log = statetest.NewAt(r.t, to)
	for r.view().Position().Index < lost.Position().Index {
		_, _ = r.Reserve(r.t.Context())
	}
	r.log.State.InheritHolds(1, lost)
}

func TestWhatALostHistoryMergedWasNotAdoptedBefore(t *testing.T) {
	r := newRig(t, 1)
	r.expect(true, 1, 0)
	r.log.Commit(nil, r.files())
	r.goBack(level.Six)
	r.expect(true, 0, 0, "copy it to another key")
}

func TestARepeatedDeleteWaitsForTheOriginalsOfALostHistory(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six} {
		r := newRig(t, 1)
		r.expect(false, 1, 0)
		erase := func() {
			r.order(&logpb.Order{Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MaxTime: 5}}})
		}
		erase()
		r.goBack(at)
		r.log.Commit([]model.File{r.log.File("t", "s", model.Span{})}, nil)
		erase()
		work := r.view().Jobs()
		if holders := work.KeptFor(slices.Collect(work.Erasures()), 1); len(holders) != 1 {
			t.Errorf("level %d: the delete waits for %v", at, holders)
		}
		r.expect(false, 0, 0, "would return")
	}
}

func TestAFileRanksAboveThoseThatAnotherRunHasSavedBeforeIt(t *testing.T) {
	r := newRig(t, 0)
	r.upload("old/1.parquet", "5")
	r.upload("old/2.parquet", "5")
	r.beforeCommit = func() {
		other := r.adoption(false)
		other.Prefix = "old/1.parquet"
		r.expectOf(other, 1, 0)
	}
	r.expect(false, 1, 1)
	ranks := map[string]uint64{}
	for _, file := range r.files() {
		alias, _ := model.ParseAlias(file.Key)
		ranks[alias.Object] = alias.Rank
	}
	if ranks["old/2.parquet"] <= ranks["old/1.parquet"] {
		t.Errorf("the ranks are %v", ranks)
	}
}

// oddStore cannot decrypt one object, and lists each twice.
type oddStore struct{ bucket.Client }

func (s oddStore) Do(ctx context.Context, request bucket.Request) (bucket.Reply, error) {
	if request.Op == bucket.GetRange && model.ObjectKey(request.Key) == "old/0001" {
		return bucket.Reply{}, bucket.ErrBadRequest
	}
	reply, err := s.Client.Do(ctx, request)
	reply.Page = append(reply.Page, reply.Page...)
	return reply, err
}

func TestAnUnreadableObjectStopsNoOtherAndNoneIsAdoptedTwice(t *testing.T) {
	r := newRig(t, 3)
	a := r.adoption(false)
	a.Store = bucket.Methods{Client: oddStore{bucket.ClientOf(r.store)}}
	r.expectOf(a, 2, 0, "the store refuses to read it")
}

func TestAnOriginalThatWasEmptiedIsPassedOver(t *testing.T) {
	r := newRig(t, 1)
	r.expect(true, 1, 0)
	key := model.ObjectKey(r.files()[0].Key)
	r.rewrite()
	r.upload(key, "")
	r.expect(true, 0, 0)
}
