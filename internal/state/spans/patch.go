package spans

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A timeline remembers a change for each stretchesPerChange that it holds, and then begins anew. So the one whole
	// comparison which that costs adds only so many stretches to each change.
	stretchesPerChange = 4
	// A timeline of under fewStretches remembers none.
	fewStretches = 64
)

// change is a span within which a timeline has changed. No change is ever altered, so views share them.
type change struct {
	model.Span
	earlier *change
	// count is that of this one and the earlier ones.
	count int
}

func (t *Timeline) note(span model.Span) {
	switch last := t.last; {
	case t.Len() < fewStretches:
		t.last = nil
	case last == nil || last.count >= t.Len()/stretchesPerChange:
		t.last = &change{span, nil, 1}
	default:
		t.last = &change{span, last, last.count + 1}
	}
}

// changedSince returns spans, in order and apart, outside which the timeline is as an earlier one was. No stretch of
// either reaches out of one.
func (t *Timeline) changedSince(before *Timeline) (apart []model.Span) {
	var changed []model.Span
	for _, hot := range []Stretch{t.hot, before.hot} {
		if hot.Index != 0 {
			changed = append(changed, hot.Span)
		}
	}
	c := t.last
	for ; c != nil && c != before.last; c = c.earlier {
		changed = append(changed, c.Span)
	}
	if c == nil {
		return []model.Span{model.AllTime()}
	}
	slices.SortFunc(changed, func(a, b model.Span) int { return cmp.Compare(a.Min, b.Min) })
	for _, span := range changed {
		if last := len(apart) - 1; last >= 0 && apart[last].Overlaps(span) {
			apart[last] = Hull(apart[last], span)
		} else {
			apart = append(apart, span)
		}
	}
	return apart
}

// Diff returns what makes this timeline of an earlier one, or nil if they are equal. Its time follows what has changed.
func (t *Timeline) Diff(before *Timeline) *logpb.TimelinePatch {
	if t.byEnd == before.byEnd && t.hot == before.hot {
		return nil
	}
	if t.byEnd == before.byEnd && t.IsHot(before.hot.Span) {
		return &logpb.TimelinePatch{Put: []*logpb.Stretch{t.hot.proto()}}
	}
	var patch logpb.TimelinePatch
	for _, span := range t.changedSince(before) {
		t.diffWithin(span, before, &patch)
	}
	if len(patch.Cut)+len(patch.Put) == 0 {
		return nil
	}
	return &patch
}

func (t *Timeline) diffWithin(span model.Span, before *Timeline, patch *logpb.TimelinePatch) {
	cut := func(s Stretch) { patch.Cut = append(patch.Cut, &logpb.Span{MinTime: s.Min, MaxTime: s.Max}) }
	old := slices.Collect(before.Within(span))
	for s := range t.Within(span) {
		kept := false
		for ; len(old) > 0 && old[0].Max <= s.Max; old = old[1:] {
			if kept = old[0] == s; old[0].Span != s.Span {
				cut(old[0])
			}
		}
		if !kept {
			patch.Put = append(patch.Put, s.proto())
		}
	}
	for _, s := range old {
		cut(s)
	}
}

// Patch undoes Diff.
func (t *Timeline) Patch(patch *logpb.TimelinePatch) {
	for _, span := range patch.GetCut() {
		t.Cut(Of(span))
	}
	t.Load(patch.GetPut())
}
