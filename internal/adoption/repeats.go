package adoption

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Two rows of one series and time that both have a field are one point. Within one adoption that is far more often a missing
// tag than a correction, and a merge would make the loss final. So every object with such a row is refused, the first as
// well as the last. If the first were adopted, the next run would take the second for a correction of it.
//
// Objects whose times or folders are apart need no comparing. The others are compared at ever finer grains, each of which
// clears most of what the one before has left.

// comparedAtOnce is how many groups of objects are compared at once, and how many objects of each are read at once.
const comparedAtOnce = 16

// outlined is an object that may be compared.
type outlined struct {
	*listed
	model.Outline
}

// refuseRepeats deals with the objects that may share a point with another. Each of the others is compared with itself when it is read.
func (r *run) refuseRepeats(ctx context.Context, objects []*listed) error {
	if r.locator == nil || len(objects) < 2 {
		return nil
	}
	all := make([]*outlined, len(objects))
	for i, o := range objects {
		all[i] = &outlined{listed: o}
	}
	err := each(ctx, all, readers, func(ctx context.Context, o *outlined) error {
		r.pace.await(ctx)
		err := r.outline(ctx, r.locator, o, r.readerOf(o.listed))
		o.MaybeTags = nil // They are read again if they are needed.
		return err
	})
	if err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(o *outlined) bool { return o.outcome != adoptable || o.Rows == 0 })
	return each(ctx, neighbourhoods(all), comparedAtOnce, func(ctx context.Context, group []*outlined) error {
		return r.compare(ctx, group, model.BySeries, r.readerOf)
	})
}

// refuseOwnRepeats is for an object that refuseRepeats has left.
func (r *run) refuseOwnRepeats(ctx context.Context, c *candidate, reader *objectReader) error {
	if r.locator == nil || c.compared {
		return nil
	}
	alone := &outlined{c.listed, model.Outline{Span: c.original.Span, Rows: c.original.Rows}}
	return r.compare(ctx, []*outlined{alone}, model.BySeries, func(*listed) *objectReader { return reader })
}

func (r *run) outline(ctx context.Context, locator model.Locator, o *outlined, reader *objectReader) error {
	return r.read(ctx, o.listed, 0, func() (err error) {
		o.Outline, err = locator.OutlineOriginal(ctx, reader, reader.task)
		return err
	})
}

// neighbourhoods returns the groups of two or more objects that their outlines do not tell apart, each in order of time.
func neighbourhoods(objects []*outlined) (groups [][]*outlined) {
	slices.SortFunc(objects, func(a, b *outlined) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
	for _, alike := range byTagValues(objects) {
		from, reach := 0, int64(math.MinInt64)
		for i, o := range alike {
			reach = max(reach, o.Span.Max)
			if i+1 < len(alike) && alike[i+1].Span.Min <= reach {
				continue
			}
			if i > from {
				groups = append(groups, alike[from:i+1])
			}
			from = i + 1
		}
	}
	return groups
}

// byTagValues goes by the tags for which every object has one value.
func byTagValues(objects []*outlined) [][]*outlined {
	stated := map[int]int{}
	for _, o := range objects {
		for tag, value := range o.TagValues {
			if value != "" {
				stated[tag]++
			}
		}
	}
	groups := map[string][]*outlined{}
	for _, o := range objects {
		var values []string
		for tag, value := range o.TagValues {
			if stated[tag] == len(objects) {
				values = append(values, value)
			}
		}
		name := strings.Join(values, "\x00")
		groups[name] = append(groups[name], o)
	}
	return slices.Collect(maps.Values(groups))
}

// compare refuses those of some objects, in order of time, that repeat a point.
func (r *run) compare(ctx context.Context, objects []*outlined, grain model.Grain, readerOf func(*listed) *objectReader) error {
	found, err := r.sift(ctx, objects, grain, readerOf)
	if err != nil {
		return err
	}
	for _, numbers := range found.groups() {
		if grain == model.ByPoint {
			err = each(ctx, numbers, comparedAtOnce, func(ctx context.Context, i int) error {
				return r.convict(ctx, objects[i], objects[found.rivals[i]].Key, found.overlaps[i], readerOf(objects[i].listed))
			})
		} else {
			err = r.compare(ctx, pick(objects, numbers), grain+1, readerOf)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func pick(objects []*outlined, numbers []int) (some []*outlined) {
	for _, i := range numbers {
		some = append(some, objects[i])
	}
	return some
}

func (r *run) sift(ctx context.Context, objects []*outlined, grain model.Grain, readerOf func(*listed) *objectReader) (*sieve, error) {
	held := r.Memory.Empty()
	defer held.Release()
	s, numbers := newSieve(len(objects), grain, held.Grow), make([]int, len(objects))
	for i, o := range objects {
		numbers[i], o.compared = i, true
	}
	add := func(ctx context.Context, i int) error {
		o, reader := objects[i], readerOf(objects[i].listed)
		return r.read(ctx, o.listed, int64(min(o.Rows, fewEntries))*entryBytes, func() error {
			return r.locator.PlacesOfOriginal(ctx, reader, reader.task, grain, func(places []model.Place) { s.add(i, places) })
		})
	}
	for more := true; more; more = s.nextPass() {
		for some := range slices.Chunk(numbers, comparedAtOnce) {
			s.horizon = objects[some[0]].Span.Min
			if err := each(ctx, some, comparedAtOnce, add); err != nil {
				return nil, err
			}
		}
	}
	s.entries = nil
	return s, nil
}

func (r *run) convict(ctx context.Context, o *outlined, rival string, at int64, reader *objectReader) error {
	if err := r.outline(ctx, r.locator, o, reader); err != nil || o.outcome != adoptable {
		return err
	}
	whose := fmt.Sprintf("it has rows with the same tags and time as rows of %q", rival)
	if rival == o.Key {
		whose = "some of its rows have the same tags and time"
	}
	o.verdict = refusal(fmt.Sprintf("%s, as at %s, which would overwrite each other: %s; if the times are local and the clocks went back then, convert them to UTC; "+
		"or add --allow-repeats, which keeps only the last of such rows", whose, time.Unix(0, at).UTC().Format(time.RFC3339Nano), advice(o.Key, rival, o.MaybeTags)))
	return nil
}

// advice names what is likely to tell the series of two objects apart.
func advice(key, rival string, columns []string) string {
	const most = 5
	var names []string
	for folder := range strings.SplitSeq(path.Dir(key), "/") {
		name, _, isPair := strings.Cut(folder, "=")
		if isPair && !strings.Contains("/"+rival, "/"+folder+"/") {
			names = append(names, name)
		}
	}
	names = slices.Compact(append(names, columns...))
	switch {
	case len(names) > 0:
		return "add the tag that is missing, such as --tag " + strings.Join(names[:min(len(names), most)], " or --tag ")
	case key == rival:
		return "add the --tag that is missing"
	}
	return "if their keys tell their series apart, put them into folders of the form NAME=VALUE and add --tag NAME"
}
