package enginetest

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// State implements host.Catalog.
func (n *Node[I, Q, E]) State(_ context.Context, fresh model.Freshness) (model.State, error) {
	if fresh.Linearizable && n.OnConfirm != nil {
		if err := n.OnConfirm(); err != nil {
			return nil, err
		}
	}
	n.Mu.Lock()
	defer n.Mu.Unlock()
	return &state{
		slices.Clone(n.Files), maps.Clone(n.Origins), maps.Clone(n.Sources), maps.Clone(n.Grains), maps.Clone(n.Coverage),
		n.Rules.RoundedUntil, n.Rules.Schema, n.Rules.StripeTag, n.Index,
	}, nil
}

// state is a copy of a node's catalog.
type state struct {
	files            []model.File
	origins, sources map[string]string
	grains           map[string]time.Duration
	coverage         map[string]model.Coverage
	roundedUntil     int64
	schema           *model.Schema
	stripeTag        string
	index            uint64
}

func (s *state) Read() model.Read { return model.Read{Position: model.Position{Index: s.index}} }

func (s *state) Files(_ context.Context, selection model.Selection) (iter.Seq[model.File], error) {
	return func(yield func(model.File) bool) {
		for _, file := range s.files {
			passes := selection.Screen == nil || selection.Screen.Passes(file.ID, file.Striping)
			if passes && file.Table == selection.Table && file.Span.Overlaps(selection.Span) && !yield(file) {
				return
			}
		}
	}, nil
}

func (s *state) Tables(context.Context) (tables []string, _ error) {
	for _, file := range s.files {
		tables = append(tables, file.Table)
	}
	slices.Sort(tables)
	return slices.Compact(tables), nil
}

func (s *state) Lineage(table string) model.Lineage {
	lineage := model.Lineage{Source: s.sources[table], Grain: s.grains[table], RoundedUntil: s.roundedUntil, Origin: s.origins[table], Schema: s.schema}
	lineage.StripeTag = s.stripeTag
	for _, rollup := range slices.Sorted(maps.Keys(s.sources)) {
		if s.sources[rollup] == table && rollup != table {
			lineage.Rollups = append(lineage.Rollups, rollup)
		}
	}
	return lineage
}

func (s *state) Coverage(table string, _ model.Span) model.Coverage { return s.coverage[table] }

// Get implements host.Catalog.
func (n *Node[I, Q, E]) Get(_ context.Context, key string, _ model.Freshness) (model.Value, error) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	return n.Values[key], nil
}

// CompareAndSet implements host.Catalog.
func (n *Node[I, Q, E]) CompareAndSet(_ context.Context, key string, version uint64, value []byte) (uint64, error) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	if n.Values[key].Version != version {
		return 0, model.Refuse(model.Conflict, "%s has another version", key)
	}
	n.Index++
	if n.Values[key] = (model.Value{Bytes: value, Version: n.Index}); len(value) == 0 {
		delete(n.Values, key)
	}
	return n.Index, nil
}
