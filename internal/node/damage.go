package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

const (
	damageInterval = 500 * time.Millisecond
	// A read may have failed for a passing cause, so a directory that is still needed is read again after so many looks at the bucket.
	looksPerRead = 20
)

var errReadAgain = errors.New("the directory is to be read again")

// damaged is a voter.ErrStartOver that a node has found by itself. Every other comes from a leader or
// a restore, and so shows that the cluster has gone on without the directory.
type damaged struct{ error }

func (d damaged) Unwrap() error { return d.error }

func asDamage(err error) error {
	if errors.Is(err, voter.ErrStartOver) {
		return damaged{err}
	}
	return err
}

// awaitDispensable returns once the cluster saves changes without this writer, or has been restored,
// or ctx ends. Until then what is left of the directory may be the only copy of a saved change, as on a
// sole writer or a majority that was damaged together, and it stays where an operator can repair it.
func (n *Node) awaitDispensable(ctx context.Context, damage error) error {
	waiting := fmt.Sprintf("%v; it may hold the only copy of a saved change, so it stays in place until the other writers "+
		"save without it, or the cluster is restored", damage)
	n.cfg.Logger.Error("the data directory is damaged", "dir", n.dir.path, "error", damage)
	n.announce(waiting)
	id, _ := n.dir.readIdentity(n.cfg.Name, n.cfg.Role) // If that is what is damaged, it names no cluster.
	// Writers that are awake show themselves sooner.
	stirrer := n.newStirrer(doubtPatience)
	defer stirrer.calls.Wait()
	for pace, looks := new(discovery.Pace), 1; ; looks++ {
		if dispensable, err := n.dispensable(ctx, id, pace, stirrer); dispensable || err != nil {
			return err
		}
		if looks == looksPerRead && disk.Unreadable(damage) {
			return errReadAgain
		}
		if n.cfg.Runtime.Sleep(ctx, damageInterval) != nil {
			return nil
		}
	}
}

func (n *Node) dispensable(ctx context.Context, id identity, pace *discovery.Pace, stirrer *stirrer) (bool, error) {
	if id.Epoch == 0 {
		claim, err := discovery.ReadClaim(ctx, n.records)
		if restored := claim.Founder == 0; err != nil || restored {
			return err == nil, nil
		}
		id.Cluster = claim.Cluster
	} else if _, err := n.checkClaim(ctx, id); errors.Is(err, voter.ErrStartOver) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	witnesses, err := discovery.Witnesses(ctx, n.cfg.Runtime, n.records, id.Cluster)
	stirrer.stir(ctx, id, witnesses)
	return err == nil && pace.Saving(witnesses), nil
}
