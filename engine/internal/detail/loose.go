package detail

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// loose holds the single points of an area or of states. A late one may yet come between any two, so each is kept.
// They have no pointers, since a leader holds millions: the bits of a Text are its position among the texts.
type loose struct {
	list  points.List
	texts []string
	// tooVaried is set once it has been given more strings than any window keeps the states of.
	tooVaried bool
}

// add takes points of one kind. For Texts, the function tells what the bits of each stand for.
func (l *loose) add(kind points.Kind, times []int64, bits []uint64, text func(bits uint64) string) {
	before := l.list.Len()
	l.list.Append(&points.List{Times: times, Bits: bits, Kind: kind})
	for i := 0; kind == points.Text && i < len(bits); i++ {
		if i > 0 && bits[i] == bits[i-1] {
			l.list.Bits[before+i] = l.list.Bits[before+i-1]
		} else {
			l.list.Bits[before+i] = l.positionOf(text(bits[i]))
		}
	}
}

func (l *loose) positionOf(text string) uint64 {
	const mostTexts = MostStates + 1 // The last point's value lasts for no time.
	if i := slices.Index(l.texts, text); i >= 0 {
		return uint64(i)
	}
	if len(l.texts) == mostTexts {
		l.tooVaried = true
		return 0
	}
	l.texts = append(l.texts, text)
	return uint64(len(l.texts) - 1)
}

func (l *loose) merge(other *loose) {
	l.tooVaried = l.tooVaried || other.tooVaried
	for i := range other.list.Len() {
		l.add(other.list.At(i).Kind, other.list.Times[i:i+1], other.list.Bits[i:i+1], func(position uint64) string { return other.texts[position] })
	}
}

func (l *loose) at(i int) points.Point {
	p := l.list.At(i)
	if p.Kind == points.Text {
		p.Bits, p.Text = 0, l.texts[p.Bits]
	}
	return p
}

func (l *loose) sort() {
	if slices.IsSorted(l.list.Times) {
		return
	}
	all := make([]points.Point, l.list.Len())
	for i := range all {
		all[i] = l.list.At(i)
	}
	slices.SortFunc(all, func(a, b points.Point) int { return cmp.Compare(a.Time, b.Time) })
	l.list.Reset()
	for _, p := range all {
		l.list.Add(p)
	}
}

// stretch is for at least one point. It fails if two are of one instant, or they are too varied.
func (l *loose) stretch(kind points.Kind) (s Stretch, known bool) {
	l.sort()
	s.First, s.Last = l.at(0), l.at(0)
	for i, last := 1, l.list.Len()-1; i <= last; i++ {
		repeats := kind == points.States && len(l.list.Kinds) == 0 && l.list.Bits[i] == l.list.Bits[i-1] && l.list.Times[i] != l.list.Times[i-1]
		if (!repeats || i == last) && !s.extend(kind, l.at(i)) {
			return s, false
		}
	}
	return s, !l.tooVaried
}
