package foreign

import (
	"slices"
	"sync/atomic"
)

// trust is what a group's values have shown of the footer's statistics of its tags. Where no adoption vouches for those,
// the first read that would gain by them has them checked. That takes only the tags, which are small in a sorted file.
type trust struct{ checked, holds atomic.Bool }

// BoundsHold reports whether the statistics of a group's tags are known to be true. No others may be used.
func (f *File) BoundsHold(group int) bool {
	return f.tagsBounded || f.Groups[group].trust.holds.Load()
}

// BoundsInDoubt reports whether they are known to be neither true nor false.
func (f *File) BoundsInDoubt(group int) bool {
	return !f.tagsBounded && !f.Groups[group].trust.checked.Load()
}

// TagChunks returns those that CheckBounds needs.
func (f *File) TagChunks(group int) []Chunk { return f.Groups[group].Chunks[1:f.keys] }

// CheckBounds ends the doubt about a group, for as long as the File is kept.
func (f *File) CheckBounds(source Source, group int) error {
	g := &f.Groups[group]
	var found Findings
	for tag := 1; tag < f.keys; tag++ {
		if err := checkTag(source, g, &f.Columns[tag], &found); err != nil {
			return err
		}
	}
	g.trust.holds.Store(!found.LooseTags)
	g.trust.checked.Store(true)
	return nil
}

// DoubtfulRivals returns the groups whose check could rid the given ones of a rival.
func (f *File) DoubtfulRivals(groups []int) (doubtful []int) {
	if f.tagsBounded {
		return nil
	}
	chosen := make([]bool, len(f.Groups))
	isLeft := func(group int) bool { return !chosen[group] && f.BoundsInDoubt(group) }
	for _, group := range groups {
		for _, rival := range f.rivalsOf(group) {
			for _, either := range [...]int{group, rival} {
				if isLeft(either) && f.statedApart(group, rival) {
					chosen[either] = true
					doubtful = append(doubtful, either)
				}
			}
		}
	}
	slices.Sort(doubtful)
	return doubtful
}
