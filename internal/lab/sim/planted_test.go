package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var everyPlant = flag.Bool("plants", false, "plant every bug, and not only the first few")

// edit replaces text, which must occur once, in a file under internal.
type edit struct{ file, old, replacement string }

// plant is a bug, and the check that must catch it.
type plant struct {
	name    string
	promise string
	edits   []edit
}

// essentialPlants is how many of the plants every test run tries. Each costs a build.
const essentialPlants = 6

var plants = []plant{
	{"acknowledging before fsync", Saved, []edit{
		{"cluster/voter/ready.go", "	c.World.Write(w.Write)\n", "c.World.Write(w.Write)\n" +
			"for _, r := range w.responses { if r.GetTo() != c.Self.ID && r.GetType() == raftpb.MsgAppResp { c.sendRaft(r) } }\n"},
	}},
	{"skipping the seal", Once, []edit{
		{"maintenance/output.go", "return w.seal(ctx, key)", "return nil"},
	}},
	{"skipping the term check on landing", Once, []edit{
		{"state/jobs/landing.go", "checkTerm(job.Term, env)", "error(nil)"},
	}},
	{"a reader allowed to vote", Roles, []edit{
		{"state/roster/roster.go", "m.Votes() && m.Role != model.Writer", "false"},
		{"state/roster/apply.go", "reconfigures != Reconfigures(cmd)", "false"},
	}},
	{"an understated staleness", Reads, []edit{
		{"cluster/learner/news.go", ".Add(-bound)", ""},
	}},
	{"a rolled-back disk allowed to vote", Disks, []edit{
		{"cluster/voter/core.go", "if stored.Fresh {", "if true {"},
	}},

	{"voting below the floor", Disks, []edit{
		{"cluster/trust/restart.go", "r.floor = r.floorOf(s, self)", "_ = r.floorOf"},
	}},
	{"a refusal after an attempt in doubt", Saved, []edit{
		{"cluster/requests/queue.go", "r.InDoubt && at.Index == 0", "false && at.Index == 0"},
	}},
	{"forgetting the answer to a change", Saved, []edit{
		{"state/ids.go", "s.ids.remember(id, body, outcome)", "_ = body"},
	}},
	{"a read that joins an earlier round", Reads, []edit{
		{"cluster/requests/reads.go", "r.waiting[0].after < seq", "r.waiting[0].after <= seq"},
	}},
	{"a leader that trusts its lease", Reads, []edit{
		{"cluster/voter/core.go", "raft.ReadOnlySafe", "raft.ReadOnlyLeaseBased"},
	}},
	{"a gate that ignores the head", Once, []edit{
		{"maintenance/fence.go", "head.check(f.term.Term(), view)", "error(nil)"},
	}},
	{"deleting within the grace", Once, []edit{
		{"state/jobs/tombstone.go", "plus(t.At, int64(clock.Grace)) <= clock.Now", "true"},
	}},
	{"a window that misses late data", Once, []edit{
		{"state/jobs/rollup.go", "changed.Index > result.InputIndex", "false"},
	}},
	{"destructive time by the leader's clock alone", Once, []edit{
		{"cluster/voter/leading.go", "state.EncodeClock(c.majorityClock(),", "state.EncodeClock(c.wall,"},
	}},
	{"a follower that never gives up on its leader", Lead, []edit{
		{"cluster/voter/election.go", "c.election.Gone(c.awake, allStarved)", "allStarved == nil"},
	}},
	{"a learner that ignores a gap", Liveness, []edit{
		{"cluster/learner/core.go", "c.loading.held = false", ""},
	}},
}

// plantSeeds bounds the search. It ends at the first seed that the right check fails.
const plantSeeds = 5000

// TestPlantedBugsAreCaught builds the simulator over patched sources, so no product code has a hook.
func TestPlantedBugsAreCaught(t *testing.T) {
	for i, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			overlay := p.overlay(t) // Even a plant that is skipped must still fit the code.
			if testing.Short() || i >= essentialPlants && !*everyPlant {
				t.Skip("run with -plants")
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-run", "^TestSeeds$", ".",
				"-seeds", fmt.Sprint(plantSeeds), "-failures", "1", "-promise", p.promise).CombinedOutput()
			caught := regexp.MustCompile(`seed \d+ breaks ` + p.promise + `.*`).Find(output)
			if caught == nil {
				t.Fatalf("%s did not catch it:\n%s", p.promise, output)
			}
			t.Logf("%s", caught)
		})
	}
}

// overlay writes the patched files, and returns the file that tells the go command of them.
func (p plant) overlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for i, e := range p.edits {
		original := must(filepath.Abs(filepath.Join("..", "..", e.file)))
		source := string(must(os.ReadFile(original)))
		if n := strings.Count(source, e.old); n != 1 {
			t.Fatalf("%s has %q %d times; fit the plant to the code", e.file, e.old, n)
		}
		replace[original] = write(fmt.Sprint(i, ".go"), []byte(strings.Replace(source, e.old, e.replacement, 1)))
	}
	return write("overlay.json", must(json.Marshal(map[string]any{"Replace": replace})))
}
