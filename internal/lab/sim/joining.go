package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// join finds or founds the cluster, and then starts the node's Core.
func (p *process) join() {
	n, d := p.node, &p.node.disk
	fresh := d.id == 0
	if fresh {
		d.id = p.c.randomID()
	}
	for d.cluster.Epoch == 0 {
		switch cluster, err := p.findCluster(); {
		case err == nil:
			d.cluster = cluster
		case errors.Is(err, discovery.ErrBehind):
			n.failWitness(err)
			return
		default:
			_ = p.Sleep(p.ctx, 200*time.Millisecond) // It fails only in a dead process.
		}
	}
	if n.Role == model.Writer {
		p.runWriter(fresh)
	} else {
		p.runLearner()
	}
}

func (p *process) findCluster() (discovery.Cluster, error) {
	n, store := p.node, p.bucket()
	if n.Role != model.Writer {
		claim, err := discovery.ReadClaim(p.ctx, store)
		return claim.Cluster, err
	}
	self := n.member(n.disk.id)
	claim, err := discovery.Stake(p.ctx, store, discovery.Claim{
		Cluster: discovery.Cluster{ID: fmt.Sprintf("%x", p.c.randomID()), Epoch: 1}, Founder: self.ID, ExpectWriters: p.c.Writers,
	})
	if err != nil {
		return discovery.Cluster{}, err
	}
	if claim.Founder == self.ID {
		founding := roster.Found(claim.ID, claim.Epoch, self, claim.ExpectWriters)
		n.disk.snapshot = state.New(founding).View()
		p.c.found(founding)
	}
	witness := discovery.Witness{Cluster: claim.Cluster, Writer: self.ID, Name: self.Name, Address: self.Address}
	return claim.Cluster, discovery.NewKeeper(store, witness).Raise(p.ctx, discovery.Progress{})
}

func (n *Node) member(id uint64) roster.Member {
	return roster.Member{ID: id, Name: cmp.Or(n.Alias, n.Name), Role: n.Role, Address: n.Name}
}

// search looks in the bucket for writers while the node has no leader.
func (p *process) search(introduce func(roster.Member)) {
	const firstWait, maxWait = 250 * time.Millisecond, 2 * time.Second
	for wait, lost := firstWait, true; ; {
		switch status := p.node.Status(); {
		case status.Leader != "" && status.Tolerance >= 0:
			wait, lost = firstWait, false
		case lost:
			ctx, cancel := p.WithTimeout(p.ctx, 5*time.Second)
			witnesses, _ := discovery.Witnesses(ctx, p.bucket(), p.node.disk.cluster) // The next round tries again.
			cancel()
			for _, witness := range witnesses {
				introduce(witness.Member())
			}
			wait = min(wait*3/2, maxWait)
		default:
			lost = true
		}
		if p.Sleep(p.ctx, wait) != nil {
			return
		}
	}
}
