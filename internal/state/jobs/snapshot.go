package jobs

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Part is a piece of a view's stored form.
type Part struct {
	// Name is the same for parts with the same content. It is empty for a part that keeps changing.
	Name string
	// Encode returns bytes that the caller must not change.
	Encode func() []byte
}

func (v *View) queues() []*queue {
	queues := []*queue{&v.tombstones, &v.runs, &v.orders}
	for i := range v.holds {
		queues = append(queues, &v.holds[i].kept)
	}
	return queues
}

// Parts returns the view's stored form. Equal states have equal parts.
func (v *View) Parts() []Part {
	parts := []Part{{Encode: func() []byte { return marshal(v.proto()) }}}
	for _, t := range v.queues() {
		for _, c := range t.full {
			parts = append(parts, Part{c.digest, func() []byte { return c.data }})
		}
		parts = append(parts, Part{Encode: func() []byte { return t.tail }})
	}
	return parts
}

func (v *View) proto() *logpb.JobsState {
	stored := &logpb.JobsState{Open: v.open, Setbacks: v.setbacks, Intents: v.intents, Sweep: v.sweep, Gated: v.gated, Halt: v.halt, Checkpoints: v.checkpoints}
	stored.Requeued = v.requeued
	for _, h := range v.holds {
		stored.Holds = append(stored.Holds, h.Hold)
	}
	for _, t := range v.queues() {
		stored.Queues = append(stored.Queues, &logpb.JobsState_Queue{First: t.first, End: t.end})
	}
	for t := range v.Tables() {
		table := &logpb.TableState{
			Name: t.Name, Retention: t.Retention, Rollup: t.Rollup,
			Dirty: t.dirty.proto(), Expired: t.expired.proto(), Source: t.source, Grain: t.grain,
			Frozen: t.frozen.proto(), Uncounted: t.Uncounted,
		}
		for _, d := range t.Deletes {
			table.Deletes = append(table.Deletes, d.Record)
		}
		stored.Tables = append(stored.Tables, table)
	}
	return stored
}

func (t *timeline) proto() (stored []*logpb.TableState_Stretch) {
	for s := range t.within(model.AllTime()) {
		stored = append(stored, &logpb.TableState_Stretch{MinTime: s.Min, MaxTime: s.Max, Index: s.Index, Since: s.since})
	}
	return stored
}

// Load returns the state that has the given encoded parts, and takes ownership of them.
func Load(parts [][]byte) (*State, error) {
	s := New()
	if err := s.load(parts); err != nil {
		return nil, fmt.Errorf("load the maintenance state: %w", err)
	}
	return s, nil
}

var errMissingPart = errors.New("a part is missing or left over")

func (s *State) load(parts [][]byte) (err error) {
	if len(parts) == 0 {
		return errMissingPart
	}
	var stored logpb.JobsState
	if err := proto.Unmarshal(parts[0], &stored); err != nil {
		return err
	}
	s.requeued = stored.Requeued
	for _, h := range stored.Holds {
		s.holds = append(s.holds, hold{Hold: h})
	}
	if stored.Sweep == nil || len(stored.Queues) != len(s.queues()) {
		return errMissingPart
	}
	s.open, s.setbacks, s.intents, s.sweep = stored.Open, stored.Setbacks, stored.Intents, stored.Sweep
	s.gated, s.halt = stored.Gated, stored.Halt
	s.checkpoints = stored.Checkpoints
	for _, b := range s.setbacks {
		if b.Job == nil || len(b.Id) != len(model.ID{}) {
			return errMissingPart
		}
	}
	for _, table := range stored.Tables {
		if err := s.edit(table.Name).load(table); err != nil {
			return fmt.Errorf("table %q: %w", table.Name, err)
		}
	}
	parts = parts[1:]
	for i, t := range s.queues() {
		minRecord := 0
		if t == &s.tombstones || i >= len(stored.Queues)-len(s.holds) {
			minRecord = stampBytes
		}
		if parts, err = t.load(stored.Queues[i].First, stored.Queues[i].End, minRecord, parts); err != nil {
			return err
		}
	}
	if len(parts) > 0 {
		return errMissingPart
	}
	return nil
}

func (t *Table) load(stored *logpb.TableState) error {
	t.Retention, t.Rollup, t.source, t.grain = stored.Retention, stored.Rollup, stored.Source, stored.Grain
	rolledUp, fed := t.Rollup != nil || len(stored.Dirty)+len(stored.Frozen) > 0, t.source != ""
	if rolledUp && t.Rollup.GetWindow() <= 0 || fed && t.grain <= 0 {
		return errors.New("a rollup has no window")
	}
	for _, record := range stored.Deletes {
		t.Deletes = append(t.Deletes, pendingDelete(record))
	}
	t.dirty.load(stored.Dirty)
	t.expired.load(stored.Expired)
	t.frozen.load(stored.Frozen)
	t.Uncounted = stored.Uncounted
	return nil
}

func (t *timeline) load(stored []*logpb.TableState_Stretch) {
	for _, s := range stored {
		t.put(Stretch{SpanOf(s), s.Index, s.Since})
	}
}
