package executor

import (
	"maps"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// foldedFiles knows which files are in a fold's sums, and which others stand for them. It does no I/O.
type foldedFiles struct {
	selection tally.Config

	mu    sync.Mutex
	known map[model.ID]*foldedFile
	// emptied holds the replacements that left no file.
	emptied []*replacement
	// tallies counts how often all files were to be read again.
	tallies int
}

type foldedFile struct {
	tally.Source
	// honoured holds the deletes that the sums take into account.
	honoured []model.Delete
	// from is set if the file is never read, because it stands for others.
	from *replacement
	// begun is set if the sums may hold a part of it, and summed if they hold all.
	claimed, begun, summed bool
	// replaced is set once other files stand for it.
	replaced bool
}

type replacement struct {
	// inputs are as they were last listed.
	inputs []model.File
}

func newFoldedFiles(selection tally.Config) *foldedFiles {
	return &foldedFiles{selection: selection, known: map[model.ID]*foldedFile{}}
}

// stripeBy gives a tag to a selection of all series.
func (f *foldedFiles) stripeBy(tag string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.selection.Striping.Tag = tag
}

func (f *foldedFiles) any() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.known) > 0
}

func (f *foldedFiles) relevant(files []model.File) []model.File {
	return slices.DeleteFunc(slices.Clone(files), func(file model.File) bool { return !f.selection.MayPick(&file) })
}

func (f *foldedFiles) entry(file *model.File) *foldedFile {
	if f.known[file.ID] == nil {
		f.known[file.ID] = &foldedFile{Source: tally.Source{File: *file}, honoured: file.PendingDeletes}
	}
	return f.known[file.ID]
}

// claim returns the files that are for the caller to read, and then to release.
func (f *foldedFiles) claim(files []model.File) (claimed []*foldedFile) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range files {
		if !f.selection.MayPick(&files[i]) {
			continue
		}
		if file := f.entry(&files[i]); file.from == nil && !file.claimed && !file.summed {
			file.claimed, claimed = true, append(claimed, file)
		}
	}
	return claimed
}

// claimAgain is claim for a new tally, which is to hold all that the last one was given.
func (f *foldedFiles) claimAgain() (claimed []*foldedFile) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tallies++
	for _, file := range f.known {
		if file.Source, file.honoured = (tally.Source{File: file.File}), file.File.PendingDeletes; file.from == nil {
			file.claimed, file.begun, file.summed, claimed = true, false, false, append(claimed, file)
		}
	}
	slices.SortFunc(claimed, func(a, b *foldedFile) int { return a.File.ID.Compare(b.File.ID) })
	return claimed
}

func (f *foldedFiles) clear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.known, f.emptied = map[model.ID]*foldedFile{}, nil
}

func (f *foldedFiles) release(claimed []*foldedFile, summed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range claimed {
		file.claimed, file.begun, file.summed = false, summed || file.Begun(), summed
	}
}

// replace leaves the outputs to be read like any files, if that loses nothing or has already begun.
func (f *foldedFiles) replace(inputs, outputs []model.File) {
	f.mu.Lock()
	defer f.mu.Unlock()
	inputs, outputs = f.relevant(inputs), f.relevant(outputs)
	known := func(file model.File) bool { return f.known[file.ID] != nil }
	if !slices.ContainsFunc(inputs, known) || slices.ContainsFunc(outputs, known) {
		return
	}
	r := &replacement{inputs}
	for i := range inputs {
		f.entry(&inputs[i]).replaced = true
	}
	for i := range outputs {
		f.entry(&outputs[i]).from = r
	}
	if len(outputs) == 0 {
		f.emptied = append(f.emptied, r)
	}
}

// newerDeletes are those that a listing has, and the sums do not take into account.
type newerDeletes struct {
	deletes []model.Delete
	// lists holds all of the pending deletes of the files that have one.
	lists map[*foldedFile][]model.Delete
	// tally is the number of the one that lacks them.
	tally int
}

// comparison walks from a listing down to the files that were read for it.
type comparison struct {
	*foldedFiles
	newerDeletes
	missing []*foldedFile
	reached map[*foldedFile]bool
	// entered holds those of which an output has been reached.
	entered map[*replacement]bool
	stale   tally.StripeSet
	// The last two lists that were compared, and the deletes that only the first has.
	honoured, listed, retired []model.Delete
}

