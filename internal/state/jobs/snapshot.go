package jobs

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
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
	if !v.early {
		queues = append(queues, &v.erased)
	}
	for i := range v.holds {
		queues = append(queues, &v.holds[i].kept)
	}
	return queues
}

// Parts returns the view's stored form. Equal states have equal parts.
func (v *View) Parts() []Part {
	chunks := v.tableChunks()
	parts := []Part{{Encode: func() []byte { return marshal(v.proto(len(chunks))) }}}
	for _, t := range v.queues() {
		for _, c := range t.full {
			parts = append(parts, Part{c.digest, func() []byte { return c.data }})
		}
		parts = append(parts, Part{Encode: func() []byte { return t.tail }})
	}
	for _, c := range chunks {
		parts = append(parts, Part{c.digest, func() []byte { return c.data }})
	}
	return parts
}

func (v *View) proto(chunks int) *logpb.JobsState {
	stored := &logpb.JobsState{Open: v.open, Setbacks: v.setbacks, Intents: v.intents, Sweep: v.sweep, Gated: v.gated, Halt: v.halt, Checkpoints: v.checkpoints}
	stored.Requeued, stored.KeepsWhole, stored.Standing = v.requeued, !v.trusting, v.standing
	stored.UncheckedUntil, stored.UntracedUntil, stored.RoundedUntil = v.uncheckedUntil, v.untracedUntil, v.roundedUntil
	for _, h := range v.holds {
		stored.Holds = append(stored.Holds, h.Hold)
	}
	for _, t := range v.queues() {
		stored.Queues = append(stored.Queues, &logpb.JobsState_Queue{First: t.first, End: t.end})
	}
	for _, t := range v.old.sorted() {
		stored.Tables = append(stored.Tables, t.proto())
	}
	if !v.early {
		stored.TableChunks, stored.Erasures, stored.Mixed = new(uint32(chunks)), v.erasures, v.mixed
	}
	return stored
}

// Load returns the state that has the given encoded parts, and takes ownership of them.
func Load(parts [][]byte) (*State, error) {
	s := New(level.Newest)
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
	s.requeued, s.uncheckedUntil, s.untracedUntil, s.roundedUntil = stored.Requeued, stored.UncheckedUntil, stored.UntracedUntil, stored.RoundedUntil
	s.standing = stored.Standing
	for _, h := range stored.Holds {
		s.holds = append(s.holds, hold{Hold: h})
	}
	s.early, s.trusting = stored.TableChunks == nil, !stored.KeepsWhole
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
	if len(parts) != int(stored.GetTableChunks()) {
		return errMissingPart
	}
	return s.loadTables(&stored, parts)
}
