package executor

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// Sums are kept by stripe once they or their files take stripedBytes. Each stripe has pages of its own for each
// field, which would multiply the memory of a table with few series.
const stripedBytes = 32 << 20

// errAstray says that it is best, or the only way, to sum a listing afresh.
var errAstray = errors.New("the sums are not of the listed files")

// summing is the sums of some files.
type summing struct {
	config       tally.Config
	stripedBytes int64
	current      atomic.Pointer[tally.Tally]
	files        *foldedFiles
	// choosesTag is set while it has no stripe tag, and is to choose one if the sums prove large.
	choosesTag bool
}

// sumsReader reads files into sums.
type sumsReader struct {
	reading.Reader
	// growth is nil if the reading is to wait for no memory.
	growth *growth
}

func (r sumsReader) admit(ctx context.Context, sources []*tally.Source) error {
	if r.growth == nil {
		return nil
	}
	var bytes int64
	for _, source := range sources {
		bytes += int64(source.File.Bytes)
	}
	return r.growth.admit(ctx, bytes, r.Ahead)
}

func newSumming(config tally.Config, stripedBytes int64) *summing {
	s := &summing{config: config, stripedBytes: stripedBytes, files: newFoldedFiles(config)}
	s.renewTally()
	return s
}

// allowChoice lets sums that are empty, and have no stripe tag, choose one. They would otherwise use a single core.
func (s *summing) allowChoice() {
	s.choosesTag = s.config.Striping.Tag == ""
	s.limit(s.config.Memory)
}

// chooseTag goes by the series that have filled the tally.
func (s *summing) chooseTag() {
	s.choosesTag, s.config.Striping.Tag = false, s.tally().RichestTag(isStripeTag)
	s.config.Lease.StripeBy(s.config.Striping.Tag)
	s.files.stripeBy(s.config.Striping.Tag)
}

func isStripeTag(name string) bool { return model.ValidateStripeTag(name) == nil }

func (s *summing) tally() *tally.Tally { return s.current.Load() }

func (s *summing) mayStripe() bool {
	return s.choosesTag || !s.config.Striped && s.config.Striping.Tag != ""
}

func (s *summing) renewTally() {
	s.current.Store(tally.NewRollup(s.config))
	s.limit(s.config.Memory)
}

func (s *summing) limit(memory int64) {
	if s.config.Memory = memory; s.mayStripe() {
		memory = min(memory, s.stripedBytes)
	}
	s.tally().Limit(memory)
}

// read sums claimed files. Sums that prove large start again by stripe, which mostly happens within their first files.
func (s *summing) read(ctx context.Context, reader sumsReader, claimed []*foldedFile) error {
	var bytes uint64
	for _, file := range claimed {
		bytes += file.File.Bytes
	}
	if !s.mayStripe() || s.choosesTag || bytes < uint64(s.stripedBytes) || s.tally().Size() > 0 {
		if err := s.count(ctx, reader, claimed); !errors.Is(err, model.ErrTooLarge) || !s.mayStripe() {
			return err
		}
	}
	if s.choosesTag {
		s.chooseTag()
	}
	s.config.Striped = s.config.Striping.Tag != ""
	s.renewTally()
	return s.count(ctx, reader, s.files.claimAgain())
}

func (s *summing) count(ctx context.Context, reader sumsReader, claimed []*foldedFile) error {
	sources := make([]*tally.Source, len(claimed))
	for i, file := range claimed {
		sources[i] = &file.Source
	}
	err := reader.admit(ctx, sources)
	if err == nil {
		err = s.tally().Add(ctx, reader.Reader, sources)
	}
	s.files.release(claimed, err == nil)
	return err
}

// complete makes the sums those of a listing. Of the wanted stripes that it lacks, it counts as many as fit.
func (s *summing) complete(ctx context.Context, reader sumsReader, listing []model.File, wanted tally.StripeSet) error {
	used := s.files.any()
	err := s.reconcile(ctx, reader, listing, wanted)
	// A file that was replaced may be gone from the bucket, though the listed ones are all there. If it was only
	// to settle a doubt, a repair does that now.
	if used && errors.Is(err, model.ErrNoObject) {
		err = s.reconcile(ctx, reader, listing, wanted)
	}
	if errors.Is(err, errAstray) || used && errors.Is(err, model.ErrNoObject) {
		s.files.clear()
		s.renewTally()
		err = s.reconcile(ctx, reader, listing, wanted)
	}
	return err
}

func (s *summing) reconcile(ctx context.Context, reader sumsReader, listing []model.File, wanted tally.StripeSet) error {
	missing, newer, stale := s.files.compare(listing)
	if stale == tally.AllStripes || stale != 0 && !s.config.Striped {
		return errAstray
	}
	s.tally().Drop(stale)
	if err := s.read(ctx, reader, missing); err != nil {
		return err
	}
	t := s.tally()
	if newer.tally != s.files.tallies { // The files have been read again, with the deletes that they first had.
		return s.reconcile(ctx, reader, listing, wanted)
	}
	t.Drop(t.Hide(newer.deletes))
	s.files.accept(newer)
	lacking := wanted & tally.StripesOf(s.config.Striping, s.config.Striping.Tag) &^ t.Kept()
	if fitting := lacking.First(t.Room()); fitting != 0 && !s.fresh(missing, listing) {
		sources := s.files.newSources(listing)
		if err := reader.admit(ctx, sources); err != nil {
			return err
		}
		if err := t.Recount(ctx, reader.Reader, sources, fitting); errors.Is(err, model.ErrTooLarge) && s.mayStripe() {
			return errAstray
		} else if err != nil {
			return err
		}
	}
	if len(t.Spoiled()) == 0 {
		return nil
	}
	sources := s.files.sourcesOf(listing)
	if err := reader.admit(ctx, sources); err != nil {
		return err
	}
	return t.Repair(ctx, reader.Reader, sources)
}

// fresh reports whether all of a listing has just been read. A stripe that is lacking then did not fit.
func (s *summing) fresh(read []*foldedFile, listing []model.File) bool {
	return len(read) > 0 && len(read) == len(s.files.relevant(listing))
}
