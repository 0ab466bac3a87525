// Package faults_test plays one fault at a time on a cluster under load. Besides its own
// expectations, each test checks the whole record against every promise.
package faults_test

import (
	"flag"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

var minSilence = flag.Duration("min-silence", 500*time.Millisecond, "the writers' wait for a silent leader, in the tests that count elections")

// Each test runs a cluster and its bucket on the one disk of the host. With a cluster for each core, a large host
// stalls them all, which is a fault that no script asked for. Fewer than three would come close to go test's time limit.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/8, 3))); err != nil { // -parallel still decides
		panic(err)
	}
	localtest.Main(m)
}

// play runs a script against a cluster under load, and then checks every promise.
func play(t *testing.T, writers int, script func(*chaos.Stage)) {
	t.Helper()
	playWith(t, chaos.Config{Writers: writers}, script)
}

// playOnHealthyDisks is for tests in which a busy disk must make no writer sick.
func playOnHealthyDisks(t *testing.T, script func(*chaos.Stage)) {
	t.Helper()
	playWith(t, chaos.Config{Writers: 3, DetachDisks: true}, script)
}

// playCountingElections keeps the host from causing any: its disk makes no writer sick, and the writers have the setting
// for shared machines. That would hide a short silence of the product's own making, so each such test has a twin in the
// simulator, with the default wait.
func playCountingElections(t *testing.T, writers int, script func(*chaos.Stage)) {
	t.Helper()
	playWith(t, chaos.Config{Writers: writers, DetachDisks: true, Flags: []string{"--min-silence", minSilence.String()}}, script)
}

func playWith(t *testing.T, config chaos.Config, script func(*chaos.Stage)) {
	t.Helper()
	s := stage(t, config)
	script(s)
	if err := s.Finish().Err(); err != nil {
		t.Fatal(err)
	}
}

// stage starts a cluster under load. Its directory is kept if the test fails.
func stage(t *testing.T, config chaos.Config) *chaos.Stage {
	t.Helper()
	need.Long(t)
	t.Parallel()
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
	config.Dir, config.Readers, config.Compactors = dir, 1, 1
	config.Seed, config.Rate, config.Slack, config.Narration = 1, 0.25, time.Second, t.Output()
	if config.Features == (chaos.Features{}) {
		config.Features = featuresOf(t.Name())
	}
	s, err := chaos.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// featuresOf gives each test an undo window that its name draws. Only the tests that ask for them have the rest, which
// is costly.
func featuresOf(test string) chaos.Features {
	drawn := chaos.DrawFeatures(uint64(crc32.ChecksumIEEE([]byte(test))))
	return chaos.Features{UndoWindow: drawn.UndoWindow, Veils: drawn.Veils}
}

// shipped has every feature at once, with the default undo window.
var shipped = chaos.Features{UndoWindow: 72 * time.Hour, Veils: true, Standby: true, Ballast: true}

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

func TestRandomFaultsMeetEveryFeatureAtOnce(t *testing.T) {
	playWith(t, chaos.Config{Writers: 3, Features: shipped}, func(s *chaos.Stage) { s.Random(20 * time.Second) })
}

func TestTiersThatAreMadeAheadBesideSlowUploadsCountEveryPoint(t *testing.T) {
	playWith(t, chaos.Config{Writers: 3, Features: shipped}, func(s *chaos.Stage) {
		for range 3 {
			s.RaceTiers()
		}
	})
}
