package engine

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// maxSplits ends the halving of a share when single rows are what fills the memory.
const maxSplits = 16

// share is the rows whose hash of series and time ends in the given bits. The zero value is all.
type share struct {
	splits uint
	bits   uint64
}

func (s share) halves() (first, second share) {
	return share{s.splits + 1, s.bits}, share{s.splits + 1, s.bits | 1<<s.splits}
}

func (s share) holds(seed maphash.Seed, series points.Series, time int64) bool {
	return s.splits == 0 || maphash.Comparable(seed, points.Row{Series: series, Time: time})&(1<<s.splits-1) == s.bits
}

// scanMemory sizes a scan's frames, in bytes.
type scanMemory struct {
	// frame is how much is decoded before points are handed on.
	frame int
	// overlap is how much may stay behind then.
	overlap int
}

// Each frame of a rewrite becomes a row group, which takes a request for each column to read.
var rewriteMemory = scanMemory{frame: 16 << 20, overlap: 32 << 20}

// scan yields each visible point of some files once, in bounded memory and on one core.
//
// Only rows of the same time can overwrite each other. The scan therefore sweeps through time: it
// decodes row groups in order of their first time, and the rows before the next group's are final.
// If too many rows overlap to hold, it drops half of them by hash and sweeps again for that half.
type scan struct {
	open   opener
	files  []model.File
	span   model.Span
	memory scanMemory
	// emptyRows also hands on the rows that have no cell left, for a caller that counts rows.
	emptyRows bool
	// visit must not keep the frame.
	visit func(*points.Frame) error

	seed    maphash.Seed
	passes  []pass
	vectors points.Vectors
	// held has the rows that are not yet final.
	held points.Frame
}

// pass is one sweep, over a share of the points in span.
type pass struct {
	span model.Span
	share
}

// rowGroup is a part of a file that a sweep has yet to decode.
type rowGroup struct {
	file   *model.File
	reader *parquetfile.Reader
	number int
	first  int64
}

func (s *scan) run(ctx context.Context) error {
	s.seed, s.passes = maphash.MakeSeed(), []pass{{span: s.span}}
	for len(s.passes) > 0 {
		p := s.passes[0]
		s.passes = s.passes[1:]
		if err := s.sweep(ctx, &p); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) sweep(ctx context.Context, p *pass) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	files := slices.DeleteFunc(slices.Clone(s.files), func(f model.File) bool { return !f.Span.Overlaps(p.span) })
	slices.SortFunc(files, func(a, b model.File) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
	nextReader := openAhead(ctx, s.open, files)
	var groups []rowGroup // in order of first time
	for limit := s.memory.frame; len(files)+len(groups) > 0; {
		if len(groups) == 0 || len(files) > 0 && files[0].Span.Min < groups[0].first {
			reader, err := nextReader()
			if err != nil {
				return err
			}
			groups, files = withGroupsOf(groups, &files[0], reader, p.span), files[1:]
			continue
		}
		if s.held.Size() >= limit {
			if err := s.settle(p, groups[0].first); err != nil {
				return err
			}
			limit = max(s.memory.frame, 2*s.held.Size())
		}
		if err := s.decode(ctx, p, groups[0]); err != nil {
			return err
		}
		groups = slices.Delete(groups, 0, 1)
	}
	defer s.held.Reset()
	s.held.DropOverwritten()
	return s.visit(&s.held)
}

func withGroupsOf(groups []rowGroup, file *model.File, reader *parquetfile.Reader, within model.Span) []rowGroup {
	for number, span := range reader.Spans() {
		if span.Overlaps(within) {
			at, _ := slices.BinarySearchFunc(groups, span.Min, func(g rowGroup, t int64) int { return cmp.Compare(g.first, t) })
			groups = slices.Insert(groups, at, rowGroup{file, reader, number, span.Min})
		}
	}
	return groups
}

func (s *scan) decode(ctx context.Context, p *pass, g rowGroup) error {
	if err := cmp.Or(ctx.Err(), g.reader.Group(g.number, parquetfile.Projection{}).Read(ctx, &s.vectors)); err != nil {
		return reading.Blame(g.file, err)
	}
	s.held.AddVectors(&s.vectors, g.file.Index, func(row points.Row) bool {
		return s.inPass(p, row) && !g.file.Hides(row.Time, row.Series.Tag)
	})
	return nil
}

// settle hands on the rows before a time, which no row group that is still to come can hold.
func (s *scan) settle(p *pass, before int64) error {
	if s.held.OnlySummaries() { // which nothing overwrites
		defer s.held.Reset()
		return s.visit(&s.held)
	}
	var final points.Frame
	defer final.Reset()
	s.held.DropOverwritten()
	s.keep(func(row points.Row) bool { return row.Time >= before }, &final)
	if s.held.Size() > s.memory.overlap && p.splits < maxSplits {
		s.split(p, before)
	}
	return s.visit(&final)
}

// split leaves half of the pass's points, from a time on, to a later pass.
func (s *scan) split(p *pass, from int64) {
	p.span.Min = max(p.span.Min, from)
	first, second := p.halves()
	p.share, s.passes = first, append(s.passes, pass{p.span, second})
	s.keep(func(row points.Row) bool { return s.inPass(p, row) }, nil)
}

// keep goes on holding the chosen rows, and moves the others to a frame unless that is nil.
func (s *scan) keep(chosen func(points.Row) bool, others *points.Frame) {
	var kept points.Frame
	scatter := s.held.Scatter
	if s.emptyRows {
		scatter = s.held.ScatterAll
	}
	scatter(func(row points.Row) *points.Frame {
		if chosen(row) {
			return &kept
		}
		return others
	})
	s.held.Reset()
	s.held = kept
}

func (s *scan) inPass(p *pass, row points.Row) bool {
	return p.span.Holds(row.Time) && p.holds(s.seed, row.Series, row.Time)
}
