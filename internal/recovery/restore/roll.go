package restore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/model"
)

// veteran is a writer of the epoch that ends.
type veteran struct {
	roster.Member
	account past.Account
	// witness is as of the first look. It is zero if the bucket has none.
	witness discovery.Witness
	// log is the best that the writer has given, if any. remains is nil unless a directory of it was read.
	log     *archive.Tail
	remains *node.Remains
	// sawOriginal is set if the writer's own directory was read. A copy does not show when it was made, and the
	// witness cannot tell that of one from the last second, or from an outage of the bucket.
	sawOriginal bool
	// hasUnreadLog is set if its directory is on this machine, and could not be read.
	hasUnreadLog bool
	// outOfReach is set if the log that it has left begins beyond the archive, so that only its directory can be used.
	outOfReach bool
}

// vouches reports whether the writer has given all that it ever acknowledged, as far as its witness can tell.
func (v *veteran) vouches() bool {
	gave := v.account == past.Answered || v.account == past.Stopped && v.sawOriginal && !v.remains.Spoiled
	return gave && !trust.Newer(v.witness.Commit, v.log.Last())
}

// hasOutrun reports whether the writer has come further than a directory. That is then a copy, beside which the writer may run.
func (v *veteran) hasOutrun(remains *node.Remains) bool {
	return trust.Newer(v.witness.Commit, remains.Log.Last())
}

// isKept reports whether the writer's directory is known to hold changes that the others have lost.
func (v *veteran) isKept() bool { return v.remains != nil && v.remains.Kept }

// wouldGain reports whether a log of the writer that ends at a position is better than the one that it has given.
func (v *veteran) wouldGain(last model.Position) bool {
	return v.log == nil || !v.isKept() && trust.Newer(last, v.log.Last())
}

// takeDirectory accounts for the writer by a directory. Of two, it keeps the one with the better log.
func (v *veteran) takeDirectory(remains *node.Remains, original bool) {
	v.account = past.Stopped
	if remains.Kept || v.wouldGain(remains.Log.Last()) {
		v.remains, v.log = remains, &remains.Log
	}
	v.sawOriginal = v.sawOriginal || original && remains.Log.Last() == v.log.Last()
}

func (v *veteran) errNotLost() error {
	return fmt.Errorf("%s is named as lost, and still runs", v.Name)
}

// roll decides what follows from the accounts of the old writers. It does no I/O.
type roll struct {
	veterans []*veteran
	// voters holds each configuration that may be in force.
	voters []roster.Voters
}

// newRoll lists the writers of a roster, and those that may have joined since. Each has a witness from before its first promise.
func newRoll(members roster.Roster, witnesses []discovery.Witness) *roll {
	r := &roll{voters: []roster.Voters{members.Voters()}}
	for _, m := range members.Writers() {
		r.veterans = append(r.veterans, &veteran{Member: m, account: past.Silent})
	}
	for _, witness := range witnesses {
		_, retired := members.Retirement(witness.Writer)
		if v := r.find(witness.Writer); v != nil {
			v.witness, v.Address = witness, witness.Address
		} else if !retired {
			r.veterans = append(r.veterans, &veteran{Member: witness.Member(), account: past.Silent, witness: witness})
		}
	}
	slices.SortStableFunc(r.veterans, func(a, b *veteran) int { return cmp.Compare(a.Name, b.Name) })
	return r
}

func (r *roll) find(id uint64) *veteran {
	for _, v := range r.veterans {
		if v.ID == id {
			return v
		}
	}
	return nil
}

// lose takes the operator's word that a writer is gone for good.
func (r *roll) lose(name string) error {
	var names []string
	for _, v := range r.veterans {
		names = append(names, v.Name)
		if v.Name == name {
			v.account = past.Lost
		}
	}
	if !slices.Contains(names, name) {
		return fmt.Errorf("no writer is named %q; the cluster's are %s", name, strings.Join(slices.Compact(names), ", "))
	}
	return nil
}

// hasNews reports whether a witness of a later look names a log that goes beyond the archive, and was not read.
func (r *roll) hasNews(now discovery.Witness, archived model.Position) bool {
	v := r.find(now.Writer)
	return v != nil && v.account != past.Lost && now.Left != v.witness.Left && trust.Newer(now.Left, archived)
}

