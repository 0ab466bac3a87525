package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	zoneCount = 3
	// afterReturn is how long the load is still watched once a zone is current again.
	afterReturn = 5 * time.Second
)

// zoneOf deals the nodes of each role to the zones in turn, by the number in their names.
func zoneOf(name string) string {
	number, _ := strconv.Atoi(name[strings.LastIndex(name, "-")+1:]) // A name with none is in the first zone.
	return fmt.Sprint("zone-", number%zoneCount)
}

// leadFromLargestZone moves the lead on until it is in the zone with the most writers, which is the first one's.
func (r *run) leadFromLargestZone(ctx context.Context) (Node, uint64, error) {
	for {
		leader, term, err := r.leader(ctx)
		if err != nil || zoneOf(leader.Name()) == zoneOf(r.writers[0].Name()) {
			return leader, term, err
		}
		if _, err := r.cluster.Inject(ctx, Transfer, leader); err != nil {
			return nil, 0, err
		}
	}
}

// zone freezes the writers and readers of the leader's zone for a stretch, and then wakes them together.
func (r *run) zone(ctx context.Context) error {
	leader, term, err := r.leadFromLargestZone(ctx)
	if err != nil {
		return err
	}
	isLost := func(n Node) bool { return zoneOf(n.Name()) == zoneOf(leader.Name()) }
	lost := slices.DeleteFunc(slices.Concat(r.writers, r.readers), func(n Node) bool { return !isLost(n) })
	r.readers = slices.DeleteFunc(slices.Clone(r.readers), isLost) // Nobody could ask the others.
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		var wake func() error
		away, err := l.observeUnder(ctx, leader, term, func() (err error) {
			if wake, err = r.freeze(ctx, lost); err == nil {
				machine.Sleep(ctx, r.Duration)
			}
			return errors.Join(err, ctx.Err())
		})
		if err != nil {
			return errors.Join(err, wake())
		}
		r.publish(away.row(Row{"zone-lost", []Figure{{"nodes", float64(len(lost))}}}))
		return l.zoneReturns(ctx, lost, wake)
	})
}

// freeze stops nodes. Even after an error, wake resumes those that it has stopped.
func (r *run) freeze(ctx context.Context, nodes []Node) (wake func() error, _ error) {
	var thaws []func() error
	wake = func() (err error) {
		for _, thaw := range thaws {
			err = errors.Join(err, thaw())
		}
		return err
	}
	for _, n := range nodes {
		thaw, err := r.cluster.Inject(ctx, Freeze, n)
		if err != nil {
			return wake, err
		}
		thaws = append(thaws, thaw)
	}
	return wake, nil
}

func (l *load) zoneReturns(ctx context.Context, lost []Node, wake func() error) error {
	var last save
	select {
	case last = <-l.awaitSave(0):
	case <-time.After(giveUpAfter):
		return errors.Join(errors.New("nothing is saved without the zone"), wake())
	}
	row := Row{Scenario: "zone-back"}
	back, err := l.observeUnder(ctx, lost[0], last.Term, func() error {
		began := time.Now()
		if err := errors.Join(wake(), l.catchUp(ctx, lost...)); err != nil {
			return err
		}
		err := l.catchUp(ctx, lost...) // They must also have what was saved meanwhile.
		row.ms("all_current", time.Since(began))
		machine.Sleep(ctx, afterReturn)
		return err
	})
	if err == nil {
		l.publish(back.row(row))
	}
	return err
}
