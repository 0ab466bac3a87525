package history

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
)

func (p *player) sleep(w words) error { time.Sleep(w.time(0)); return nil }
func (p *player) slow(w words) error  { p.node.work.slow(w.time(0)); return nil }
func (p *player) hold(words) error    { p.node.work.hold(); return nil }
func (p *player) elect(words) error   { p.node.elect(); return nil }

func (p *player) heal(words) error {
	p.node.work.heal()
	return p.clock(words{"0s"})
}

func (p *player) clock(w words) error {
	p.skew = w.time(0)
	p.cluster.setSkew(p.skew)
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
	p.model.Raise()
	return err
}
