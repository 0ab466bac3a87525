package influx

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// What cannot be divided in time may still have too many series for the memory. The rows of one group do not depend on another's,
// so a table then takes a share of its groups at a time. Each share reads all of the files again.

// A share that is too large is divided in shareFanOut, up to mostShares in all. What is still too large then has too large a group.
const shareFanOut, mostShares = 4, 1024

// share is the groups whose hash leaves a remainder. The zero value is all.
type share struct {
	count, remainder uint32
	// grouping is nil if each series is a group.
	grouping *query.Aggregation
}

func (s share) holds(series points.Series) bool {
	if s.grouping != nil {
		series = s.grouping.GroupOf(series)
	}
	return s.count == 0 || crc32.ChecksumIEEE([]byte(series))%s.count == s.remainder
}

// narrow keeps a selector to the share.
func (s share) narrow(selector *query.Selector) {
	if s.count == 0 {
		return
	}
	wider, by := selector.Match, "series"
	if s.grouping != nil {
		by = fmt.Sprintf("%q", s.grouping.GroupBy)
	}
	selector.MatchKey = fmt.Sprintf("%q in %d of %d by %s", selector.MatchKey, s.remainder, s.count, by)
	selector.Match = func(ctx context.Context, series points.Series) bool {
		return s.holds(series) && (wider == nil || wider(ctx, series))
	}
}

// groupingOf returns what a plan's series must agree in to give one series of rows.
func groupingOf(p *plan) *query.Aggregation {
	return &query.Aggregation{GroupBy: slices.DeleteFunc(slices.Clone(p.tags), func(name string) bool { return !points.MayNameTag(name) })}
}

// hasShares reports whether the answer can take a plan's groups in any order, and whether it has several.
func (s *selection) hasShares(p *plan) bool {
	return s.out.takesTurns() && !p.nested && p.series == (page{}) && len(p.tags) > 0
}

// divide returns smaller shares of a part of a plan, or none if there can be none.
func (s *selection) divide(whole *plan, of part) (smaller []part) {
	var grouping *query.Aggregation
	switch {
	case of.divisible || of.share.count == mostShares:
		return nil
	case s.out.takesTurns() && len(whole.calls) == 0 && whole.rows == (page{}) && s.isDivisible(whole): // The part's rows are of one instant.
	case s.hasShares(whole):
		grouping = groupingOf(whole)
	default:
		return nil
	}
	count := max(of.share.count, 1)
	for i := range uint32(shareFanOut) {
		smaller = append(smaller, part{span: of.span, share: share{count * shareFanOut, of.share.remainder + i*count, grouping}})
	}
	return smaller
}

// part is what is read at once of a plan.
type part struct {
	span  model.Span
	share share
	// divisible is set if its time could be divided.
	divisible bool
}

// eachShare reads a part, in shares if it must, and uses the plan of each. It returns the part's load.
func (s *selection) eachShare(ctx context.Context, whole *plan, of part, use func(*plan) error) (load float64, _ error) {
	err := s.usePart(ctx, whole, of, use)
	smaller := s.divide(whole, of)
	if !query.IsTooLarge(err) || smaller == nil {
		return s.load, err
	}
	for _, next := range smaller {
		if _, err := s.eachShare(ctx, whole, next, use); err != nil {
			return 0, query.Final(err)
		}
	}
	return 1, nil
}

// usePart plans and reads one.
func (s *selection) usePart(ctx context.Context, whole *plan, of part, use func(*plan) error) error {
	defer s.scratch()()
	s.divisible, s.load, s.demand = of.divisible, 0, demand{steps: map[*plan]steps{}}
	p, err := s.planOf(whole.level, scope{span: of.span, share: of.share})
	if err != nil {
		return err
	}
	if err := s.readToGive(ctx, p); err != nil {
		return err
	}
	return query.Final(use(p))
}

// readToGive is readAll for the outermost plan. For a table it also takes the memory in which the series are arranged, while
// the lack of that can still be mended.
func (s *selection) readToGive(ctx context.Context, p *plan) error {
	if err := s.readAll(ctx, p, showsTimes); err != nil || !s.out.takesTurns() || p.isPlain() {
		return err
	}
	bytes := 0
	for _, r := range p.reads {
		bytes += len(r.members) * (seriesBytes + cursorBytes + r.inputs[0].width()*heldPointBytes + 3*len(r.tags)*nameBytes)
	}
	defer s.meter.free(bytes)
	return s.meter.hold(bytes)
}
