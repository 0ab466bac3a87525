package sim

import (
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	clientPatience = 2 * time.Second
	maxAttempts    = 4
)

// offerLoad makes requests, in an open loop and through any node, until the faults stop.
func (s *scenario) offerLoad() {
	if s.calm {
		return
	}
	s.After(time.Duration(s.dice.ExpFloat64()*float64(s.pace)), s.offerLoad)
	s.request()
}

func (s *scenario) request() {
	switch die := s.dice.IntN(100); {
	case s.chance(s.large):
		s.send(s.anyBulkChange(), maxAttempts)
	case die < 35:
		s.anyNode().ReadIndex(func(_ model.Position, err error) { s.count("read", err) })
	case die < 55:
		s.send(s.write(keptTable, s.between(time.Millisecond, 4*window), window), maxAttempts)
	case die < 75:
		s.send(s.write(briefTable, s.between(time.Millisecond, 2*briefKeep), 0), maxAttempts)
	case die < 85:
		s.send(s.NewChange(), maxAttempts)
	case die < 88: // a client that stalls between its upload and its commit
		change := s.NewChange()
		s.After(s.between(time.Second, 8*time.Second), func() { s.send(change, 1) })
	case die < 92:
		from := s.trueTime().Add(-s.between(time.Millisecond, 6*window)).UnixNano()
		s.send(s.deleteRows(s.anyDelete(), model.Span{Min: from, Max: from + int64(s.around(window))}, pick(s.Cluster, "", "a", "b")), maxAttempts)
		if s.Settings.UndoWindow > 0 && s.chance(0.7) {
			s.regret()
		}
	case s.View() == nil:
	case die < 98:
		if files := filesOf(s.View(), looseTable); len(files) > 0 {
			s.send(s.remove(pick(s.Cluster, files...)), maxAttempts)
		}
	default:
		s.askForAVote()
	}
}

func (s *scenario) anyNode() *Node { return pick(s.Cluster, s.Nodes...) }

// send tries a change again, under its id and through another node, while its outcome is unknown.
func (s *scenario) send(change *Change, attempts int) {
	over := false
	retry := func() {
		if !over && attempts > 1 {
			s.send(change, attempts-1)
		}
		over = true
	}
	s.After(clientPatience, retry)
	s.anyNode().Attempt(change, func(_ model.Position, err error) {
		over = s.count("change", err) || over
		retry()
	})
}

// count reports whether an answer is final.
func (s *scenario) count(what string, err error) bool {
	refusal, refused := errors.AsType[*model.Refusal](err)
	switch {
	case err == nil:
		what += " done"
	case refused:
		what += " refused: " + string(refusal.Reason)
	case errors.Is(err, model.ErrOutcomeExpired):
		what += " expired"
	default:
		s.Reached[what+" in doubt"]++
		return false
	}
	s.Reached[what]++
	return true
}

// insist makes a new change every so often, until one of them has been applied, and then calls next.
func (s *scenario) insist(newChange func() *Change, next func()) {
	change := newChange()
	for _, n := range s.Select(func(n *Node) bool { return n.Status().Leading }) {
		n.Attempt(change, func(model.Position, error) {})
	}
	s.After(100*time.Millisecond, func() {
		if change.Applied.Index != 0 {
			next()
		} else {
			s.insist(newChange, next)
		}
	})
}

// setPolicies sets retention last, since what expires before there is a rollup is not rolled up. With an undo window it may
// be revocable, and then only hides rows at first.
func (s *scenario) setPolicies() {
	s.veils = s.Settings.UndoWindow > 0 && s.chance(0.5)
	set := func(table string, policy *logpb.Policy) func() *Change {
		return func() *Change {
			return s.order(&logpb.Order{Table: table, Revocable: s.veils, Action: &logpb.Order_Set{Set: policy}})
		}
	}
	var setFrom func(tiers []tier)
	setFrom = func(tiers []tier) {
		if len(tiers) == 0 {
			s.insist(set(briefTable, &logpb.Policy{Kind: jobs.Retention, Keep: int64(briefKeep)}), func() { s.ruled = true })
			return
		}
		rollup := &logpb.Policy{Kind: jobs.Rollup, Into: sumsOf(tiers[0].source), Window: int64(tiers[0].window)}
		s.insist(set(tiers[0].source, rollup), func() { setFrom(tiers[1:]) })
	}
	setFrom(s.tiers())
}

// askForAVote has any node propose that a reader or compactor be given a vote.
func (s *scenario) askForAVote() {
	for _, m := range s.View().Roster().Members {
		if m.Role == model.Writer {
			continue
		}
		swap := &logpb.RosterCommand{Change: &logpb.RosterCommand_Swap{Swap: &logpb.Swap{Promote: m.ID}}}
		s.anyNode().Submit(&peerpb.Op{Command: state.EncodeRoster(swap)}, func(_ model.Position, err error) { s.count("a learner's vote", err) })
		return
	}
}
