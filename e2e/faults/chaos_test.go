// Package faults_test plays one fault at a time on a cluster under load. Besides its own
// expectations, each test checks the whole record against every promise.
package faults_test

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// Each test runs a cluster and its bucket on the one disk of the host. With a cluster for each core, a large host
// stalls them all, which is a fault that no script asked for. Fewer than three would come close to go test's time limit.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/8, 3))); err != nil { // -parallel still decides
		panic(err)
	}
	localtest.Main(m)
}

// One watch of the cores serves all tests.
var watchMachine = sync.OnceValues(fault.WatchMachine)

// play runs a script against a cluster under load, and then checks every promise.
func play(t *testing.T, writers int, script func(*chaos.Stage)) {
	t.Helper()
	playWith(t, chaos.Config{Writers: writers}, script)
}

// playOnHealthyDisks is for tests that count elections, which a busy disk would rightly cause.
func playOnHealthyDisks(t *testing.T, script func(*chaos.Stage)) {
	t.Helper()
	playWith(t, chaos.Config{Writers: 3, DetachDisks: true}, script)
}

// maxRuns bounds the runs of a script that the machine's pauses spoil.
const maxRuns = 3

// playWith passes only on a whole run that is not spoiled. A failure of any run, spoiled or not, is final.
func playWith(t *testing.T, config chaos.Config, script func(*chaos.Stage)) {
	t.Helper()
	need.Long(t)
	t.Parallel()
	for range maxRuns {
		s, end := start(t, config)
		script(s)
		if err := s.Finish().Err(); err != nil {
			t.Fatal(err)
		}
		if !s.Spoiled() {
			return
		}
		end()
	}
	t.Fatalf("each of %d runs had an election, which is too many to blame on the machine", maxRuns)
}

// stage starts a cluster under load. Its directory is kept if the test fails.
func stage(t *testing.T, config chaos.Config) *chaos.Stage {
	t.Helper()
	need.Long(t)
	t.Parallel()
	s, _ := start(t, config)
	return s
}

func start(t *testing.T, config chaos.Config) (s *chaos.Stage, end func()) {
	t.Helper()
	dir, err := os.MkdirTemp("", "keelson-chaos-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("The record and the logs:", filepath.Join(dir, "*.{gz,json,log}"))
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	if config.Machine, err = watchMachine(); err != nil {
		t.Fatal(err)
	}
	config.Dir, config.Readers, config.Compactors = dir, 1, 1
	config.Seed, config.Rate, config.Slack, config.Narration = 1, 0.25, time.Second, t.Output()
	s, err = chaos.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	end = sync.OnceFunc(s.Close)
	t.Cleanup(end)
	return s, end
}

func needDiskFaults(t *testing.T) {
	t.Helper()
	if !fault.DiskFaults {
		t.Skip("disk faults need Linux")
	}
}

func TestChaosScenarios(t *testing.T) {
	for name, length := range map[string]time.Duration{
		"random": 20 * time.Second, "reader-churn": 8 * time.Second, "overload": 8 * time.Second, "stale-leader": 0,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *chaos.Stage) { chaos.Scenarios[name](s, length) })
		})
	}
}
