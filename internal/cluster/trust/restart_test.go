package trust

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

func TestWhatClearsARestartedWriter(t *testing.T) {
	sound, restarted := Answer{Term: 4, Trusted: true}, Answer{Term: 4}
	moved := Configuration{Index: 9}
	moved.New = []uint64{1, 2, 6, 7, 8}
	for name, tc := range map[string]struct {
		answers  []Answer
		records  *Records
		failures int
		by       string
		after    time.Duration
		term     uint64
	}{
		"a strong quorum":               {answers: []Answer{sound, sound, sound}, by: "peers", term: 4},
		"a majority, with the bucket":   {answers: []Answer{sound, sound}, records: &Records{Ledger: Ledger{Term: 6}}, by: "the bucket", after: timers.LastAnswer, term: 6},
		"a witness has a later term":    {answers: []Answer{sound, sound}, records: &Records{Term: 7}, by: "the bucket", after: timers.LastAnswer, term: 7},
		"a majority, without":           {answers: []Answer{sound, sound}, failures: 100},
		"a minority, with the bucket":   {answers: []Answer{sound}, records: &Records{}},
		"all restarted":                 {answers: []Answer{restarted, restarted, restarted, restarted}, records: &Records{}, by: "the bucket", term: 4},
		"and the bucket fails":          {answers: []Answer{restarted, restarted, restarted}, failures: failedReads, by: "peers alone", after: timers.LastAnswer, term: 4},
		"and the bucket fails once":     {answers: []Answer{restarted, restarted, restarted}, failures: 1, by: "peers alone", after: timers.SilentBucket, term: 4},
		"a peer knows of other voters":  {answers: []Answer{{Trusted: true, Voters: moved}, sound, sound, sound}, records: &Records{}},
		"the ledger knows other voters": {answers: []Answer{sound, sound}, records: &Records{Ledger: Ledger{Voters: moved}}},
	} {
		t.Run(name, func(t *testing.T) {
			var r Restart
			for i, a := range tc.answers {
				r.Hear(uint64(i+2), a)
			}
			for range tc.failures {
				r.Read(Records{}, errors.New("503"))
			}
			if tc.records != nil {
				r.Read(*tc.records, nil)
			}
			var by string
			var term uint64
			var after time.Duration
			for now := time.Second; now < time.Minute && by == ""; now += timers.Tick {
				if by, term = r.Review(Situation{Now: now, Quorums: voters(5)}, 1); by != "" {
					after = now - time.Second
				}
			}
			if by != tc.by || after != tc.after || term != tc.term || r.Cleared() != (by != "") {
				t.Fatalf("cleared by %q after %v into term %d", by, after, term)
			}
		})
	}
}

func TestTheFloorFallsToWhatCanHaveBeenSaved(t *testing.T) {
	var r Restart
	r.Hear(2, Answer{Trusted: true, Last: at(30, 2)}) // Nobody else has its tail.
	r.Hear(3, Answer{Trusted: true, Last: at(20, 2)})
	r.Hear(4, Answer{Trusted: true, Last: at(10, 2)})
	s := Situation{Now: time.Second, Quorums: voters(5), Last: at(5, 2)}
	expect := func(what string, floor uint64) {
		t.Helper()
		if r.Review(s, 1); r.Floor().Index != floor || r.Trusted() != (floor == 0) {
			t.Fatalf("%s: the floor is %v, and Trusted is %v", what, r.Floor(), r.Trusted())
		}
	}
	expect("at first", 30)
	r.Hear(2, Answer{Last: at(1, 2)})
	expect("though that peer restarts from an old disk", 30)
	s.Now += timers.Caution
	expect("while it could have been saved with this disk, the silent one and the ledger", 30)
	r.Read(Records{Ledger: Ledger{Saved: at(15, 2)}}, nil)
	expect("once the ledger shows that it was not", 20)
	r.Read(Records{Witnessed: at(25, 2)}, nil)
	expect("if a witness has seen more", 25)
	s.Last = at(25, 2)
	expect("once it has caught up", 0)
}

func TestATailThatNoVoterHoldsAnyMoreBarsNoElection(t *testing.T) {
	var r Restart
	r.Hear(2, Answer{Trusted: true, Last: at(24, 6), Applied: at(22, 4)})
	s := Situation{Now: time.Second, Quorums: voters(2), Last: at(23, 4)}
	r.Review(s, 1)
	r.Hear(2, Answer{Last: at(12, 2)}) // It is back from an old copy.
	if r.Review(s, 1); r.Trusted() {
		t.Fatal("it is trusted while the newest log of all is still the floor")
	}
	s.Now += timers.Caution
	if r.Review(s, 1); !r.Trusted() {
		t.Fatalf("the floor stays at %v, which no log reaches", r.Floor())
	}
}
