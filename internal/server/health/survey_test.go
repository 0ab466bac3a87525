package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// turbines gives so many tables a file, a retention and a chain of two rollups.
func (r *rig) turbines(n int) {
	for i := range n {
		raw := fmt.Sprintf("turbine-%06d", i)
		id := model.NewID()
		r.save(state.EncodeCommit(model.Change{ID: id, Add: []model.File{{ID: id, Key: "data/" + id.String() + ".bin", Table: raw}}}))
		for _, o := range []*logpb.Order{
			{Table: raw, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(time.Hour)}}},
			{Table: raw, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: raw + "_1m", Window: int64(time.Minute)}}},
			{Table: raw + "_1m", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: raw + "_1h", Window: int64(time.Hour)}}},
		} {
			r.order(o)
		}
	}
}

func TestAStatusHasThePoliciesThatAreFurthestBehind(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.turbines(statusPolicies / 2)
	r.order(&logpb.Order{
		Table: "empty", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: 1}},
	})
	status := r.Diagnose()
	if len(status.Policies) != statusPolicies || status.PolicyCount != 3*statusPolicies/2+1 {
		t.Fatalf("the status has %d of %d policies", len(status.Policies), status.PolicyCount)
	}
	if slices.ContainsFunc(status.Policies, func(p *api.Policy) bool { return p.Late.AsDuration() == 0 }) {
		t.Error("it has a policy that is on time, and leaves out late ones")
	}
}

func BenchmarkSurveyOf100000Turbines(b *testing.B) {
	r := start(b)
	r.turbines(100_000)
	for b.Loop() {
		surveyOf(r.node.Cached(r.solo.Replica.View()), time.Now())
	}
}
