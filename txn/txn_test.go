package txn_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// register is a log of one value, which the write with the highest version holds. Each call takes an index.
type register struct {
	// before is called ahead of each reservation and commit.
	before func(call string)

	mu             sync.Mutex
	index, version uint64
	value          string
	deletes        []model.Delete
	refusals       []uint64
}

func (*register) Now() time.Time { return time.Now() }

func (r *register) Reserve(context.Context) (uint64, error) {
	r.before("reserve")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index++
	return r.index, nil
}

func (r *register) Commit(_ context.Context, change model.Change) (model.Position, error) {
	r.before("commit")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index++
	switch {
	case change.NotAfter != 0 && time.Now().UnixNano() > change.NotAfter:
		return model.Position{}, model.Refuse(model.Precondition, "late")
	case slices.ContainsFunc(r.deletes, func(d model.Delete) bool { return d.Index > change.AsOf }):
		r.refusals = append(r.refusals, r.index)
		return model.Position{}, model.Refuse(model.Conflict, "overtaken")
	case change.Add[0].Rows > r.version:
		r.version, r.value = change.Add[0].Rows, change.Add[0].Key
	}
	return model.Position{Index: r.index}, nil
}

func (r *register) DeletesAfter(_ context.Context, index uint64) (map[string][]model.Delete, uint64, error) {
	r.before("deletes")
	return map[string][]model.Delete{"t": slices.DeleteFunc(slices.Clone(r.deletes), func(d model.Delete) bool { return d.Index <= index })}, r.index, nil
}

func (r *register) delete(span model.Span) {
	r.index++
	r.deletes = append(r.deletes, model.Delete{Index: r.index, Span: span})
}

// setting builds a file whose key is the value, and whose rows are its version.
func setting(value string) txn.Build {
	return func(_ context.Context, draft txn.Draft) (model.Change, error) {
		return model.Change{Add: []model.File{{Table: "t", Key: value, Rows: draft.Version}}}, nil
	}
}

func TestADraftNamesOnlyDeletesThatStandBeforeARefusalOfItsWrite(t *testing.T) {
	log, calls := &register{}, 0
	log.before = func(call string) {
		if calls++; call != "reserve" && calls < 8 {
			log.delete(model.Span{Min: int64(calls), Max: int64(calls)})
		}
	}
	var last txn.Draft
	err := txn.Begin(log, txn.Client{Context: t.Context(), Arrived: time.Now()}).Commit(func(ctx context.Context, draft txn.Draft) (model.Change, error) {
		for _, d := range draft.Deletes["t"] {
			if !slices.ContainsFunc(log.refusals, func(refusal uint64) bool { return refusal > d.Index }) {
				t.Errorf("the delete at %d is named after the refusals at %v", d.Index, log.refusals)
			}
		}
		last = draft
		return setting("value")(ctx, draft)
	})
	if err != nil || len(last.Deletes["t"]) != len(log.deletes) || !last.Hides("t", "", 2, nil) || last.Hides("t", "", 1, nil) || last.Hides("other", "", 2, nil) {
		t.Errorf("the last draft has %v of %v, and the write ended with %v", last.Deletes, log.deletes, err)
	}
}

func TestAPanicOfBuildFailsOnlyTheWriteThatCausesIt(t *testing.T) {
	const faulty = 3
	log := &register{before: func(string) {}}
	var writes []*txn.Write
	for range 5 {
		writes = append(writes, txn.Begin(log, txn.Client{Context: t.Context(), Arrived: time.Now()}))
	}
	go txn.CommitAll(writes, func(ctx context.Context, draft txn.Draft) (model.Change, error) {
		if slices.Contains(draft.Writes, faulty) {
			panic("an empty row")
		}
		return setting("value")(ctx, draft)
	})
	for i, w := range writes {
		if err := w.Wait(); (err != nil) != (i == faulty) || errors.Is(err, txn.ErrInDoubt) {
			t.Errorf("write %d ended with %v", i, err)
		}
	}
}

func TestAWriteThatOnlyRemovesIsRefused(t *testing.T) {
	write := txn.Begin(&register{before: func(string) {}}, txn.Client{Context: t.Context(), Arrived: time.Now()})
	err := write.Commit(func(context.Context, txn.Draft) (model.Change, error) {
		return model.Change{Remove: []model.File{{Table: "t"}}}, nil
	})
	if model.ReasonOf(err) != model.Invalid {
		t.Errorf("got %v", err)
	}
}
