package reading

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
)

// A read of a few series takes some rows from each of many row groups. To hand those from one goroutine to the next would
// cost more than to decode them. So a group that is at hand, and has up to mostKeptBytes to decode, is visited on the spot.
const mostKeptBytes = 256 << 10

// noWait is the turn of a group that has none before it.
var noWait = func() chan struct{} {
	turn := make(chan struct{})
	close(turn)
	return turn
}()

// visitKept visits the first files, for as long as they need nothing but such groups. It returns how many those are.
func (p *pipeline) visitKept(ctx context.Context, visit func(*Group) error) (int, error) {
	access, cached := p.objects.(*Access)
	if !cached || len(p.sought) == 0 {
		return 0, nil
	}
	core := cores.Turn{Cores: p.cores}
	defer func() { core.End() }()
	var hider *Hider
	for position, file := range p.Files {
		if !p.MayPick(file) {
			continue
		}
		kept := access.keptFooter(file)
		if kept == nil {
			return position, nil
		}
		access.noteTags(file, kept)
		numbers := p.inQuestion(kept)
		if len(numbers) == 0 && p.Opened == nil {
			continue
		}
		hider = hider.For(file)
		f := &openFile{position: position, reader: access.through(kept, file)}
		groups := slices.Collect(p.groupsOf(f, numbers, hider))
		if slices.ContainsFunc(groups, func(g *Group) bool { return !atHand(g.stored) }) {
			return position, nil
		}
		if p.Opened != nil {
			p.Opened(f.reader)
		}
		for _, g := range groups {
			if err := p.visitOnTheSpot(ctx, g, &core, visit); err != nil {
				return position, err
			}
		}
	}
	return len(p.Files), nil
}

func atHand(g *parquetfile.Group) bool {
	return g.Picked() && g.DecodedBytes() <= mostKeptBytes && g.Missing() == 0
}

// visitOnTheSpot lends the group a turn at a core, which goes on to the next unless the visit leaves it.
func (p *pipeline) visitOnTheSpot(ctx context.Context, g *Group, core *cores.Turn, visit func(*Group) error) error {
	if p.Wants != nil && !p.Wants(g.File, g.Number) {
		return nil
	}
	if err := g.stored.Fetch(ctx); err != nil {
		return Blame(p.Files[g.File], err)
	}
	if err := core.Begin(ctx); err != nil {
		return err
	}
	g.ctx, g.turn, g.passed, g.core = ctx, noWait, true, *core
	defer func() { *core = g.core }()
	return g.visitRows(&p.Selection, p.Files[g.File], visit)
}
