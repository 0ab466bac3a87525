package history

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// This build serves at no old level, so the part of a history that is lived at one is played by the last release
// that served levels 1 to 3, with its own copy of this package, in a process of its own. This build then takes over as an operator would
// have it: it applies the old log by the old rules, converts the cluster, and goes on with the same model.

var (
	//go:embed handover.go
	handoverSource string
	//go:embed handover_release_test.go
	playSource string
)

// releasedPlayer is that release's test program, which also keeps its log.
var releasedPlayer = localtest.Variant{
	Release: localtest.Release{Commit: "79c5c2f55a50"},
	Package: "internal/lab/history",
	Files:   map[string]string{"handover.go": handoverSource, "play_test.go": playSource},
	Edits: map[string][]string{"cluster.go": {
		"type cluster struct {", "type cluster struct {\nfirst *state.View\nlog []loggedEntry",
		"c.replica.Restore(first)", "c.first, c.log = first.View(), nil\nc.replica.Restore(first)",
		"c.follower.Apply(entry)", "c.log = append(c.log, loggedEntry{entry.Term, entry.Data})\nc.follower.Apply(entry)",
	}},
}

// playOldPart has the release play a history up to its conversion, which is the first raise that names no level.
// It returns nil, and the whole history, if that begins at a level which this build serves.
func playOldPart(t *testing.T, h History) (_ *handover, rest History) {
	if !h.level().NeedsConversion() {
		return nil, h
	}
	conversion := slices.Index(h, "raise")
	if conversion < 0 {
		h, conversion = append(slices.Clip(h), "raise"), len(h)
	}
	path := filepath.Join(t.TempDir(), "handover")
	defer os.Remove(path)
	child := exec.CommandContext(t.Context(), releasedPlayer.TestProgram(t), "-test.run", "^TestHandOver$")
	child.Stdin, child.Env = strings.NewReader(h[:conversion].String()), append(os.Environ(), "HANDOVER="+path)
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("the release could not play the history: %v\n%s", err, output)
	}
	var old handover
	if err := gob.NewDecoder(bytes.NewReader(must(os.ReadFile(path)))).Decode(&old); err != nil {
		t.Fatal(err)
	}
	return &old, h[conversion:]
}

// takeOver gives a new player the release's cluster and model, at the instant at which that stopped.
func (p *player) takeOver(old *handover) error {
	p.Trace = old.Trace
	maps.Copy(p.Reached, old.Reached)
	if old.Fault != "" && !p.options.Forgiving {
		return fmt.Errorf("under the release: %s", old.Fault)
	}
	for _, o := range old.Objects {
		time.Sleep(time.Until(o.Modified))
		must(p.cluster.store.Create(context.Background(), o.Key, o.Body))
	}
	time.Sleep(old.Elapsed - p.now())
	for name, field := range p.memory() {
		old.Player[name].fill(reflect.ValueOf(field).Elem())
	}
	s := must(snapshot.Read(bytes.NewReader(old.Snapshot)))
	for _, e := range old.Log {
		s.Apply(state.Entry{Index: s.Position().Index + 1, Term: e.Term, Data: e.Data})
	}
	if s.View().Hash() != old.Hash {
		return errors.New("the old rules have led to another state than the release's")
	}
	s.Convert()
	p.cluster.setSkew(p.skew)
	p.cluster.begin(s)
	p.model.Convert(p.now())
	if p.backup != nil { // A restore converts it.
		p.backup.model.Convert(p.now())
	}
	p.Reached["a conversion"] = true
	return nil
}
