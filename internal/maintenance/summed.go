package maintenance

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// summed is the files that a rollup's job sums, with what one view says of them. It never changes, and all that a result
// says of its inputs comes from it. So a result cannot name one state and hold the sums of another.
type summed struct {
	files                 []model.File
	readIndex, inputIndex uint64
	carried               []*logpb.JobResult_Windows
	// addsTo is set if the files are only those that came after that index.
	addsTo             uint64
	keepsTags, addable bool
}

// describe sets every field of a result that is about its inputs, and returns it.
func (s summed) describe(result *logpb.JobResult) *logpb.JobResult {
	result.ReadIndex, result.InputIndex, result.Inputs = s.readIndex, s.inputIndex, uint64(len(s.files))
	result.Carried, result.AddsTo = s.carried, s.addsTo
	result.Untagged, result.Addable = len(s.files) > 0 && !s.keepsTags, s.addable
	return result
}

// since returns what an addition sums, which is the late files alone.
func (s summed) since(counted uint64, late []model.File) summed {
	s.addsTo, s.files = counted, late
	return s
}

// showsRowsOf reports whether it has just some files, and hides the same in each.
func (s summed) showsRowsOf(files []model.File) bool {
	byID := func(files []model.File) map[model.ID]model.File {
		all := make(map[model.ID]model.File, len(files))
		for _, file := range files {
			all[file.ID] = file
		}
		return all
	}
	sameDelete := func(x, y model.Delete) bool { return x.ID == y.ID && x.Index == y.Index }
	return maps.EqualFunc(byID(s.files), byID(files), func(x, y model.File) bool {
		return slices.Equal(x.Expired, y.Expired) && slices.EqualFunc(x.PendingDeletes, y.PendingDeletes, sameDelete)
	})
}
