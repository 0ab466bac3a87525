package names

import (
	"context"
	"fmt"
	"maps"
	"math/bits"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// One call of a Surveyor looks at the specimens of so many tables, and reads files of a few of those.
const (
	checksPerCall   = 1024
	searchesPerCall = 16
)

// pruneSome takes the tables in turn, and has the cluster forget the names whose points have all gone.
func (s *Surveyor) pruneSome(ctx context.Context, state model.State, tables []string) error {
	now := s.cluster.Now()
	maps.DeleteFunc(s.unpruned, func(_ string, at time.Time) bool { return now.Sub(at) >= digestPeriod })
	for checks, searches := 0, 0; checks < min(len(tables), checksPerCall) && searches < searchesPerCall; checks++ {
		s.nextPruned = (s.nextPruned + 1) % len(tables)
		if s.nextPruned == 0 {
			s.forgetSpecimens(state)
		}
		stored := tables[s.nextPruned]
		table := rootOf(state, stored)
		if !s.unpruned[table].IsZero() || !mayHaveLostNames(state, table) {
			continue
		}
		if s.specimens[table].prove(ctx, state, table) || !beginsWithOwnFile(ctx, state, stored) {
			continue
		}
		searches++
		if err := s.prune(ctx, table); err != nil {
			s.unpruned[table] = now
			return fmt.Errorf("cannot tell which tags and fields table %q still has: %w", table, err)
		}
	}
	return nil
}

// forgetSpecimens drops those of the tables that are gone.
func (s *Surveyor) forgetSpecimens(state model.State) {
	for table := range s.specimens {
		if !mayHaveLostNames(state, table) {
			delete(s.specimens, table)
		}
	}
}

// mayHaveLostNames reports whether a described table has lost rows, or has a name of several kinds, which a correction may have ended.
func mayHaveLostNames(state model.State, table string) bool {
	schema := state.Lineage(table).Schema
	if _, undescribed := schema.Unknown(); undescribed {
		return false
	}
	for _, kinds := range schemaOf(schema.Columns) {
		if bits.OnesCount64(uint64(kinds)) > 1 {
			return true
		}
	}
	return schema.Thinned || schema.Leaving != "" || len(state.Coverage(table, model.AllTime()).Expired) > 0
}

func (s *Surveyor) prune(ctx context.Context, table string) error {
	snapshot, err := s.planner.Snapshot(ctx, model.Freshness{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	snapshot.Unveil()
	if !mayHaveLostNames(snapshot.State(), table) {
		return nil
	}
	schema := snapshot.State().Lineage(table).Schema
	all := schema.Columns + schema.Leaving
	found, err := s.index.begin(snapshot).findSpecimens(ctx, table, schemaOf(all), s.specimens[table])
	if err != nil {
		return err
	}
	s.specimens[table] = found
	shown, left, dead := found.shown(), map[string]bool{}, false
	for column := range all.All() {
		if name, kind, own := points.ParseColumnName(column); own && !shown[name].vouchFor(Kinds(0).With(kind)) {
			dead = true
		} else {
			left[column] = true
		}
	}
	if len(left) == 0 || !dead && schema.Leaving == "" {
		return nil
	}
	change, _ := new(model.Schema).Describe(left) // They all fitted before.
	return s.commit(ctx, snapshot, table, change)
}
