package spans

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Diff returns what makes this timeline of an earlier one, or nil if they are equal. It takes constant time
// if only the stretch that was put last has changed.
func (t *Timeline) Diff(before *Timeline) *logpb.TimelinePatch {
	if t.byEnd == before.byEnd && t.hot == before.hot {
		return nil
	}
	if t.byEnd == before.byEnd && t.IsHot(before.hot.Span) {
		return &logpb.TimelinePatch{Put: []*logpb.Stretch{t.hot.proto()}}
	}
	var patch logpb.TimelinePatch
	cut := func(s Stretch) { patch.Cut = append(patch.Cut, &logpb.Span{MinTime: s.Min, MaxTime: s.Max}) }
	old := slices.AppendSeq(make([]Stretch, 0, before.Len()), before.Within(model.AllTime()))
	for s := range t.Within(model.AllTime()) {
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
	if len(patch.Cut)+len(patch.Put) == 0 {
		return nil
	}
	return &patch
}

// Patch undoes Diff.
func (t *Timeline) Patch(patch *logpb.TimelinePatch) {
	for _, span := range patch.GetCut() {
		t.Cut(Of(span))
	}
	t.Load(patch.GetPut())
}
