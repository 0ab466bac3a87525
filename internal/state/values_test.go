package state_test

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func setValue(t rapid.TB, l *statetest.Log, cmd *logpb.SetValue) []byte {
	command, err := state.EncodeSetValue(l.ID(), cmd)
	if err != nil {
		t.Fatal(err)
	}
	return command
}

// A map is the model. A follower restarts from snapshots, and a reader is patched now and then, in both ways.
func TestValuesMatchAMap(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		l := statetest.New(outer)
		follower, reader := throughSnapshot(t, l.State), throughSnapshot(t, l.State)
		reader.Follow()
		l.Observe = func(e state.Entry) { follower.Apply(e) }
		seen := []*state.View{l.State.View()}
		keys, want := []string{"a", "b", "c", "d"}, map[string]model.Value{}
		var sent [][]byte
		check := func(t *rapid.T, name string, s *state.State) {
			for _, key := range keys {
				if got := s.View().Value(key); string(got.Bytes) != string(want[key].Bytes) || got.Version != want[key].Version {
					t.Fatalf("the %s has %q at version %d in %s, want %+v", name, got.Bytes, got.Version, key, want[key])
				}
			}
			if s.View().Hash() != l.State.View().Hash() {
				t.Fatalf("the %s has another hash than the leader", name)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key := rapid.SampledFrom(keys).Draw(t, "key")
				present := want[key].Version
				cmd := &logpb.SetValue{
					Key: key, Value: rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "value"),
					IfVersion: rapid.SampledFrom([]uint64{present, present, present, 0, present - 1}).Draw(t, "version"),
					InTerm:    rapid.SampledFrom([]uint64{0, l.Term, l.Term - 1}).Draw(t, "term"),
				}
				sent = append(sent, setValue(t, l, cmd))
				outcome := l.Apply(sent[len(sent)-1])
				due := cmd.IfVersion == present && (cmd.InTerm == 0 || cmd.InTerm == l.Term)
				if due != (outcome.Err() == nil) {
					t.Fatalf("%v in term %d was answered %v", cmd, l.Term, outcome.Err())
				}
				if due && len(cmd.Value) == 0 {
					delete(want, key)
				} else if due {
					want[key] = model.Value{Bytes: cmd.Value, Version: outcome.Index}
				}
			},
			"retry": func(t *rapid.T) {
				if len(sent) > 0 {
					l.Apply(rapid.SampledFrom(sent).Draw(t, "command"))
				}
			},
			"elect":   func(*rapid.T) { l.Term++ },
			"restart": func(t *rapid.T) { follower = throughSnapshot(t, follower) },
			"patch": func(t *rapid.T) {
				view := l.State.View()
				delta := view.PatchFrom(seen[len(seen)-1])
				if rapid.Bool().Draw(t, "behind") {
					delta = view.PatchSince(rapid.SampledFrom(seen).Draw(t, "since").Watermark())
				}
				if err := reader.Patch(view.Position(), delta); err != nil {
					t.Fatal(err)
				}
				seen = append(seen, view)
				check(t, "reader", reader)
			},
			"": func(t *rapid.T) { check(t, "follower", follower) },
		})
	})
}

func TestPlantedBugsInValuesAreCaught(t *testing.T) {
	need.Long(t)
	for name, plant := range map[string]struct{ file, old, replacement string }{
		"an old term is taken":      {"values/values.go", "term != 0 && term != at.Term", "term > at.Term"},
		"a reader misses a removal": {"effects.go", "v.values.Changed > since.Index", "v.values.Changed > since.Index && len(v.values.List) > 0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			planted := patch.New(t)
			planted.Replace(plant.file, plant.old, plant.replacement)
			output := planted.Test(".", "-run", "^TestValuesMatchAMap$", "-rapid.checks", "2000", "-rapid.nofailfile", "-rapid.shrinktime", "1s")
			if !strings.Contains(output, "--- FAIL: TestValuesMatchAMap") {
				t.Errorf("it was not caught:\n%s", output)
			}
		})
	}
}

func TestValuesStayWithinTheirLimits(t *testing.T) {
	for size, fit := range map[int]int{1: model.MaxValues, model.MaxValueBytes: model.MaxValuesBytes/model.MaxValueBytes - 1} {
		l := statetest.New(t)
		set := func(key int, version uint64, size int) state.Outcome {
			return l.Apply(setValue(t, l, &logpb.SetValue{Key: fmt.Sprint(key), IfVersion: version, Value: make([]byte, size)}))
		}
		for key := range fit {
			mustSave(t, set(key, 0, size))
		}
		if set(fit, 0, size).Refusal == nil {
			t.Errorf("value %d of %d bytes was taken", fit+1, size)
		}
		mustSave(t, set(0, l.State.View().Value("0").Version, 0))
		mustSave(t, set(fit, 0, size))
	}
	for key, size := range map[string]int{"": 1, "\xff": 1, strings.Repeat("k", model.MaxValueKeyBytes+1): 1, "k": model.MaxValueBytes + 1} {
		if _, err := state.EncodeSetValue(model.NewID(), &logpb.SetValue{Key: key, Value: make([]byte, size)}); err == nil {
			t.Errorf("%d bytes under %.20q were taken", size, key)
		}
	}
}

func TestAValueNeverReachesTheLastRelease(t *testing.T) {
	l := statetest.NewAt(t, level.Six)
	command := setValue(t, l, &logpb.SetValue{Key: "k", Value: []byte("v")})
	if state.CheckProposal(level.Six, command) == nil || state.CheckProposal(level.Seven, command) != nil {
		t.Error("it may be proposed at level 6, or not at level 7")
	}
}

func BenchmarkValues(b *testing.B) {
	for _, count := range []int{10, model.MaxValues} {
		l := statetest.New(b)
		set := func(key string) {
			l.Apply(setValue(b, l, &logpb.SetValue{Key: key, IfVersion: l.State.View().Value(key).Version, Value: make([]byte, 200)}))
		}
		for key := range count {
			set(fmt.Sprint(key))
		}
		b.Run(fmt.Sprint("set and patch among ", count), func(b *testing.B) {
			for b.Loop() {
				base := l.State.View()
				set("7")
				l.State.View().PatchFrom(base)
			}
		})
		b.Run(fmt.Sprint("get among ", count), func(b *testing.B) {
			view := l.State.View()
			for b.Loop() {
				view.Value("7")
			}
		})
	}
}
