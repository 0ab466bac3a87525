package promise

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// checkIndexes expects each listing to hold exactly the files that were live at its index.
func checkIndexes(e evidence, v *Verdict) {
	for _, l := range e.Listings {
		if _, known := e.ledger[l.Table]; known && l.Error == "" {
			want := e.ledger.at(l.Table, l.Label.Index)
			v.expect(slices.Equal(sortedFiles(l.Files), want),
				"%s lacks %v and has %v besides", l.describe(), without(want, l.Files), without(l.Files, want))
		}
	}
}

// checkFreshness expects each label to meet what was asked, and to be true: the answer's index
// is no lower than any that a client had seen when the staleness bound began.
func checkFreshness(e evidence, v *Verdict) {
	for _, r := range e.answers() {
		known := e.frontier.before(r.floor())
		v.expect(r.Label.Index >= known.index, "%s is labeled %+v, yet index %d was seen at %s",
			r.describe(), r.Label, known.index, stamp(known.at))
		v.expect(meets(r.Label, r.Asked), "%s is labeled %+v, which is less than was asked", r.describe(), r.Label)
	}
}

func meets(label model.Read, asked model.Freshness) bool {
	return label.Index >= asked.MinIndex && (label.Linearizable || !asked.Linearizable) &&
		(asked.MaxStaleness == nil || label.Staleness <= *asked.MaxStaleness)
}

// frontier holds each moment at which a client learnt of a higher index, in order.
type frontier []sighting

type sighting struct {
	at    time.Time
	index uint64
}

func newFrontier(h *History) frontier {
	var all []sighting
	for _, attempts := range h.commands() {
		if saved, ok := attempts.saved(); ok {
			all = append(all, sighting{saved.End, saved.Index})
		}
	}
	for _, r := range h.answers() {
		all = append(all, sighting{r.End, r.Label.Index})
	}
	slices.SortFunc(all, func(a, b sighting) int { return a.at.Compare(b.at) })
	f := frontier{{}}
	for _, s := range all {
		if s.index > f[len(f)-1].index {
			f = append(f, s)
		}
	}
	return f
}

func (f frontier) before(t time.Time) sighting {
	return f[sort.Search(len(f)-1, func(i int) bool { return !f[i+1].at.Before(t) })]
}

// checkWatches expects each stream to be the table's changes after its index, with none left out.
func checkWatches(e evidence, v *Verdict) {
	for _, w := range e.Watches {
		due := e.ledger.after(w.Table, w.After)
		for _, got := range w.Events {
			var want Event
			for ; len(due) > 0 && (want.Index == 0 || due[0].index == want.Index); due = due[1:] {
				want = Event{due[0].index, append(want.Add, due[0].Add...), append(want.Remove, due[0].Remove...)}
			}
			same := got.Index == want.Index && sameIDs(got.Add, want.Add) && sameIDs(got.Remove, want.Remove)
			if v.expect(same, "%s's watch of %s after %d sent %v in place of %v", w.Node, w.Table, w.After, got, want); !same {
				break
			}
		}
	}
}

func sameIDs(a, b []model.ID) bool {
	return slices.Equal(slices.SortedFunc(slices.Values(a), model.ID.Compare), slices.SortedFunc(slices.Values(b), model.ID.Compare))
}