// runsAt takes the news that a node of the cluster runs at an address.
func (r *roll) runsAt(address string) error {
	for _, v := range r.veterans {
		switch {
		case v.Address != address:
		case v.account == past.Lost:
			return v.errNotLost()
		case v.account == past.Stopped:
			v.account = past.Silent
		}
	}
	return nil
}

// hear takes the witnesses of a later look. One that has been written meanwhile shows that its writer runs.
func (r *roll) hear(witnesses []discovery.Witness) error {
	for _, now := range witnesses {
		v := r.find(now.Writer)
		switch {
		case v == nil || now.Count == v.witness.Count:
		case now.Commit.Index == 0 && !v.Votes(): // A newcomer with no state, such as a lost writer on a new disk.
			r.veterans = slices.DeleteFunc(r.veterans, func(other *veteran) bool { return other == v })
		case v.account == past.Lost && now.Commit.Index > 0:
			return v.errNotLost()
		case v.log != nil && now.Left == v.log.Last():
			v.account = past.Answered
		case now.Left.Index > 0 && now.Left != v.witness.Left: // By hasNews, the archive has all of it.
			v.account, v.log = past.Answered, &archive.Tail{Start: now.Left}
		default:
			v.account = past.Silent
		}
	}
	return nil
}

// isClosed reports whether the old writers can confirm nothing more, unless they first extend the archive.
//
// Writers that start again doubt their epoch, and only one that has run on could lend them its trust. So either none
// has run on, or too many are lost for the rest to make a quorum.
func (r *roll) isClosed() bool {
	has := func(account past.Account) bool {
		return slices.ContainsFunc(r.veterans, func(v *veteran) bool { return v.account == account })
	}
	remain := func(voters roster.Voters) bool {
		return voters.Quorum(func(id uint64) bool { return r.find(id) == nil || r.find(id).account != past.Lost })
	}
	return len(r.veterans) > 0 && !has(past.Silent) && (!has(past.Answered) || !slices.ContainsFunc(r.voters, remain))
}

// doubt says why the roll is not closed.
func (r *roll) doubt() string {
	var silent []string
	for _, v := range r.veterans {
		if v.account == past.Silent {
			silent = append(silent, v.Name)
		}
	}
	if len(silent) == 0 {
		return "enough writers may be left for a majority"
	}
	return "nothing accounts for " + strings.Join(slices.Compact(silent), ", ")
}

// coversEveryQuorum reports whether every strong quorum has a writer that has given its log. Any change that was saved without the
// ledger is then in one of those logs.
func (r *roll) coversEveryQuorum() bool {
	withheld := func(id uint64) bool { return r.find(id) == nil || !r.find(id).vouches() }
	return !slices.ContainsFunc(r.voters, func(voters roster.Voters) bool {
		quorums := trust.Quorums{Configuration: trust.Configuration{Voters: voters}}
		return len(voters.New) == 0 || quorums.Strong(withheld)
	})
}

// givers returns the writers that have given a log, with the one to follow first. That is the newest, as in an
// election. But a writer that has found the others' disks rolled back has the true one, whatever terms they have reached since.
func (r *roll) givers() []*veteran {
	givers := slices.DeleteFunc(slices.Clone(r.veterans), func(v *veteran) bool { return v.log == nil })
	kept := func(v *veteran) int {
		if v.isKept() {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(givers, func(a, b *veteran) int {
		return cmp.Or(kept(b)-kept(a), cmp.Compare(b.log.Last().Term, a.log.Last().Term), cmp.Compare(b.log.Last().Index, a.log.Last().Index))
	})
	return givers
}

// accountsFor reports whether every writer at an address is accounted for.
func (r *roll) accountsFor(address string) bool {
	there := slices.DeleteFunc(slices.Clone(r.veterans), func(v *veteran) bool { return v.Address != address })
	return len(there) > 0 && !slices.ContainsFunc(there, func(v *veteran) bool { return v.account == past.Silent })
}

func (r *roll) report() []past.OldWriter {
	writers := make([]past.OldWriter, len(r.veterans))
	for i, v := range r.veterans {
		writers[i] = past.OldWriter{Name: v.Name, Account: v.account}
	}
	return slices.Compact(writers)
}
