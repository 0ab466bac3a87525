package maintenance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// suspectsAtOnce are read together. The node's queue decides how many requests are under way.
	suspectsAtOnce = 128
	// A pass stops at mostUnsound files, since the cause is then likely to be the bucket.
	mostUnsound = 100
)

// Certification is the one pass over the files that levels below 6 have left, which must end before the raise to level 7.
//
// It changes nothing but by ordinary merges, so level 6 needs no record of it, and its progress is only in memory.
// Files that are added meanwhile are of level 6, and sound. Only an undo brings old ones back, so the pass begins again after one.
type Certification struct {
	// read counts the files that have been read so far.
	read atomic.Uint64
	// waiting counts the files whose rewrite another claim or job is in the way of.
	waiting atomic.Int64

	begun      bool
	lastSwitch uint64
	// tables are those that are left, and cursor is how far the first has been walked.
	tables []string
	cursor catalog.Cursor
	// unsound holds the files behind the cursor that have not passed.
	unsound []model.File
}

// Progress says how far the pass has come, and why it may be standing still.
func (p *Certification) Progress() string {
	progress := fmt.Sprintf("has read %d", p.read.Load())
	if waiting := p.waiting.Load(); waiting > 0 {
		progress += fmt.Sprintf("; another merge or job holds %d of them, and the claim of a node that has died takes 2 minutes or more to run out", waiting)
	}
	return progress
}

// Holds reports whether what the pass has found is still true of a view. It must not be called during Certify.
func (p *Certification) Holds(view *state.View) bool {
	return p.begun && p.lastSwitch == view.Jobs().LastSwitch()
}

// Certify takes a pass on, as the writer that has a member id. It returns what the operator must do, and nothing only if
// the pass has ended and all is sound. The next call reads again only what has not passed.
func (w *Runner) Certify(ctx context.Context, log Log, member uint64, p *Certification) (obstacles []string) {
	if view := w.deps.Replica.View(); !p.Holds(view) {
		p.begun, p.lastSwitch = true, view.Jobs().LastSwitch()
		p.tables, p.cursor, p.unsound = slices.Collect(view.Catalog().Tables()), catalog.Cursor{}, nil
	}
	if c := w.newCertifier(log, member, &p.waiting); c != nil {
		obstacles = p.walk(ctx, c)
	}
	view := w.deps.Replica.View()
	for table := range view.Catalog().Tables() {
		if view.Jobs().IsOldCopy(table, view) {
			obstacles = append(obstacles, model.RefuseOldCopy(table).Error())
		}
	}
	return obstacles
}

func (p *Certification) walk(ctx context.Context, c *certifier) (obstacles []string) {
	earlier := p.unsound
	p.unsound = nil
	obstacles = p.settle(ctx, c, earlier)
	for len(p.tables) > 0 && len(p.unsound) < mostUnsound {
		obstacles = append(obstacles, p.settle(ctx, c, p.next(c.Replica.View(), c))...)
	}
	if len(p.tables) > 0 {
		obstacles = append(obstacles, "more old files have not been read yet, since so many have failed")
	}
	return obstacles
}

// next moves the cursor past the next suspects, and returns them.
func (p *Certification) next(view *state.View, c *certifier) (suspects []model.File) {
	for ; len(p.tables) > 0; p.tables, p.cursor = p.tables[1:], (catalog.Cursor{}) {
		roundedUntil := view.Lineage(p.tables[0]).RoundedUntil
		for file := range view.FilesAfter(model.Selection{Table: p.tables[0], Span: model.AllTime()}, p.cursor) {
			p.cursor = catalog.CursorAt(file)
			if c.suspects(&file, roundedUntil) {
				suspects = append(suspects, file)
			}
			if len(suspects) == suspectsAtOnce {
				return suspects
			}
		}
	}
	return suspects
}

// settle keeps the suspects that do not pass, and returns what must be done about each.
func (p *Certification) settle(ctx context.Context, c *certifier, suspects []model.File) (obstacles []string) {
	findings := make([]error, len(suspects))
	_ = machine.Each(c.Runtime, suspects, func(i int, file model.File) error {
		findings[i] = c.certify(ctx, file)
		p.read.Add(1)
		return nil
	})
	for i, finding := range findings {
		if finding != nil {
			p.unsound, obstacles = append(p.unsound, suspects[i]), append(obstacles, finding.Error())
		}
	}
	return obstacles
}
