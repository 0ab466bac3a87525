package rights_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func certified(role model.Role) rights.Learner {
	const boot = 7
	return rights.Learner{Member: roster.Member{ID: rights.LearnerID(boot), Name: "me", Role: role}, Boot: boot, Certified: true}
}

func viewAt(l level.Level) *state.View {
	members := statetest.Genesis().View().Roster()
	members.Level = l
	return state.New(members).View()
}

func TestAFeedCarriesOnlyItsRolesWork(t *testing.T) {
	log := statetest.New(t)
	work := func(cmd *logpb.JobsCommand) *peerpb.Op {
		data, err := state.EncodeJobs(log.ID(), cmd)
		if err != nil {
			t.Fatal(err)
		}
		return &peerpb.Op{Command: data}
	}
	job := func(node, table string) *logpb.Job {
		return &logpb.Job{Id: log.ID().Bytes(), Kind: jobs.Compaction, Node: node, Table: table, Outputs: []string{log.ID().String()}}
	}
	claim := func(job *logpb.Job) *peerpb.Op {
		return work(&logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: job}})
	}
	end := func(job *logpb.Job) *peerpb.Op {
		return work(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id}}})
	}
	copyOf := func(job *logpb.Job) *peerpb.Op {
		return work(&logpb.JobsCommand{Change: &logpb.JobsCommand_Copy_{Copy: &logpb.JobsCommand_Copy{Job: job.Id, Key: log.ID().String()}}})
	}
	own, others := job("me", "wind"), job("other", "solar")
	for _, open := range []*logpb.Job{own, others} {
		if err := log.Apply(claim(open).Command).Err(); err != nil {
			t.Fatal(err)
		}
	}
	longest := job("me", strings.Repeat("t", model.MaxTableBytes))
	longest.Shard, longest.Outputs[0] = strings.Repeat("s", model.MaxShardBytes), strings.Repeat("k", model.MaxKeyBytes)
	longest.Outputs = slices.Repeat(longest.Outputs, model.StripeCount)
	longest.Striping = &logpb.Striping{Tag: longest.Shard, Stripes: 1}
	manyKeys := job("me", "wind")
	manyKeys.Outputs = slices.Repeat(manyKeys.Outputs, model.StripeCount+1)
	commit := log.Encode(model.Change{Add: log.Traffic(1)})

	for _, c := range []struct {
		name              string
		op                *peerpb.Op
		reader, compactor bool
	}{
		{"a read", &peerpb.Op{Read: true}, true, true},
		{"its own claim", claim(job("me", "hydro")), false, true},
		{"a claim with the longest names", claim(longest), false, true},
		{"the end of its own claim", end(own), false, true},
		{"the end of a closed claim, sent again", end(job("me", "wind")), false, true},
		{"a claim in another's name", claim(job("other", "hydro")), false, false},
		{"the end of another's claim", end(others), false, false},
		{"a key for a copy of its own upload", copyOf(own), false, true},
		{"a key for another's claim", copyOf(others), false, false},
		{"the renewal of its own claim", work(&logpb.JobsCommand{Change: &logpb.JobsCommand_Renew{Renew: own.Id}}), false, true},
		{"the renewal of another's claim", work(&logpb.JobsCommand{Change: &logpb.JobsCommand_Renew{Renew: others.Id}}), false, false},
		{"a claim of more keys than stripes", claim(manyKeys), false, false},
		{"a huge claim", claim(job("me", strings.Repeat("t", 1<<20))), false, false},
		{"an intent", work(&logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{}}}), false, false},
		{"an order", work(&logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: &logpb.Order{}}}), false, false},
		{"a commit", &peerpb.Op{Command: commit}, false, false},
		{"a mark", &peerpb.Op{Command: state.EncodeMark(log.ID())}, false, false},
		{"a transfer", &peerpb.Op{Transfer: &peerpb.Transfer{}}, false, false},
		{"a removal", &peerpb.Op{Remove: 1}, false, false},
		{"an empty entry", &peerpb.Op{}, false, false},
		{"a commit that says it reads", &peerpb.Op{Read: true, Command: commit}, false, false},
		{"a removal beside a claim", &peerpb.Op{Remove: 1, Command: claim(job("me", "hydro")).Command}, false, false},
	} {
		for role, want := range map[model.Role]bool{model.Reader: c.reader, model.Compactor: c.compactor} {
			err := certified(role).Check(log.State.View(), c.op)
			if _, refused := errors.AsType[*model.Refusal](err); refused == want {
				t.Errorf("%s from a %s: got %v", c.name, role, err)
			}
		}
	}
}

func TestALearnerIsBoundOnlyWithCredentials(t *testing.T) {
	for _, c := range []struct {
		certified, bound bool
	}{{false, false}, {true, true}} {
		view, honest := viewAt(level.Newest), certified(model.Reader)
		honest.Certified = c.certified
		impostor := honest
		impostor.ID = rights.LearnerID(honest.Boot + 1)
		if !honest.OwnsID() || impostor.OwnsID() == c.bound {
			t.Errorf("%+v: owns its own id %v, and another's %v", c, honest.OwnsID(), impostor.OwnsID())
		}
		if err := honest.Check(view, &peerpb.Op{Remove: 1}); (err != nil) != c.bound {
			t.Errorf("%+v: a removal got %v", c, err)
		}
	}
}

func TestACompactorCannotEndTheClaimOfANamesake(t *testing.T) {
	log, maker, namesake := statetest.New(t), certified(model.Compactor), certified(model.Compactor)
	maker.Address, namesake.Boot, namesake.ID = "host:1", 8, rights.LearnerID(8)
	apply := func(command []byte, err error) {
		t.Helper()
		if err = errors.Join(err, log.Apply(command).Err()); err != nil {
			t.Fatal(err)
		}
	}
	enrol := func(change *logpb.Enrol) {
		apply(state.EncodeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: change}}), nil)
	}
	enrol(&logpb.Enrol{Add: []*logpb.Member{maker.Proto()}})
	job := &logpb.Job{Id: log.ID().Bytes(), Kind: jobs.Compaction, Node: "me", Member: maker.ID, Table: "wind", Outputs: []string{log.ID().String()}}
	claim, err := state.EncodeJobs(log.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: job}})
	apply(claim, err)
	end, err := state.EncodeJobs(log.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id}}})
	may := func(l rights.Learner, command []byte) bool {
		return l.Check(log.State.View(), &peerpb.Op{Command: command}) == nil
	}
	if err != nil || !may(maker, claim) || !may(maker, end) || may(namesake, claim) || may(namesake, end) {
		t.Errorf("the maker may end it: %v; the namesake may claim for it: %v, and end it: %v", may(maker, end), may(namesake, claim), may(namesake, end))
	}
	enrol(&logpb.Enrol{Remove: []uint64{maker.ID}})
	if !may(namesake, end) {
		t.Error("a restarted compactor may not give up its old claim")
	}
}
