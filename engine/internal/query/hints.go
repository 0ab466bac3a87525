package query

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A reader counts the time of up to mostHabits shapes of query, and tells others of the dearest mostHints.
	mostHabits, mostHints = 256, 32
	// hintLife is how long a shape is remembered after it was last asked for.
	hintLife = 10 * time.Minute
	// mostHintedNames bounds the fields of a hint, and its tags.
	mostHintedNames = 256
)

// hint is the shape of a query that is asked again and again.
//
// It has no value of a tag and no condition, and only a digest of each name. Those mean something just to a reader that
// finds the name in its own catalog and files. So a hint cannot carry a name that has since been erased.
type hint struct {
	Table           digest
	Fields, GroupBy []digest
	// Picks is set if the query reads only the series that carry some values.
	Picks bool
	// Alone is set if it reads its table and none of the rollups.
	Alone         bool
	Every, Offset time.Duration
	Zone          string
	Needs         Needs
	SkipsTexts    bool

	// Span and Asked are those of the last such query. Spent and Count are of all.
	Span  model.Span
	Asked time.Time
	Spent time.Duration
	Count int
}

// digest stands for a name. A collision only warms something else too.
type digest uint32

func digestOf(name string) digest { return digest(crc32.ChecksumIEEE([]byte(name))) }

func digestsOf(names []string) (digests []digest) {
	for _, name := range names[:min(len(names), mostHintedNames)] {
		digests = append(digests, digestOf(name))
	}
	return digests
}

func hintOf(selector Selector, how Aggregation) hint {
	h := hint{
		Table: digestOf(selector.Table), Fields: digestsOf(selector.Fields), Picks: len(selector.Tags) > 0, Span: selector.Span,
		Every: how.Step.Every, Offset: how.Step.Offset, Needs: how.Needs | how.Optional, SkipsTexts: how.SkipsTexts, Count: 1,
	}
	if how.Step.Location != nil {
		h.Zone = how.Step.Location.String()
	}
	if !h.Picks && selector.Match == nil { // Without its condition, a query might have far too many groups.
		h.GroupBy = digestsOf(how.GroupBy)
	}
	return h
}

// shape is equal for the queries that need the same of a cache, as a panel's do while its range moves on.
// Queries that pick series need only the files' bytes, so those of any fields are one shape, which fetches each file once.
func (h *hint) shape() string {
	if h.Picks {
		return h.shapeOfAnyField()
	}
	return fmt.Sprint(h.Fields, h.shapeOfAnyField())
}

func (h *hint) shapeOfAnyField() string {
	magnitude := bits.Len64(uint64(h.Span.Max - h.Span.Min))
	return fmt.Sprint(h.Table, h.GroupBy, h.Picks, h.Alone, int64(h.Every), int64(h.Offset), h.Zone, h.Needs, h.SkipsTexts, magnitude)
}

// habits holds what a node is asked for. The zero value is empty.
type habits struct {
	mu      sync.Mutex
	byShape map[string]*hint
}

// note adds a hint to those of its shape. If there is no room, the cheapest shape gives way.
func (s *habits) note(h hint) {
	shape := h.shape()
	s.mu.Lock()
	defer s.mu.Unlock()
	if earlier := s.byShape[shape]; earlier != nil {
		h.Spent, h.Count = h.Spent+earlier.Spent, h.Count+earlier.Count
		h.Fields = joined(earlier.Fields, h.Fields)
		*earlier = h
		return
	}
	if s.byShape == nil {
		s.byShape = map[string]*hint{}
	}
	if len(s.byShape) == mostHabits {
		s.dropOne(h.Asked)
	}
	s.byShape[shape] = &h
}

// joined returns the first mostHintedNames of two lists, with none twice. It changes neither.
func joined(all, more []digest) []digest {
	for _, d := range more {
		if len(all) < mostHintedNames && !slices.Contains(all, d) {
			all = append(slices.Clip(all), d)
		}
	}
	return all
}

// dropOne drops a shape that is no longer asked for, or else the cheapest. It needs the lock.
func (s *habits) dropOne(now time.Time) {
	var cheapest string
	for shape, h := range s.byShape {
		if now.Sub(h.Asked) > hintLife {
			cheapest = shape
			break
		}
		if cheapest == "" || h.Spent < s.byShape[cheapest].Spent {
			cheapest = shape
		}
	}
	delete(s.byShape, cheapest)
}

// dearest returns the shapes that have been asked for more than once, and lately.
func (s *habits) dearest(now time.Time) (hints []hint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for h := range maps.Values(s.byShape) {
		if h.Count > 1 && now.Sub(h.Asked) <= hintLife {
			hints = append(hints, *h)
		}
	}
	slices.SortFunc(hints, func(a, b hint) int { return cmp.Compare(b.Spent, a.Spent) })
	return hints[:min(len(hints), mostHints)]
}

// aggregateAndNote is aggregate for a client's query, whose shape it remembers.
func (s *Snapshot) aggregateAndNote(ctx context.Context, selector Selector, how Aggregation, tiers []planner.Tier) ([]Group, error) {
	began := time.Now()
	groups, err := s.aggregate(ctx, selector, how, tiers)
	if len(groups) > 0 {
		if len(selector.Tags) == 0 { // A hint has no scope, and is warmed for all series.
			selector.Tags = reading.Exactly(s.scope.Tags)
		}
		h := hintOf(selector, how)
		h.Alone, h.Asked, h.Spent = len(tiers) == 1, s.service.Now(), time.Since(began)
		s.service.habits.note(h)
	}
	return groups, err
}

// Hints implements keelson.Warmer.
func (s *Service) Hints() []byte {
	hints := s.habits.dearest(s.Now())
	if len(hints) == 0 {
		return nil
	}
	text, _ := json.Marshal(hints) // Only a time after the year 9999 could fail, and would leave no hints.
	return text
}
