package history

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
)

func (p *player) sleep(w words) error { time.Sleep(w.time(0)); return nil }
func (p *player) slow(w words) error  { p.node.work.slow(w.time(0)); return nil }
func (p *player) hold(words) error    { p.node.work.hold(); return nil }
func (p *player) elect(words) error   { p.node.elect(); return nil }

func (p *player) lossy(w words) error {
	p.node.work.lose(must(strconv.Atoi(w[0])))
	return nil
}

func (p *player) heal(words) error {
	p.node.work.heal()
	return p.clock(words{"0s"})
}

func (p *player) clock(w words) error {
	p.skew = w.time(0)
	p.cluster.setSkew(p.skew)
	p.model.Skew(p.skew)
	p.cluster.tick(0)
	return nil
}

func (p *player) crash(words) error {
	p.node.stop()
	p.cluster.reload()
	p.node = startNode(p.cluster, p.options.Logger)
	return nil
}

func (p *player) raise(words) error {
	_, err := p.cluster.Propose(p.node.ctx, state.EncodeRaise(level.Newest))
	p.cluster.tick(0) // Until a tick has brought the writers' undo window, orders get the default one.
	return err
}

// barrage sends one delete after another, faster than a job can land. Those from before must still finish.
func (p *player) barrage(w words) error {
	before := p.cluster.replica.View()
	wasDue := func(d pendingDelete) bool {
		return d.Index <= before.Position().Index && (before.Jobs().Revocable(d.Index) == nil || !p.hasWindow())
	}
	_ = p.heal(w)
	p.node.work.slow(300 * time.Millisecond)
	for range 60 {
		if err := p.delete(words{w[0], "-1h", "1h", "turbine=none"}); err != nil {
			return err
		}
		time.Sleep(500 * time.Millisecond)
	}
	files, err := p.node.files(w[0])
	for _, f := range files {
		if !isForeign(f) && slices.ContainsFunc(f.PendingDeletes, wasDue) {
			return fmt.Errorf("%s never finishes a delete while others keep coming", w[0])
		}
	}
	return err
}
