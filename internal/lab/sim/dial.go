package sim

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// synRetry is when TCP tries again to reach a machine that did not answer.
const synRetry = time.Second

var errRefused = errors.New("connection refused")

// Dial implements peer.Network.
func (p *process) Dial(ctx context.Context, from peer.Identity, to roster.Member, purpose peer.Purpose) (peer.Conn, error) {
	end := p.newConn(p.c.at(to.Address), purpose.Kind)
	end.dialed, end.from, end.to = true, from, to.ID
	if !end.betweenWriters() {
		p.step()
	}
	err := p.answer(ctx, func(done func(error)) {
		p.after(timers.Handshake, func() { done(context.DeadlineExceeded) })
		(&call{end, to.Address, purpose, done}).ring()
	})
	if err != nil {
		end.Close()
		return nil, err
	}
	return end, nil
}

// call is a peer.Call on its way.
type call struct {
	caller  *conn
	address string
	purpose peer.Purpose
	done    func(error)
}

func (k *call) ring() {
	c, target := k.caller.p.c, k.caller.remote
	k.caller.carry(func() {
		switch p := target.process; {
		case k.caller.closed || k.caller.p.dead:
		case target.dark:
			c.After(synRetry, k.ring)
		case p == nil || p.member == nil || target.address != k.address:
			k.reply(new(time.Duration), errRefused)
		default:
			p.handle(func() { p.spawn(func() { p.member.Serve(k) }) })
		}
	})
}

func (k *call) reply(last *time.Duration, err error) {
	p := k.caller.p
	p.c.carry(p.c.link(k.caller.remote, p.node), last, func() { p.handle(func() { k.done(err) }) })
}

func (k *call) Purpose() peer.Purpose { return k.purpose }
func (k *call) Decline(why string)    { k.reply(new(time.Duration), errors.New(why)) }

func (k *call) Accept(self peer.Identity, roles ...model.Role) (peer.Conn, peer.Identity, error) {
	caller := k.caller
	if err := self.Admit(caller.from, caller.to, roles...); err != nil {
		k.reply(new(time.Duration), &peer.Rejection{Reason: err.Error()})
		return nil, caller.from, err
	}
	end := caller.remote.process.newConn(caller.p.node, caller.kind)
	end.other, caller.other = caller, end
	k.reply(&end.last, nil)
	if caller.closed {
		caller.hangUp()
	}
	return end, caller.from, nil
}
