package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// checkerPatience is several times what the check of the largest merge takes, and a small part of its lease.
const checkerPatience = 10 * time.Second

var errNotByPeer = errors.New("the peer did not confirm the merge")

// checkerOf shares landings out evenly, by their hash, among this writer and those of its peers that follow and are
// healthy. It reports false if the landing falls to this writer.
func checkerOf(landing []byte, peers []roster.Member, status roster.Status) (roster.Member, bool) {
	followers := slices.DeleteFunc(slices.Clone(peers), func(m roster.Member) bool {
		report := status.Near[m.ID]
		return m.Name == status.Leader || !report.Live || report.Health.Sick()
	})
	slices.SortFunc(followers, func(a, b roster.Member) int { return cmp.Compare(a.ID, b.ID) })
	if i := xxhash.Sum64(landing) % uint64(len(followers)+1); i < uint64(len(followers)) {
		return followers[i], true
	}
	return roster.Member{}, false
}

// confirm has a landing checked by the writer that it falls to, since one compactor may make most merges and has one
// feed. If that peer is slow or says anything but yes, this writer checks too, and so gives every refusal its reason.
func (w *writer) confirm(landing []byte) error {
	status := w.node.Status()
	checker, byPeer := checkerOf(landing, w.helpers.heard(status.Near), status)
	if !byPeer {
		return w.confirmHere(w.ctx, landing)
	}
	hedging := machine.Hedging{Delay: checkerPatience, Tries: 2, Most: 2, Settles: func(err error) bool { return !errors.Is(err, errNotByPeer) }}
	_, err := machine.Hedge(w.ctx, w.cfg.Runtime, hedging, func(ctx context.Context, turn int) (none struct{}, err error) {
		if turn > 0 {
			err = w.confirmHere(ctx, landing)
		} else if !w.confirmedBy(ctx, checker, landing) {
			err = errNotByPeer
		}
		return none, err
	})
	return err
}

func (w *writer) confirmedBy(ctx context.Context, peer roster.Member, landing []byte) bool {
	result, err := w.sendErrand(ctx, peer, errand{Landing: landing})
	return err == nil && result.Confirmed
}

// confirmHere turns to the other writers if this one cannot read the bucket, since a compactor keeps its feed for that.
func (w *writer) confirmHere(ctx context.Context, landing []byte) error {
	byPeer := func() bool {
		return slices.ContainsFunc(w.helpers.heard(w.node.Status().Near), func(m roster.Member) bool { return w.confirmedBy(ctx, m, landing) })
	}
	peersFirst := w.bucketFails.Load() // Its own call may hang.
	if peersFirst && byPeer() {
		return nil
	}
	err := w.node.maintainer.runner.Confirm(ctx, compactorLog{w.node}, landing)
	if refusal, ok := errors.AsType[*model.Refusal](err); !ok || refusal.Reason != model.Unreachable || ctx.Err() != nil {
		return err
	}
	if !peersFirst && byPeer() {
		return nil
	}
	w.node.maintainer.runner.NoteUnchecked(ctx, compactorLog{w.node}, landing)
	return model.Refuse(model.Precondition, "%v", err)
}
