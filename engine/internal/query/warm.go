package query

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// The second round reads the files that came during the first, and what that had no allowance to keep.
	warmingRounds = 2
	hintsAtOnce   = 8
)

var errUselessHint = errors.New("the hint names nothing that this node can find")

// Warm implements keelson.Warmer. It keeps the hints, so that they outlast the readers that were first asked.
func (s *Service) Warm(ctx context.Context, text []byte) {
	var hints []hint
	if json.Unmarshal(text, &hints) != nil {
		return
	}
	tables, err := s.tablesByDigest(ctx)
	if err != nil {
		return
	}
	hints = slices.DeleteFunc(hints[:min(len(hints), mostHints)], func(h hint) bool { return tables[h.Table] == "" || !h.sound(s.Now()) })
	for _, h := range hints {
		s.habits.note(h)
	}
	s.followAll(ctx, fetchesOf(hints), tables, 1)
	s.followAll(ctx, hints, tables, warmingRounds)
}

// fetchesOf returns a hint that fetches the files once for all fields, for each set of hints that differ only in those.
func fetchesOf(hints []hint) (fetches []hint) {
	byShape := map[string][]hint{}
	for _, h := range hints {
		byShape[h.shapeOfAnyField()] = append(byShape[h.shapeOfAnyField()], h)
	}
	for _, alike := range byShape {
		all := alike[0]
		all.Picks, all.GroupBy = true, nil
		for _, h := range alike[1:] {
			all.Fields = joined(all.Fields, h.Fields)
		}
		if len(alike) > 1 {
			fetches = append(fetches, all)
		}
	}
	return fetches
}

func (s *Service) followAll(ctx context.Context, hints []hint, tables map[digest]string, rounds int) {
	var all tasks.Group
	all.SetLimit(hintsAtOnce)
	for _, h := range hints {
		all.Go(func() (err error) {
			for round := 0; round < rounds && err == nil; round++ {
				err = s.follow(ctx, h, tables[h.Table])
			}
			return err
		})
	}
	_ = all.Wait() // What could not be warmed is read when a query asks for it.
}

// sound reports whether a query could have left the hint.
func (h *hint) sound(now time.Time) bool {
	return h.Every >= 0 && h.Span.Min <= h.Span.Max && now.Sub(h.Asked).Abs() <= hintLife &&
		max(len(h.Fields), len(h.GroupBy)) <= mostHintedNames
}

// tablesByDigest includes each table whose rows are left only in its rollups.
func (s *Service) tablesByDigest(ctx context.Context) (map[digest]string, error) {
	state, err := s.catalog.State(ctx, model.Freshness{})
	if err != nil {
		return nil, err
	}
	names, err := state.Tables(ctx)
	tables := make(map[digest]string, len(names))
	for _, table := range names {
		for ; table != ""; table = state.Lineage(table).Source {
			tables[digestOf(table)] = table
		}
	}
	return tables, err
}

// follow reads what the next query of a shape would. If that picks some series, it fetches them all.
func (s *Service) follow(ctx context.Context, h hint, table string) error {
	snapshot, err := s.Snapshot(ctx, model.Freshness{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	snapshot.seat.quit() // Only hintsAtOnce run, and none is to be refused.
	snapshot.cache.StandFor(len(h.Fields))
	tiers := []planner.Tier{snapshot.tier(table)}
	span := h.spanAt(s.Now(), tiers[0].Grain)
	if !h.Alone {
		if tiers, err = snapshot.tiers(ctx, table, span); err != nil {
			return err
		}
	}
	names, err := snapshot.namesByDigest(ctx, span, tiers)
	if err != nil {
		return err
	}
	how, err := h.aggregation(names)
	if err != nil {
		return err
	}
	selector := Selector{Table: table, Span: span, Fields: namesOf(h.Fields, names), rehearses: h.Picks}
	if len(selector.Fields) == 0 {
		return errUselessHint
	}
	_, err = snapshot.aggregate(ctx, selector, how, tiers)
	return err
}

// spanAt moves the end of a range on with the clock, if it was about the present. The start stays, since it may be a round one.
func (h *hint) spanAt(now time.Time, grain time.Duration) model.Span {
	span := h.Span
	if time.Unix(0, span.Max).Sub(h.Asked).Abs() <= max(grain, time.Minute) {
		span.Max += int64(max(now.Sub(h.Asked), 0).Truncate(grain))
	}
	return span
}

func (h *hint) aggregation(names map[digest]string) (how Aggregation, err error) {
	const optional = First | Last | Instants
	how = Aggregation{
		GroupBy: namesOf(h.GroupBy, names), Step: Step{Every: h.Every, Offset: h.Offset},
		Needs: h.Needs &^ optional, Optional: h.Needs & optional, SkipsTexts: h.SkipsTexts,
	}
	if h.Zone != "" {
		how.Step.Location, err = time.LoadLocation(h.Zone)
	}
	return how, err
}

func namesOf(digests []digest, known map[digest]string) (names []string) {
	for _, d := range digests {
		if name, found := known[d]; found {
			names = append(names, name)
		}
	}
	return names
}

// namesByDigest returns the columns of the largest file of each tier, which is the likeliest to have them all.
func (s *Snapshot) namesByDigest(ctx context.Context, span model.Span, tiers []planner.Tier) (map[digest]string, error) {
	names := map[digest]string{}
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime()}, Wants: func(int, int) bool { return false }}
	request.Opened = func(file *parquetfile.Reader) {
		for name := range file.Names {
			names[digestOf(name)] = name
		}
	}
	for _, t := range tiers {
		files, release, err := s.list(ctx, t.Table, &reading.Selection{Span: span}, nil)
		if err != nil {
			return nil, err
		}
		if len(files) > 0 {
			request.Files = append(request.Files, slices.MaxFunc(files, func(a, b *model.File) int { return cmp.Compare(a.Bytes, b.Bytes) }))
		}
		release()
	}
	return names, s.Reader().Each(ctx, request, nil)
}
