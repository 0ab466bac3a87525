package influx

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// extreme is the min or the max of a field.
type extreme struct{ function, field string }

const (
	// zoomRows bounds the rows of each aggregate of a search, well within the planner's limit.
	zoomRows = 100_000
	// Even a search in two steps may give each group five rows, so it takes only mostSearched at once.
	mostSearched = zoomRows / 3
	// A search goes by single instants once its groups have only so many points each.
	fewPoints = 256
	// A search for up to fewGroups follows few of its steps, so it can afford fewGroupsSteps of them.
	fewGroups, fewGroupsSteps = 8, 64
)

func (in *input) showsTimeOfExtreme() bool {
	return in.timed && (in.function == "min" || in.function == "max")
}

// locateExtremes finds when each minimum and maximum was first reached. A row tells that of raw points, but of a rollup only
// the window, and the raw points of a year are too many to read. So it searches on in that window. If the groups have many
// of those, it cuts the time into steps, and searches on in the first step that has a group's extreme.
// Where the raw points have expired, the search ends at the narrowest window that is left.
func (s *selection) locateExtremes(ctx context.Context, r *read, selector query.Selector, groupBy []string) error {
	for _, in := range r.inputs {
		if !in.showsTimeOfExtreme() {
			continue
		}
		z := zoom{selection: s, read: r, extreme: extreme{in.function, in.field.Val}, selector: selector, groupBy: groupBy}
		z.selector.Fields = []string{z.field}
		if err := z.locate(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (z zoom) locate(ctx context.Context) error {
	all, byWindow := lead{span: never}, map[model.Span]*lead{}
	for _, m := range z.read.members {
		rows := m.rows.Of(z.field)
		if len(rows) == 0 || z.noteInstant(m, rows[0]) {
			continue
		}
		all.span.Min = min(all.span.Min, max(rows[0].Start, z.selector.Span.Min))
		all.add(m, rows[0].Count)
		window := rows[0].Reached(z.function == "min")
		if byWindow[window] == nil {
			byWindow[window] = &lead{span: overlap(window, z.selector.Span)}
		}
		byWindow[window].add(m, rows[0].Count)
	}
	if len(all.members) == 0 {
		return nil
	}
	var err error
	if all.span.Max, z.grains, err = z.tiers(ctx); err != nil {
		return err
	}
	if byWindow[model.AllTime()] != nil || len(byWindow) > fewGroupsSteps || len(byWindow) > 1 && all.width() == 1 {
		return z.search(ctx, all)
	}
	for window, l := range byWindow {
		for i, m := range l.members { // Its points are taken to be spread evenly.
			l.points[i] = uint64(float64(l.points[i]) * min(l.length()/all.length(), 1))
			m.noteExtreme(z.extreme, window.Min)
		}
		if err := z.search(ctx, *l); err != nil {
			return err
		}
	}
	return nil
}

// tiers returns the last instant for which the table or a rollup may have a point, and the widths of their windows in order.
func (z zoom) tiers(ctx context.Context) (last int64, grains []time.Duration, _ error) {
	last = math.MinInt64
	for tables := []string{z.read.table}; len(tables) > 0; tables = tables[1:] {
		extent, err := z.selection.extent(ctx, tables[0], z.selector.Span)
		if err != nil {
			return 0, nil, err
		}
		lineage := z.selection.snapshot.State().Lineage(tables[0])
		grain := max(lineage.Grain, 1)
		if grains, tables = append(grains, grain), append(tables, lineage.Rollups...); extent.Min <= extent.Max {
			last = max(last, min(points.WindowEnd(extent.Max, grain), z.selector.Span.Max))
		}
	}
	slices.Sort(grains)
	return last, grains, nil
}

// noteInstant reports whether a row that has a member's extreme tells the very time of that.
func (z zoom) noteInstant(m *member, row *query.Row) bool {
	when := row.Reached(z.function == "min")
	if when.Min == when.Max {
		m.noteExtreme(z.extreme, when.Min)
	}
	return when.Min == when.Max
}

type zoom struct {
	extreme
	selection *selection
	read      *read
	selector  query.Selector
	groupBy   []string
	// grains holds the windows of the table and of its rollups, the narrowest first.
	grains []time.Duration
}

// lead is a span in which some members first reach their extremes, and have so many points each.
type lead struct {
	span    model.Span
	members []*member
	points  []uint64
}

func (l *lead) add(m *member, points uint64) {
	l.members, l.points = append(l.members, m), append(l.points, points)
}

func (l *lead) length() float64 { return float64(uint64(l.span.Max - l.span.Min)) }

// width returns how wide the lead's steps should be. Cutting it into n leaves each with an nth of the members for an
// nth of the time, and costs n further searches, so n is no larger than brings their points down to a few.
func (l *lead) width() time.Duration {
	few, all := float64(min(zoomRows, fewPoints*len(l.members))), 0.0
	for _, count := range l.points {
		all += float64(count)
	}
	if all <= few {
		return 1
	}
	steps := float64(fewGroupsSteps)
	if len(l.members) > fewGroups { // Rounding the width to a grain may double the steps.
		steps = max(2, min(math.Sqrt(all/few), zoomRows/2/float64(len(l.members))))
	}
	return max(1, time.Duration(min(l.length()/steps, float64(maxStep))))
}

func (z zoom) search(ctx context.Context, l lead) error {
	if half := len(l.members) / 2; len(l.members) > mostSearched {
		if err := z.search(ctx, lead{l.span, l.members[:half], l.points[:half]}); err != nil {
			return err
		}
		return z.search(ctx, lead{l.span, l.members[half:], l.points[half:]})
	}
	leads, err := z.narrow(ctx, l)
	for _, next := range leads {
		if err == nil {
			err = z.search(ctx, *next)
		}
	}
	return err
}

// narrow cuts a lead into whole windows of the widest rollup that is fine enough. If that has expired it takes
// the next wider one, and returns nothing once the lead lies within one window.
func (z zoom) narrow(ctx context.Context, l lead) (map[int64]*lead, error) {
	width := l.width()
	fitting, _ := slices.BinarySearch(z.grains, width+1)
	for _, grain := range z.grains[max(fitting-1, 0):] {
		step := max(width.Truncate(grain), grain)
		if grain == 1 { // Raw points tell their instants in a step of any width. It only has to be too narrow for a rollup.
			step = max(step, time.Duration(min(l.length(), float64(z.narrowestRollup()))/2))
		}
		if l.span.Min >= l.span.Max || points.WindowEnd(l.span.Min, step) >= l.span.Max {
			break
		}
		if leads, err := z.cut(ctx, l, step); model.ReasonOf(err) != query.Expired {
			return leads, err
		}
	}
	if points.WindowEnd(l.span.Min, z.grains[0]) >= l.span.Max || z.read.use >= usesValues { // A rollup's own rows have the times of their windows.
		return nil, nil
	}
	if found, err := z.takeFirsts(ctx, l); found || err != nil {
		return nil, err
	}
	return nil, z.selection.allowInexactTime("the time of a min or max is that of the window which holds it, since a rollup does not record the point's own")
}

func (z zoom) narrowestRollup() time.Duration {
	if len(z.grains) == 1 {
		return maxStep
	}
	return z.grains[1]
}

var errUnknownTime = model.Refuse(query.Expired, "the time of a min or max is not known, since its points have expired and a rollup keeps only its value: "+
	"select a second function beside it, as in max(kw), count(kw), or use GROUP BY time, or send the header `%s: true` to get the start of its window", api.NearestHeader)

// allowInexactTime warns that the time of an extreme is not the point's own, or refuses a request that has not allowed that.
func (s *selection) allowInexactTime(warning string) error {
	if !s.nearest {
		return errUnknownTime
	}
	s.out.warn(warning)
	return nil
}

// takeFirsts times the extremes that are the first points of a lead, since a window records those. It reports whether all are.
func (z zoom) takeFirsts(ctx context.Context, l lead) (all bool, _ error) {
	selector, bySeries := z.selectorOf(l)
	release := z.selection.snapshot.Mark()
	defer release()
	groups, err := z.selection.snapshot.Aggregate(ctx, selector, query.Aggregation{GroupBy: z.groupBy, Needs: query.First})
	if model.ReasonOf(err) == query.Expired {
		return false, nil
	}
	found := 0
	for _, g := range groups {
		if m, first := bySeries[g.Tags], g.Fields.Of(z.field)[0].First; m != nil && sameNumber(first, valueOf(m.rows.Of(z.field)[0], z.function, 0)) {
			m.noteExtreme(z.extreme, first.Time)
			found++
		}
	}
	return found == len(l.members), err
}

// selectorOf returns that of a lead, and its members by their series. It names the values of their tags if those are few,
// so that the rows of other series are not even decoded.
func (z zoom) selectorOf(l lead) (query.Selector, map[points.Series]*member) {
	const mostNamed = 256
	selector, named := z.selector, len(l.members) <= mostNamed
	selector.Span = l.span
	if named {
		selector.Tags = z.tagsOf(l.members)
	}
	if !named || len(z.groupBy) > 1 { // The values of several tags also make up groups that are no members.
		wanted := map[string]eval.Tags{}
		for _, m := range l.members {
			tags := z.read.tagsOf(m.series)
			wanted[tags.ID()] = tags
		}
		selector = z.read.narrowed(selector, wanted)
	}
	bySeries := make(map[points.Series]*member, len(l.members))
	for _, m := range l.members {
		bySeries[m.series] = m
	}
	return selector, bySeries
}

// tagsOf returns the Tags of the search, with each tag to group by confined to the values of some members.
func (z zoom) tagsOf(members []*member) map[string][]string {
	tags := map[string][]string{}
	maps.Copy(tags, z.selector.Tags)
	for _, name := range z.groupBy {
		values := make([]string, len(members))
		for i, m := range members {
			values[i] = m.series.Tag(name)
		}
		tags[name] = union(values)
	}
	return tags
}

func (m *member) noteExtreme(e extreme, at int64) {
	if m.extremes == nil {
		m.extremes = map[extreme]int64{}
	}
	m.extremes[e] = at
}

// cut returns, by their starts, the steps in which a lead's members first reach their extremes.
func (z zoom) cut(ctx context.Context, l lead, step time.Duration) (map[int64]*lead, error) {
	selector, bySeries := z.selectorOf(l)
	release := z.selection.snapshot.Mark()
	defer release()
	groups, err := z.selection.snapshot.Aggregate(ctx, selector, query.Aggregation{GroupBy: z.groupBy, Step: query.Step{Every: step}, Needs: query.Sums, Optional: query.Instants})
	leads := map[int64]*lead{}
	for _, g := range groups {
		m, rows := bySeries[g.Tags], g.Fields.Of(z.field)
		i := slices.IndexFunc(rows, func(row *query.Row) bool { return m != nil && z.same(row, m.rows.Of(z.field)[0]) })
		if i < 0 || z.noteInstant(m, rows[i]) {
			continue
		}
		start := rows[i].Start
		if leads[start] == nil {
			leads[start] = &lead{span: model.Span{Min: max(l.span.Min, start), Max: min(l.span.Max, points.WindowEnd(start, step))}}
		}
		leads[start].add(m, rows[i].Count)
		m.noteExtreme(z.extreme, start)
	}
	return leads, err
}

// same reports whether a part of a summary has the extreme of the whole.
func (z zoom) same(part, whole *query.Row) bool {
	return sameNumber(valueOf(part, z.function, 0), valueOf(whole, z.function, 0))
}

// sameNumber counts an integer of 2^53 or more in full.
func sameNumber(a, b points.Point) bool {
	return a.Kind != 0 && a.Kind != points.Text && asNumber[float64](a) == asNumber[float64](b) && (a.Kind != b.Kind || a.Kind == points.Float || a.Bits == b.Bits)
}
