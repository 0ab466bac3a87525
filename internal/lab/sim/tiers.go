package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// tier is the rollup of a table into sumsOf it.
type tier struct {
	source string
	window time.Duration
}

var (
	lowTiers = []tier{{keptTable, window}, {briefTable, window}}
	// upperTiers fall due together with the last window below them, and so are made ahead.
	upperTiers = []tier{{sumsOf(keptTable), 2 * window}, {sumsOf(sumsOf(keptTable)), topWindow}}
)

const topWindow = 4 * window

func (c *Cluster) tiers() []tier {
	if c.Tiers {
		return slices.Concat(lowTiers, upperTiers)
	}
	return lowTiers
}

// adder is the folder with what the built-in engine has too. Its sums keep their tag, it adds late rows to a window that has
// landed, and its folds take outputs that have not.
type adder struct{ folder }

func (adder) Abilities() model.Abilities { return model.Abilities{KeepsTags: true} }

// Add has nothing to leave out, since no row is ever sent twice or overwritten.
func (a adder) Add(ctx context.Context, objects model.Objects, task model.AdditionTask, sink model.Sink) error {
	return a.StreamRollup(ctx, objects, task.RollupTask, sink)
}

func (a adder) BeginFold(model.RollupTask) model.Fold { return draftingFold{newFold(a.executor)} }

// draftingFold is a model.DraftingFold whose sums always fit, and take no time to encode.
type draftingFold struct{ *fold }

func (f draftingFold) Update(ctx context.Context, objects model.Objects, inputs []model.File) error {
	return f.Add(ctx, objects, inputs...)
}

func (draftingFold) Limit(context.Context, int64) error { return nil }
func (draftingFold) Stripes() int                       { return model.StripeCount }
func (draftingFold) Close()                             {}

func (f draftingFold) Draft(context.Context, int) (done bool, err error) {
	f.executor.node.c.Reached["a window is drafted"]++
	return true, nil
}

func (c *Cluster) isYetToLand(file model.File) bool {
	_, landed := c.data.buried[file.Key]
	return !landed
}

// raceTheTiers lets a sound cluster close a few top windows. Each tier's uploads take a time of their own meanwhile, and
// points come for the last second of each, while that is being uploaded.
func (s *scenario) raceTheTiers() {
	if !s.Until(5*time.Second, 50*time.Millisecond, func() bool { return s.ruled }) {
		return
	}
	for range 2 {
		s.uploading = map[string]time.Duration{}
		for _, t := range s.tiers() {
			s.uploading[sumsOf(t.source)] = pick(s.Cluster, 0, s.around(t.window/3))
		}
		top := spans.Window(s.trueTime().UnixNano(), int64(topWindow))
		s.idle(time.Duration(top.Max - s.trueTime().UnixNano()))
		late := s.between(10*time.Millisecond, window/2)
		s.idle(late)
		s.send(s.write(keptTable, late+window/2, 0), maxAttempts)
		s.idle(window)
	}
	s.uploading = nil
}

// uploadingAt returns the time that the bucket takes for a key's body, beside its manners.
func (c *Cluster) uploadingAt(key string) time.Duration {
	table, _, _ := strings.Cut(strings.TrimPrefix(key, c.folder()), "/")
	return c.uploading[table]
}

// checkSums demands that the windows in a span are the sums of what is below them, unless they are due again. For a low tier
// that is the rows of the history.
func (c *Cluster) checkSums(view *state.View, t tier, span model.Span) {
	rollup := view.Jobs().Table(sumsOf(t.source)).Rollup
	unsettled := func(r row) bool {
		return !span.Holds(r.Time) || rollup.InputIndex(spans.Window(r.Time, int64(t.window))) != 0
	}
	below := slices.Collect(maps.Keys(c.data.rows[t.source]))
	if !slices.Contains(lowTiers, t) {
		below = c.visible(view, t.source)
	}
	got, want := c.sums(c.visible(view, sumsOf(t.source)), t.window), c.sums(below, t.window)
	if got, want = slices.DeleteFunc(got, unsettled), slices.DeleteFunc(want, unsettled); !slices.Equal(got, want) {
		c.violate(Once, "%s has landed with %v, and the rows below add up to %v", sumsOf(t.source), got, want)
	}
}