// compare claims the files that the sums lack. The stale stripes are those in which the listing does not account for each
// file in the sums exactly once. It forgets such files, so the caller must drop these stripes.
func (f *foldedFiles) compare(listing []model.File) (missing []*foldedFile, newer newerDeletes, stale tally.StripeSet) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := comparison{foldedFiles: f, reached: map[*foldedFile]bool{}, entered: map[*replacement]bool{}}
	c.lists, c.tally = map[*foldedFile][]model.Delete{}, f.tallies
	for i := range listing {
		if file := f.known[listing[i].ID]; file != nil && file.replaced { // A stripe may have been recounted without it.
			return nil, newer, tally.AllStripes
		}
	}
	c.reach(listing)
	for _, r := range f.emptied {
		c.reach(r.inputs)
	}
	for id, file := range f.known {
		if c.reached[file] {
			continue
		}
		if delete(f.known, id); file.begun || c.entered[file.from] {
			c.stale |= c.stripesOf(&file.File)
		}
	}
	for _, file := range c.missing {
		file.claimed = true
	}
	return c.missing, c.newerDeletes, c.stale
}

func (f *foldedFiles) stripesOf(file *model.File) tally.StripeSet {
	return tally.StripesOf(file.Striping, f.selection.Striping.Tag)
}

func (c *comparison) reach(files []model.File) {
	for i := range files {
		listed := &files[i]
		if !c.selection.MayPick(listed) {
			continue
		}
		file := c.entry(listed)
		if c.reached[file] {
			c.stale = tally.AllStripes
			return
		}
		c.reached[file] = true
		switch {
		case file.from != nil:
			if !c.entered[file.from] {
				c.entered[file.from] = true
				c.reach(file.from.inputs)
			}
		case !file.begun:
			file.File, file.honoured = *listed, listed.PendingDeletes
			fallthrough
		case !file.summed:
			c.missing = append(c.missing, file)
		}
		c.compareHiding(file, listed)
	}
}

func (c *comparison) compareHiding(file *foldedFile, listed *model.File) {
	outside := func(span model.Span) bool { return !span.Overlaps(c.selection.Span) }
	if !slices.Equal(slices.DeleteFunc(slices.Clone(file.File.Expired), outside), slices.DeleteFunc(slices.Clone(listed.Expired), outside)) {
		c.stale = tally.AllStripes
	}
	if reading.SameList(file.honoured, listed.PendingDeletes) {
		return
	}
	if !reading.SameList(file.honoured, c.honoured) || !reading.SameList(listed.PendingDeletes, c.listed) {
		c.honoured, c.listed, c.retired = file.honoured, listed.PendingDeletes, without(file.honoured, listed.PendingDeletes)
		c.deletes = append(c.deletes, without(without(c.listed, c.honoured), c.deletes)...)
	}
	// A delete leaves a file that it hides nothing of. If it has left for another reason, rows are back.
	for _, d := range c.retired {
		if d.Index > listed.Seen() {
			c.stale |= c.selection.StripesHiddenBy(d) & c.stripesOf(listed)
		}
	}
	c.lists[file] = listed.PendingDeletes
}

// without returns the deletes that are not among the others.
func without(deletes, others []model.Delete) (rest []model.Delete) {
	byIndex := make(map[uint64][]*model.Delete, len(others))
	for i := range others {
		byIndex[others[i].Index] = append(byIndex[others[i].Index], &others[i])
	}
	for _, d := range deletes {
		if !slices.ContainsFunc(byIndex[d.Index], func(o *model.Delete) bool {
			return o.Span == d.Span && o.Striping == d.Striping && maps.Equal(o.Tags, d.Tags)
		}) {
			rest = append(rest, d)
		}
	}
	return rest
}

// accept records that the slots which the deletes touch have been spoiled.
func (f *foldedFiles) accept(newer newerDeletes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for file, list := range newer.lists {
		file.honoured = list
	}
}

// newSources returns the files of a listing, for a recount.
func (f *foldedFiles) newSources(listing []model.File) (sources []*tally.Source) {
	for _, file := range f.relevant(listing) {
		sources = append(sources, &tally.Source{File: file})
	}
	return sources
}

// sourcesOf returns the files of a listing that has been compared and read.
func (f *foldedFiles) sourcesOf(listing []model.File) (sources []*tally.Source) {
	f.mu.Lock()
	defer f.mu.Unlock()
	known := map[*replacement][]model.ID{nil: nil}
	for _, file := range f.relevant(listing) {
		sources = append(sources, &tally.Source{File: file, CopyOf: f.originsOf(f.known[file.ID].from, known)})
	}
	return sources
}

// originsOf returns the inputs of a replacement, and all files that those stand for.
func (f *foldedFiles) originsOf(r *replacement, known map[*replacement][]model.ID) []model.ID {
	if origins, found := known[r]; found {
		return origins
	}
	var origins []model.ID
	earlier := map[*replacement]bool{}
	for i := range r.inputs {
		origins = append(origins, r.inputs[i].ID)
		if from := f.known[r.inputs[i].ID].from; !earlier[from] {
			origins, earlier[from] = append(origins, f.originsOf(from, known)...), true
		}
	}
	slices.SortFunc(origins, model.ID.Compare)
	known[r] = slices.Compact(origins)
	return known[r]
}
