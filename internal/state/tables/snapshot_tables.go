package tables

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

func encodeTables(tables iter.Seq[*Table]) []byte {
	var stored logpb.TableChunk
	for t := range tables {
		stored.Tables = append(stored.Tables, t.proto())
	}
	return cow.Marshal(&stored)
}

func (t *Table) proto() *logpb.TableRecord {
	stored := &logpb.TableRecord{
		Name: t.Name, Retention: t.Retention, Deletes: t.records(), Expired: t.expired.Proto(),
		TrustsCompactors: t.TrustsCompactors, ForeignSince: t.ForeignSince, Schema: schemaProto(t.Schema), Switched: t.Switched,
		Targets: t.Targets, StripeTag: t.StripeTag, Origin: t.Origin, Progress: t.progress[:], Gone: t.gone.Proto(), Dropped: t.dropped,
		Unchecked: t.unchecked.Proto(), Untouched: t.untouched.Proto(), AwaitsTakeBack: t.awaitsTakeBack,
		RewroteOriginals: t.rewroteOriginals, Removals: t.removals, OldCopy: t.oldCopy, TextsUnknown: t.textsUnknown.Proto(),
		Guards: t.guards, Veiled: t.veiled.Proto(), Released: t.released, Vouchable: t.vouchable.Proto(), PassedOver: t.passedOver,
		HadRows: t.hadRows, FormerRoot: t.formerRoot,
	}
	for _, id := range t.announced {
		stored.Announced = append(stored.Announced, id[:])
	}
	for _, r := range t.reserved {
		stored.Reserved = append(stored.Reserved, &logpb.Reservation{Into: r.into, Window: r.window, Windows: r.windows.Proto()})
	}
	if r := t.Rollup; r != nil {
		stored.Rollup = &logpb.RollupRecord{Policy: r.Policy, Source: r.Source, Cleared: r.Cleared}
		r.windows.Store(stored.Rollup)
	}
	return stored
}

func (h *hiding) records() (records []*logpb.RowDelete) {
	records = slices.Grow(records, len(h.Deletes))
	for i := range h.Deletes {
		records = append(records, h.Deletes[i].Record)
	}
	return records
}

func (s *State) loadTables(stored *logpb.JobsState, chunks [][]byte) error {
	if !s.early && len(stored.Tables) > 0 || slices.ContainsFunc(slices.Concat(stored.Erasures, stored.HiddenErasures), func(e *logpb.Erasure) bool { return e.Delete == nil }) {
		return errMissingPart
	}
	for _, table := range stored.Tables {
		if err := (level2{s}).edit(table.Name).load(table); err != nil {
			return fmt.Errorf("table %q: %w", table.Name, err)
		}
	}
	s.mirror()
	for _, data := range chunks {
		var chunk logpb.TableChunk
		if err := proto.Unmarshal(data, &chunk); err != nil {
			return err
		}
		for _, table := range chunk.Tables {
			s.loadTable(table)
		}
	}
	return s.Verify()
}

// loadTable adds a table that has no record yet.
func (s *State) loadTable(stored *logpb.TableRecord) {
	s.edit(stored.Name).load(stored)
	s.schemasBytes += schemaBytes(s.Table(stored.Name).Schema)
}

func (t *Table) load(stored *logpb.TableRecord) {
	t.Retention, t.Targets, t.StripeTag, t.Origin = stored.Retention, stored.Targets, stored.StripeTag, stored.Origin
	t.TrustsCompactors, t.ForeignSince, t.Schema = stored.TrustsCompactors, stored.ForeignSince, schemaOf(stored.Schema)
	for _, id := range stored.Announced {
		if len(id) == len(model.ID{}) {
			t.announced = append(t.announced, model.ID(id))
		}
	}
	t.hiding.load(stored.Deletes, stored.Expired)
	t.gone.Load(stored.Gone)
	t.unchecked.Load(stored.Unchecked)
	t.untouched.Load(stored.Untouched)
	t.dropped, t.awaitsTakeBack, t.Switched = stored.Dropped, stored.AwaitsTakeBack, stored.Switched
	t.rewroteOriginals, t.removals = stored.RewroteOriginals, stored.Removals
	t.oldCopy, t.passedOver = stored.OldCopy, stored.PassedOver
	t.hadRows, t.formerRoot = stored.HadRows, stored.FormerRoot
	t.textsUnknown.Load(stored.TextsUnknown)
	t.vouchable.Load(stored.Vouchable)
	t.guards, t.released = stored.Guards, stored.Released
	t.veiled.Load(stored.Veiled)
	copy(t.progress[:], stored.Progress)
	for i, r := range stored.Reserved {
		t.reserved = append(t.reserved, reservation{into: r.Into, window: r.Window})
		t.reserved[i].windows.Load(r.Windows)
	}
	if r := stored.Rollup; r != nil {
		t.Rollup, t.Grain = &Tier{Policy: r.Policy, Source: r.Source, Cleared: r.Cleared, windows: windows.Load(r)}, time.Duration(r.Policy.GetWindow())
	}
}

func (h *hiding) load(deletes []*logpb.RowDelete, expired []*logpb.Stretch) {
	var pending []PendingDelete
	for _, record := range deletes {
		pending = append(pending, pendingDelete(record))
	}
	h.setDeletes(pending)
	h.expired.Load(expired)
}

// Verify returns an error unless the rollups form trees, with no window both dirty and frozen.
func (v *View) Verify() error {
	for t := range v.Tables() {
		if err := v.verify(t); err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
	}
	return nil
}

func (v *View) verify(t *Table) error {
	for r := range v.RollupsOf(t.Name) {
		if r == nil || r.Source != t.Name {
			return errors.New("a target does not know it")
		}
	}
	r := t.Rollup
	if r == nil {
		return nil
	}
	if r.GetWindow() <= 0 || r.Into != t.Name || !slices.Contains(v.Table(r.Source).Targets, t.Name) {
		return errors.New("its rollup has no window or no source")
	}
	height := 0
	for range v.chain(t.Name) {
		if height++; height > v.TableCount() {
			return errors.New("its rollups form a cycle")
		}
	}
	if v.early {
		return nil
	}
	return r.windows.Verify()
}
