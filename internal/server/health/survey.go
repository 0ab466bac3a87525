package health

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/node/service"
)

const (
	// statusPolicies bounds the policies in a status, and so in the metrics.
	statusPolicies = 1000
	// A survey that took over slowSurvey is used again for surveyRest times as long. However often a node is
	// asked, it then spends about a tenth of a core on them.
	slowSurvey = 100 * time.Millisecond
	surveyRest = 10
)

// survey is the part of a status that takes a look at every table. Nothing may change it.
type survey struct {
	// policies are the latest, if there are too many to show.
	policies    []*api.Policy
	policyCount int
	deletes     []*api.Job
	passedOver  []string
}

func surveyOf(look service.Look, now time.Time) survey {
	view, _ := look()
	policies := PoliciesOf(look, view.Jobs().SortedTables(), now)
	s := survey{policies, len(policies), PendingDeletes(view.Jobs(), now), passedOver(view.Jobs())}
	if len(policies) > statusPolicies {
		slices.SortFunc(policies, func(a, b *api.Policy) int {
			return cmp.Or(cmp.Compare(b.Late.AsDuration(), a.Late.AsDuration()), cmp.Compare(one(b.Paused), one(a.Paused)), cmp.Compare(a.Index, b.Index))
		})
		s.policies = slices.Clone(policies[:statusPolicies])
	}
	return s
}

// surveyor keeps a cluster of very many tables from spending its time on its status.
type surveyor struct {
	mu      sync.Mutex // held while surveying
	last    survey
	expires time.Time
}

func (s *surveyor) survey(look service.Look, now time.Time) survey {
	view, _ := look()
	s.mu.Lock()
	defer s.mu.Unlock()
	if began := time.Now(); began.After(s.expires) {
		s.last = surveyOf(look, now)
		if took := time.Since(began); took > slowSurvey && view.Jobs().TableCount() > statusPolicies {
			s.expires = time.Now().Add(surveyRest * took)
		}
	}
	return s.last
}
