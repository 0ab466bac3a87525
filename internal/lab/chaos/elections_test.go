package chaos

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

func TestOnlyAPauseThatTheMachineWasSeenToMakeExplainsAnElection(t *testing.T) {
	const ms = time.Millisecond
	at := func(d time.Duration) time.Time { return time.Unix(1000, 0).Add(d) }
	// Term 2 last worked at 0, and its successors begin every 200 ms.
	logOf := func(reasons ...string) []*api.Term {
		logged := []*api.Term{{Term: 2, Reason: "start", Since: timestamppb.New(at(-time.Minute))}}
		for i, reason := range reasons {
			after := at(time.Duration(i) * 200 * ms)
			logged[i].Until = timestamppb.New(after)
			logged = append(logged, &api.Term{Term: uint64(3 + i), Reason: reason, Since: timestamppb.New(after.Add(200 * ms))})
		}
		return logged
	}
	for name, c := range map[string]struct {
		logged   []*api.Term
		reported []term
		from, to time.Duration // of the pause
		passes   bool
	}{
		"no election":                      {logged: logOf(), reported: []term{{Lead: record.Lead{Term: 2}}}, passes: true},
		"a silence in a pause":             {logged: logOf("silence"), from: 100 * ms, to: 190 * ms, passes: true},
		"a silence with no pause":          {logged: logOf("silence")},
		"a silence in too short a pause":   {logged: logOf("silence"), from: 100 * ms, to: 119 * ms},
		"a pause before the term worked":   {logged: logOf("silence"), from: -time.Second},
		"a pause after the election":       {logged: logOf("silence"), from: 200 * ms, to: time.Second},
		"a second election with no pause":  {logged: logOf("silence", "step-down"), to: 200 * ms},
		"a sick bucket in a pause":         {logged: logOf("sick: bucket"), from: -time.Minute, to: time.Minute},
		"a want of CPU in a long pause":    {logged: logOf("sick: cpu"), from: -time.Second, passes: true},
		"a want of CPU in a short pause":   {logged: logOf("sick: cpu"), to: 200 * ms},
		"more than the promises allow":     {logged: logOf(slices.Repeat([]string{"silence"}, 4)...), to: time.Minute},
		"a leader that the log never held": {logged: logOf(), reported: []term{{Lead: record.Lead{Term: 3, Reason: "silence"}}}, from: -time.Minute, to: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			held := func(from, to time.Time) time.Duration {
				return min(to.Sub(at(0)), c.to) - max(from.Sub(at(0)), c.from)
			}
			if err := unexplained(electionsAfter(2, c.logged, c.reported), held); (err == nil) != c.passes {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
}
