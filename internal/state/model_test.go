package state_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// oracle is the catalog's contract, with a memory that forgets nothing.
type oracle struct {
	live, everLive map[model.ID]bool
	answers        map[model.ID]answer
}

type answer struct {
	body    string
	verdict string
	index   uint64
}

func (o *oracle) decide(c model.Change, body []byte, now time.Time, index uint64) answer {
	expired := func(id model.ID) bool { return int64(id.Time()) < now.Add(-roster.DefaultHorizon).UnixMilli() }
	ahead := func(id model.ID) bool { return int64(id.Time()) > now.Add(state.MaxAhead).UnixMilli() }
	first, answered := o.answers[c.ID]
	switch {
	case expired(c.ID):
		return answer{"", "unknown", index}
	case answered && first.body == string(body):
		return first
	case answered:
		return answer{"", "refused", index}
	}
	o.answers[c.ID] = answer{string(body), "refused", index}
	if !ahead(c.ID) &&
		!slices.ContainsFunc(c.Add, func(f model.File) bool { return o.everLive[f.ID] || expired(f.ID) || ahead(f.ID) }) &&
		!slices.ContainsFunc(c.Remove, func(f model.File) bool { return !o.live[f.ID] }) {
		for _, f := range c.Add {
			o.live[f.ID], o.everLive[f.ID] = true, true
		}
		for _, f := range c.Remove {
			delete(o.live, f.ID)
		}
		o.answers[c.ID] = answer{string(body), "saved", index}
	}
	return o.answers[c.ID]
}

func verdictOf(o state.Outcome) string {
	switch {
	case o.Refusal != nil:
		return "refused"
	case o.Expired:
		return "unknown"
	}
	return "saved"
}

// A second writer follows the same log through restarts from snapshots, and feeds a learner.
func TestStateMatchesOracle(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		l := statetest.New(outer)
		ticked := l.Now
		follower := throughSnapshot(t, l.State)
		var learner *state.State
		join := func(t *rapid.T) {
			learner = throughSnapshot(t, follower)
			learner.Follow()
		}
		join(t)
		l.Observe = func(e state.Entry) {
			follower.Apply(e)
			learner.Apply(fed(follower.View(), e))
		}
		o := oracle{map[model.ID]bool{}, map[model.ID]bool{}, map[model.ID]answer{}}
		skews := rapid.SampledFrom([]time.Duration{0, 0, 0, 0, 0, -14 * time.Minute, -16 * time.Minute, 4 * time.Minute, 6 * time.Minute})
		known := files(l.File("t", "0", minute))
		sent := []model.Change{{ID: l.ID(), Add: known}}
		send := func(t *rapid.T, c model.Change) {
			if c.Validate() != nil {
				t.Skip("a file is named twice")
			}
			sent = append(sent, c)
			body := l.Encode(c)
			got := l.Apply(body)
			if want := o.decide(c, body, ticked, l.State.Position().Index); verdictOf(got) != want.verdict || got.Index != want.index {
				t.Fatalf("%s at %d (%v), want %s at %d", verdictOf(got), got.Index, got.Err(), want.verdict, want.index)
			}
		}
		some := func(t *rapid.T) []model.File { return rapid.SliceOfN(rapid.SampledFrom(known), 0, 2).Draw(t, "files") }
		fresh := func(t *rapid.T) model.File {
			f := model.File{ID: l.IDAt(l.Now.Add(skews.Draw(t, "skew"))), Table: "t", Span: minute}
			f.Key = f.ID.String()
			known = append(known, f)
			return f
		}
		id := func(t *rapid.T) model.ID { return l.IDAt(l.Now.Add(skews.Draw(t, "skew"))) }
		t.Repeat(map[string]func(*rapid.T){
			"add":   func(t *rapid.T) { send(t, model.Change{ID: id(t), Add: files(fresh(t), fresh(t))}) },
			"swap":  func(t *rapid.T) { send(t, model.Change{ID: id(t), Remove: some(t), Add: files(fresh(t))}) },
			"reuse": func(t *rapid.T) { send(t, model.Change{ID: id(t), Add: some(t)}) },
			"retry": func(t *rapid.T) { send(t, rapid.SampledFrom(sent).Draw(t, "change")) },
			"clash": func(t *rapid.T) {
				send(t, model.Change{ID: rapid.SampledFrom(sent).Draw(t, "change").ID, Add: files(fresh(t))})
			},
			"wait": func(t *rapid.T) {
				l.Pass(time.Duration(rapid.IntRange(1, 600).Draw(t, "seconds")) * time.Second)
				ticked = l.Now
			},
			"restart": func(t *rapid.T) { follower = throughSnapshot(t, follower) },
			"join":    join,
			"": func(t *rapid.T) {
				live := map[model.ID]bool{}
				for _, f := range listAll(follower.View(), "t") {
					live[f.ID] = true
				}
				leader := l.State.View()
				if !maps.Equal(live, o.live) || follower.View().Hash() != leader.Hash() || follower.View().VerdictHash() != leader.VerdictHash() {
					t.Fatal("the follower differs from the oracle or the leader")
				}
				if learner.View().Hash() != leader.Hash() {
					t.Fatal("the learner differs from the leader")
				}
			},
		})
	})
}

func throughSnapshot(t rapid.TB, s *state.State) *state.State {
	var stream bytes.Buffer
	if err := snapshot.Write(&stream, s.View()); err != nil {
		t.Fatal(err)
	}
	loaded, err := snapshot.Read(&stream)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}
