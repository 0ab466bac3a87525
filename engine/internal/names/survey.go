package names

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// SurveyPeriod is how often a Surveyor should look for work.
	SurveyPeriod = 5 * time.Second
	// It looks at a table's digest every digestPeriod, and at those of digestsPerCall tables at a time.
	digestPeriod   = 10 * time.Minute
	digestsPerCall = 16
)

// Cluster is the part of a node that a Surveyor uses.
type Cluster interface {
	host.Catalog
	Commit(context.Context, model.Change) (model.Position, error)
}

// Surveyor tells the cluster the names of rows that came without them, as all did below level 5, and those that no row
// has any more. It keeps each table's digest too. Where it is behind, each node reads the files itself, so no answer lacks a name.
//
// It counts the names of veiled rows too, since a rollup may sum those at any time. Rows that a delete hides come back only by an
// undo, which asks for a new survey. It is for one goroutine.
type Surveyor struct {
	cluster Cluster
	planner *query.Service
	index   *Index
	// waited counts, for each table that is not fully described, the calls since it was first seen so.
	waited map[string]uint64
	// digested holds when it last found nothing to add to a digest, within the last digestPeriod.
	digested map[string]time.Time
	// next is the place among all tables at which it goes on with digests.
	next int
	// specimens holds those of each table that may have lost names, and nextPruned is the place at which it goes on with them.
	specimens  map[string]specimens
	nextPruned int
	// unpruned holds when a search for specimens last failed, within the last digestPeriod.
	unpruned map[string]time.Time
}

// NewSurveyor returns one that reads through a planner, and so within the node's budget for queries.
func NewSurveyor(cluster Cluster, planner *query.Service) *Surveyor {
	return &Surveyor{
		cluster: cluster, planner: planner, index: NewIndex(cluster.Resources()),
		digested: map[string]time.Time{}, specimens: map[string]specimens{}, unpruned: map[string]time.Time{},
	}
}

// Survey does the work that is due.
func (s *Surveyor) Survey(ctx context.Context) error {
	state, err := s.cluster.State(ctx, model.Freshness{})
	if err != nil {
		return err
	}
	tables, err := state.Tables(ctx)
	if err != nil {
		return err
	}
	err = errors.Join(s.describeAll(ctx, state, tables), s.pruneSome(ctx, query.Unveiled(state), tables), s.extendOneDigest(ctx, state, tables))
	if len(s.waited) == 0 { // Only a table's second description needs what was read before.
		s.index.clear()
		s.index.settle()
	}
	return err
}

// describeAll turns ever more rarely to a table that stays undescribed, since that may belong to another program, or have
// a file that cannot be read. It returns the first failure.
func (s *Surveyor) describeAll(ctx context.Context, state model.State, tables []string) (err error) {
	waited, tried := map[string]uint64{}, map[string]bool{}
	for _, table := range tables {
		root := rootOf(state, table)
		if !needsSurvey(state.Lineage(root).Schema) {
			continue
		}
		calls := s.waited[table] + 1
		if waited[table] = calls; bits.OnesCount64(calls) > 1 || tried[root] || !beginsWithOwnFile(ctx, state, table) {
			continue
		}
		tried[root] = true
		if failure := s.describe(ctx, root); failure != nil && err == nil {
			err = fmt.Errorf("cannot learn the tags and fields of table %q: %w", root, failure)
		}
	}
	s.waited = waited
	return err
}

// extendOneDigest takes the tables in turn, and stops once it has read a batch of files. That bounds its load on the leader.
func (s *Surveyor) extendOneDigest(ctx context.Context, state model.State, tables []string) error {
	now := s.cluster.Now()
	maps.DeleteFunc(s.digested, func(_ string, at time.Time) bool { return now.Sub(at) >= digestPeriod })
	for left, looked := len(tables), 0; left > 0 && looked < digestsPerCall; left-- {
		s.next = (s.next + 1) % len(tables)
		table := tables[s.next]
		root := rootOf(state, table)
		if _, undescribed := state.Lineage(root).Schema.Unknown(); undescribed || !s.digested[root].IsZero() {
			continue
		}
		looked++
		extended, err := s.extendDigest(ctx, root, now)
		if extended {
			return nil
		}
		if s.digested[root] = now; err != nil {
			return fmt.Errorf("cannot sum up the series of table %q: %w", root, err)
		}
	}
	return nil
}

// extendDigest reports whether the cluster took a longer one.
func (s *Surveyor) extendDigest(ctx context.Context, table string, now time.Time) (bool, error) {
	snapshot, err := s.planner.Snapshot(ctx, model.Freshness{})
	if err != nil {
		return false, err
	}
	defer snapshot.Close()
	d, err := s.index.extendDigest(ctx, snapshot, table, now.UnixNano())
	if err != nil || d == nil {
		return false, err
	}
	err = s.report(ctx, snapshot, table, d)
	return digestOf(s.cluster.Policy(table).Schema).encode() == d.encode(), err
}

// needsSurvey leaves out a schema that is undescribed at all times, since the cluster had no room for it.
func needsSurvey(schema *model.Schema) bool {
	return schema == nil || schema.Undescribed != nil && *schema.Undescribed != model.AllTime()
}

// beginsWithOwnFile spares the leader from listing the whole table of another program.
func beginsWithOwnFile(ctx context.Context, state model.State, table string) bool {
	if files, err := state.Files(ctx, model.Selection{Table: table, Span: model.AllTime()}); err == nil {
		for file := range files {
			return host.Owns(file)
		}
	}
	return false
}

func (s *Surveyor) describe(ctx context.Context, table string) error {
	snapshot, err := s.planner.Snapshot(ctx, model.Freshness{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	snapshot.Unveil()
	return s.report(ctx, snapshot, table, nil)
}

// report commits all names that a table has in a snapshot, and a digest unless that is nil.
func (s *Surveyor) report(ctx context.Context, snapshot *query.Snapshot, table string, d digest) error {
	schema, err := s.index.told(ctx, snapshot, table, model.AllTime())
	if err != nil || len(schema) == 0 {
		return err
	}
	change, fits := snapshot.State().Lineage(table).Schema.Describe(schema.columns())
	if !fits {
		return errors.New("they are too many")
	}
	change.Digest = d.encode()
	return s.commit(ctx, snapshot, table, change)
}

// commit says that a change names all columns that a table has in a snapshot.
func (s *Surveyor) commit(ctx context.Context, snapshot *query.Snapshot, table string, change model.SchemaChange) error {
	change.CompleteAsOf = snapshot.State().Read().Index
	_, err := s.cluster.Commit(ctx, model.Change{ID: model.NewIDAt(s.cluster.Now()), Schemas: map[string]model.SchemaChange{table: change}})
	return err
}

// columns spells the names as a model.Schema holds them.
func (s Schema) columns() map[string]bool {
	columns := map[string]bool{}
	for name, kinds := range s {
		for kind := range points.Kinds {
			if kinds.Has(kind) {
				columns[points.ColumnName(name, kind)] = true
			}
		}
	}
	return columns
}
