package tables

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// store returns the small part of the stored form, and the queues in the order in which they follow it. Those that
// hold tombstones are the first, and one for each hold at the end.
func (v *View) store() (*logpb.JobsState, []*cow.Queue) {
	stored := &logpb.JobsState{KeepsWhole: !v.trusting, Standing: v.standing, Undo: v.undo, LastSwitch: v.lastSwitch, LastEmptied: v.lastEmptied}
	stored.UncheckedUntil, stored.UntracedUntil, stored.RoundedUntil = v.uncheckedUntil, v.untracedUntil, v.roundedUntil
	stored.TextsUnknownUntil, stored.Revocables, stored.HiddenErasures = v.textsUnknownUntil, v.revocables, v.hiddenErasures
	runs, orders := v.Board.Store(stored)
	tombstones, erased, held := v.Bin.Store(stored)
	queues := []*cow.Queue{tombstones, runs, orders}
	if !v.early {
		stored.Erasures, stored.Mixed, stored.Unmerged = v.erasures, v.mixed, v.unmerged
		queues = append(queues, erased)
	}
	return stored, append(queues, held...)
}

// Parts returns the view's stored form. Equal states have equal parts.
func (v *View) Parts() []cow.Chunk {
	stored, queues := v.store()
	parts := []cow.Chunk{{}}
	for _, q := range queues {
		stored.Queues = append(stored.Queues, &logpb.JobsState_Queue{First: q.First(), End: q.End()})
		parts = append(parts, q.Chunks()...)
	}
	for _, t := range v.old.Sorted() {
		stored.Tables = append(stored.Tables, t.proto())
	}
	if !v.early {
		chunks := v.tables.Chunks(encodeTables)
		stored.TableChunks = new(uint32(len(chunks)))
		parts = append(parts, chunks...)
	}
	parts[0].Data = cow.Marshal(stored)
	return parts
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

// loadHeader undoes store, but for the contents of the queues.
func (s *State) loadHeader(stored *logpb.JobsState) error {
	s.uncheckedUntil, s.untracedUntil, s.roundedUntil = stored.UncheckedUntil, stored.UntracedUntil, stored.RoundedUntil
	s.textsUnknownUntil, s.revocables, s.hiddenErasures = stored.TextsUnknownUntil, stored.Revocables, stored.HiddenErasures
	s.trusting, s.standing, s.undo, s.lastSwitch = !stored.KeepsWhole, stored.Standing, stored.Undo, stored.LastSwitch
	s.lastEmptied = stored.LastEmptied
	s.erasures, s.mixed, s.unmerged = stored.Erasures, stored.Mixed, stored.Unmerged
	return errors.Join(s.jobs.Load(stored), s.garbage.Load(stored))
}

func (s *State) load(parts [][]byte) (err error) {
	if len(parts) == 0 {
		return errMissingPart
	}
	var stored logpb.JobsState
	if err := proto.Unmarshal(parts[0], &stored); err != nil {
		return err
	}
	s.early = stored.TableChunks == nil
	if err := s.loadHeader(&stored); err != nil {
		return err
	}
	_, queues := s.store()
	if len(stored.Queues) != len(queues) {
		return errMissingPart
	}
	parts = parts[1:]
	for i, t := range queues {
		minRecord := 0
		if holdsTombstones(&stored, i, len(queues)) {
			minRecord = garbage.StampBytes
		}
		if parts, err = t.Load(stored.Queues[i].First, stored.Queues[i].End, minRecord, parts); err != nil {
			return err
		}
	}
	if len(parts) != int(stored.GetTableChunks()) {
		return errMissingPart
	}
	return s.loadTables(&stored, parts)
}
