package executor

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// errAstray says that it is best, or the only way, to sum a listing afresh.
var errAstray = errors.New("the sums are not of the listed files")

// foldedFiles knows which files are in a fold's sums, and which others stand for them. It does no I/O.
type foldedFiles struct {
	selection reading.Selection

	mu    sync.Mutex
	known map[model.ID]*foldedFile
	// emptied holds the replacements that left no file.
	emptied []*replacement
}

type foldedFile struct {
	tally.Source
	// honoured holds the deletes that the sums take into account.
	honoured []model.Delete
	// from is set if the file is never read, because it stands for others.
	from *replacement
	// begun is set if the sums may hold a part of it, and summed if they hold all.
	claimed, begun, summed bool
}

type replacement struct {
	// inputs are as they were last listed.
	inputs  []model.File
	outputs int
}

func newFoldedFiles(selection reading.Selection) *foldedFiles {
	return &foldedFiles{selection: selection, known: map[model.ID]*foldedFile{}}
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

func (f *foldedFiles) release(claimed []*foldedFile, summed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range claimed {
		file.claimed, file.begun, file.summed = false, summed || file.Begun(), summed
	}
}

// replace leaves the outputs to be read like any files, if that loses nothing or has already begun.
func (f *foldedFiles) replace(inputs, outputs []model.File) {
	inputs, outputs = f.relevant(inputs), f.relevant(outputs)
	f.mu.Lock()
	defer f.mu.Unlock()
	known := func(file model.File) bool { return f.known[file.ID] != nil }
	if !slices.ContainsFunc(inputs, known) || slices.ContainsFunc(outputs, known) {
		return
	}
	r := &replacement{inputs, len(outputs)}
	for i := range inputs {
		f.entry(&inputs[i])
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
}

// comparison walks from a listing down to the files that were read for it.
type comparison struct {
	*foldedFiles
	newerDeletes
	missing []*foldedFile
	reached map[*foldedFile]bool
	// outputs counts those that have been reached.
	outputs map[*replacement]int
	astray  bool
	// The last two lists that were compared, and the deletes that only the first has.
	honoured, listed, retired []model.Delete
}

// compare claims the files that the sums lack. It returns errAstray unless the listing accounts for
// each file in the sums exactly once.
func (f *foldedFiles) compare(listing []model.File) (missing []*foldedFile, newer newerDeletes, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := comparison{foldedFiles: f, reached: map[*foldedFile]bool{}, outputs: map[*replacement]int{}}
	c.lists = map[*foldedFile][]model.Delete{}
	c.reach(listing)
	for _, r := range f.emptied {
		c.reach(r.inputs)
	}
	for r, reached := range c.outputs {
		c.astray = c.astray || reached != r.outputs
	}
	for _, file := range f.known {
		c.astray = c.astray || file.begun && !c.reached[file]
	}
	if c.astray {
		return nil, newer, errAstray
	}
	for _, file := range c.missing {
		file.claimed = true
	}
	return c.missing, c.newerDeletes, nil
}

func (c *comparison) reach(files []model.File) {
	for i := range files {
		listed := &files[i]
		if !c.selection.MayPick(listed) {
			continue
		}
		file := c.entry(listed)
		if c.reached[file] {
			c.astray = true
			return
		}
		c.reached[file] = true
		switch {
		case file.from != nil:
			if c.outputs[file.from]++; c.outputs[file.from] == 1 {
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
		c.astray = true
	}
	if reading.SameList(file.honoured, listed.PendingDeletes) {
		return
	}
	if !reading.SameList(file.honoured, c.honoured) || !reading.SameList(listed.PendingDeletes, c.listed) {
		c.honoured, c.listed, c.retired = file.honoured, listed.PendingDeletes, without(file.honoured, listed.PendingDeletes)
		c.deletes = append(c.deletes, without(without(c.listed, c.honoured), c.deletes)...)
	}
	// A delete leaves a file that it hides nothing of. If it has left for another reason, rows are back.
	c.astray = c.astray || slices.ContainsFunc(c.retired, func(d model.Delete) bool { return d.Index > listed.Seen() })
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

// sourcesOf returns the files of a listing that has been compared and read.
func (f *foldedFiles) sourcesOf(listing []model.File) (sources []*tally.Source) {
	f.mu.Lock()
	defer f.mu.Unlock()
	inherited := map[*replacement]tally.Cohorts{}
	for _, file := range f.relevant(listing) {
		sources = append(sources, &tally.Source{File: file, Cohorts: f.cohortsOf(file.ID, inherited)})
	}
	return sources
}

func (f *foldedFiles) cohortsOf(id model.ID, inherited map[*replacement]tally.Cohorts) tally.Cohorts {
	file := f.known[id]
	if file.from == nil {
		return file.Cohorts
	}
	all, known := inherited[file.from]
	if !known {
		for i := range file.from.inputs {
			all.Include(new(f.cohortsOf(file.from.inputs[i].ID, inherited)))
		}
		inherited[file.from] = all
	}
	return all
}
