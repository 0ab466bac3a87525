package history

import (
	"errors"
	"fmt"
	"math"
	"reflect"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
)

// readers follow a writer by its effects, and are held to its whole state and its watches wherever they stop.
// So whatever is added to the state, and is in a snapshot, fails every history that uses it unless it reaches readers too.
type readers struct {
	writer *replica.Replica
	all    []reader
	// fault is the first difference.
	fault error
}

type reader struct {
	*replica.Replica
	// batch is how many entries it lets pass.
	batch uint64
	// base is the writer's view at its index. It is nil for a reader that comes to a new writer each time.
	base *state.View
}

func (rs *readers) start(writer *replica.Replica) {
	view := writer.View()
	rs.writer, rs.all = writer, []reader{{replica.New(), 1, view}, {replica.New(), 13, view}, {replica.New(), 29, nil}}
	for _, r := range rs.all {
		loaded := reloaded(view)
		loaded.Follow()
		r.Restore(loaded)
	}
}

// feed serves the readers whose batch is full, or else all.
func (rs *readers) feed(all bool) {
	view := rs.writer.View()
	if rs.fault != nil {
		return
	}
	hash := view.Hash()
	for i := range rs.all {
		r := &rs.all[i]
		if behind := view.Position().Index - r.Position().Index; behind >= r.batch || all && behind > 0 {
			if err := r.follow(rs.writer, hash); err != nil {
				rs.fault = fmt.Errorf("a reader of batches of %d entries, at index %d: %w", r.batch, view.Position().Index, err)
			}
		}
	}
}

func (r *reader) follow(writer *replica.Replica, hash uint64) error {
	const fewEdits = 200
	from, to := r.View(), writer.View()
	for r.Position() != to.Position() {
		effects, err := writer.Effects(replica.Reader{Edited: r.Received().Index, Patched: from.Position().Index, View: r.base}, to, math.MaxUint64, fewEdits)
		if err != nil {
			return err
		}
		effects.Term = to.Position().Term
		if err := r.ApplyEffects(effects); err != nil {
			return err
		}
	}
	if r.base != nil {
		r.base = to
	}
	if r.View().Hash() != hash {
		return errors.New("its state is not the writer's")
	}
	for table := range to.Jobs().Tables() {
		got, _, _ := r.Watch(table.Name, from.Position().Index)
		if want, _, _ := writer.Watch(table.Name, from.Position().Index); !reflect.DeepEqual(got, want) {
			return fmt.Errorf("its watch of %s has %+v, and the writer's has %+v", table.Name, got, want)
		}
	}
	return nil
}
