package e2e_test

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// planningPages are those for operators that have nothing to run on one machine. Every other has a transcript.
var planningPages = []string{"operating/deploy.md", "operating/sizing.md", "operating/writers.md"}

// onlyLooks matches the commands that may be repeated until the cluster has got as far as the page says.
var onlyLooks = regexp.MustCompile(`^keelson (query|status|usage|standby$|files|history|audit|job deletes|member safe-to-stop|policy$|upgrade$)|^curl .*/(query|readyz|metrics|report|tally/logins)\b`)

// newYear is the table wind that many of the pages begin with.
var newYear = []point{
	{at: time.Unix(1767225600, 0), turbine: "t1", power: 1},
	{at: time.Unix(1767225660, 0), turbine: "t1", power: 2},
	{at: time.Unix(1767225600, 0), turbine: "t2", power: 3},
}

// scenes has each page with a transcript, and brings about the situation that the page is about.
var scenes = map[string]func(*stage){
	"start.md":                       (*stage).open,
	"reference/specs-and-values.md":  (*stage).openForTally,
	"operating/clocks.md":            (*stage).open,
	"operating/energy.md":            (*stage).open,
	"operating/grace-and-horizon.md": (*stage).open,
	"operating/lead-moves.md": func(s *stage) {
		s.openWith(local.Config{Writers: 3, Readers: 1, Flags: []string{"--min-silence", "1s"}})
	},
	"operating/overloaded.md":            (*stage).open,
	"operating/restart.md":               (*stage).open,
	"operating/backups.md":               (*stage).openWithData,
	"operating/move-the-bucket.md":       (*stage).openWithStandby,
	"operating/undo.md":                  (*stage).openWithData,
	"operating/standby.md":               (*stage).openBesideASecondBucket,
	"operating/lost-region.md":           (*stage).openWithStandby,
	"operating/monitoring.md":            (*stage).openUnderTLS,
	"operating/points-stop.md":           (*stage).openUnderTLS,
	"operating/policy-file.md":           (*stage).openWithAPolicyFile,
	"operating/usage.md":                 (*stage).openWithData,
	"operating/rehearse.md":              (*stage).openForRehearsal,
	"operating/replace-the-authority.md": func(s *stage) { s.layOut(local.Config{Writers: 1}) },
	"operating/README.md":                func(s *stage) { s.open(); s.kill("writer-2") },
	"operating/replace-a-writer.md":      func(s *stage) { s.open(); s.kill("writer-2") },
	"operating/no-leader.md":             func(s *stage) { s.open(); s.kill("writer-2", "writer-3") },
	"operating/lost-readers.md":          func(s *stage) { s.open(); s.kill("reader-1") },
	"operating/members.md":               func(s *stage) { s.open(); s.addWriters("", ""); s.check(s.WaitReady(s.ctx())) },
	"operating/bucket-down.md":           func(s *stage) { s.open(); s.Bucket.Kill() },
	"operating/dashboards.md":            func(s *stage) { s.openUnderTLS(); s.write("wind", newYear) },
	"operating/scopes.md":                func(s *stage) { s.openUnderTLS() },
	"operating/bring-your-own-data.md":   func(s *stage) { s.open(); s.upload("old/wind/2026.parquet", s.parquetOf(newYear)) },
	"operating/zones.md":                 func(s *stage) { s.openInZones("a", "a", "b") },
	"operating/lost-zone.md":             func(s *stage) { s.openInZones("a", "b", "c", "a", "b"); s.kill("writer-1", "writer-4") },
	"operating/late-maintenance.md": func(s *stage) {
		s.open()
		s.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
		s.keelson("policy", "pause", "rollup", "wind")
	},
	"operating/waiting-writer.md": func(s *stage) {
		s.open()
		s.kill("writer-1", "writer-2", "writer-3")
		s.check(s.Node("writer-1").Start())
	},
	"operating/damaged-directory.md": func(s *stage) {
		s.open()
		s.kill("writer-1", "writer-2")
		s.check(os.WriteFile(filepath.Join(s.Node("writer-1").Data, "identity.json"), []byte("?"), 0o600))
		s.check(s.Node("writer-1").Start())
	},
	"operating/cluster-does-not-form.md": func(s *stage) {
		s.layOut(local.Config{Writers: 5})
		s.check(s.StartBucket(s.ctx()))
		for _, n := range s.Nodes()[:3] {
			s.check(n.Start())
		}
	},
	"operating/credentials.md": func(s *stage) {
		s.openUnderTLS()
		s.issue("node", "writer", "--out", s.Credentials("writer"), "--valid-for", "1d")
	},
	"operating/bucket-throttles.md": func(s *stage) {
		rig := s.openBehindAProxy()
		rig.Bucket.Inject(fault.BucketFault{Status: http.StatusServiceUnavailable, Match: func(r fault.Request) bool { return strings.Contains(r.Key, "/data/") }})
		s.run(`while :; do seq -f 'table%g power=1' 50 | curl -s --data-binary @- http://127.0.0.1:7401/write; sleep 0.1; done >/dev/null &`)
	},
	"operating/lost-data-object.md": func(s *stage) {
		s.openWithData()
		s.check(s.objects().Delete(s.ctx(), []string{s.files("wind")[0].Key}))
	},
	"operating/lost-control-object.md": func(s *stage) {
		rig := s.openBehindAProxy()
		s.write("wind", newYear)
		s.denial = rig.Bucket.Inject(fault.BucketFault{Status: http.StatusForbidden, Match: func(r fault.Request) bool {
			return r.Method == http.MethodPut && strings.HasSuffix(r.Key, headKey)
		}})
		s.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	},
	"operating/restore.md": func(s *stage) {
		s.openWithData()
		s.files("wind", s.Node("reader-1"))
		s.check(s.Node("writer-2").Wipe())
		s.check(s.Node("writer-3").Wipe())
	},
	"operating/recover-older-data.md": func(s *stage) {
		s.openWithData()
		s.keelson("policy", "rollup", "wind", "--into", "wind_1s", "--window", "1s", "--delay", "2s")
		s.run("keelson backup nightly.backup").expect(s.t, 0)
		s.write("wind", []point{{at: time.Unix(1767225720, 0), turbine: "t1", power: 4}})
	},
	"operating/upgrade.md": func(s *stage) {
		b := fromTheLastRelease(s.t)
		s.openWith(local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3})
		s.switchTo(b.current, s.Nodes()...)
		s.eventually("every voter is seen on the new build", func(context.Context) error { return s.try("status").is(3, "upgrade_unfinished") })
	},
}

// cues does what each cue in a transcript says.
var cues = map[string]func(*stage){
	"Start the nodes that are down.":                  (*stage).startStopped,
	"Start two more writers.":                         (*stage).startStopped,
	"The first region is lost.":                       (*stage).loseTheRegion,
	"Start three writers on the standby.":             (*stage).startOnTheStandby,
	"Start writer-4.":                                 func(s *stage) { s.addWriters("") },
	"Start writer-6 and writer-7 in zone d.":          func(s *stage) { s.addWriters("d", "d") },
	"Stop the writers.":                               func(s *stage) { s.kill("writer-1", "writer-2", "writer-3") },
	"Restart writer-1.":                               func(s *stage) { s.check(s.Node("writer-1").Restart()) },
	"The bucket answers again.":                       func(s *stage) { s.check(s.StartBucket(s.ctx())) },
	"Allow the writers to write _keelson/head again.": func(s *stage) { s.denial.Lift() },
	"Restart writer-1 with --delete-grace 1h.": func(s *stage) {
		s.Node("writer-1").Flags = []string{"--delete-grace", "1h"}
		s.check(s.Node("writer-1").Restart())
	},
	"The token is revoked, and the gateway goes on sending to a reader for a minute.": func(s *stage) {
		s.run("echo gateway >> keelson-credentials/reader/revoked")
		s.run(`while :; do curl -s --cacert keelson-credentials/admin/ca.crt -H "Authorization: Bearer $TOKEN" --data-binary 'wind power=1' ` +
			s.Node("reader-1").URL() + "/write; sleep 1; done >/dev/null &")
		time.Sleep(time.Minute)
	},
	"The rollup is whole up to the present again.": func(s *stage) {
		present, everything := time.Now(), model.Selection{Table: "wind_1s", Span: model.AllTime()}
		s.eventually("the rollup is whole", func(ctx context.Context) error {
			listing, err := s.client().List(ctx, everything, model.Freshness{Linearizable: true})
			if err == nil && listing.Read.WholeUntil.Before(present) {
				return fmt.Errorf("it is whole until %v", listing.Read.WholeUntil)
			}
			return err
		})
	},
}

func TestTheTranscriptsOfTheManualAreTrue(t *testing.T) {
	need.Long(t)
	need.Program(t, "curl")
	t.Parallel()
	docs := os.DirFS("../docs")
	err := fs.WalkDir(docs, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		page, err := fs.ReadFile(docs, name)
		exchanges := exchangesOf(string(page))
		switch scene, known := scenes[name]; {
		case known != (len(exchanges) > 0):
			t.Errorf("%s has %d commands in transcripts, and a scene: %v", name, len(exchanges), known)
		case known:
			t.Run(entry.Name(), func(t *testing.T) {
				t.Parallel()
				(&stage{cluster: cluster{t: t}, page: string(page)}).perform(scene)
			})
		case path.Dir(name) == "operating" && !slices.Contains(planningPages, name):
			t.Errorf("the runbook %s has no transcript", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// stage is a cluster, and the shell in which a page is followed.
type stage struct {
	cluster
	page  string
	shell *shell
	// store is nil for a bucket process. second is the place that stands for the bucket in a second region.
	store  *local.Store
	second local.Store
	// actual has pairs of a text in the page's commands, and what takes its place on this cluster.
	actual []string
	// denial is a fault of the bucket that the page has the operator mend.
	denial *fault.Injection
}

func (s *stage) perform(scene func(*stage)) {
	scene(s)
	for _, e := range exchangesOf(s.page) {
		s.play(e)
	}
}

// layOut points a shell at a cluster that has yet to start.
func (s *stage) layOut(config local.Config) {
	s.cluster = cluster{localtest.NewAsShipped(s.t, config), s.t, new(atomic.Int64)}
	urls := local.URLs(s.Nodes())
	s.actual = []string{"http://127.0.0.1:7401", urls[0], "https://127.0.0.1:7401", urls[0], "s3://example-bucket/keelson", s.Store.Location()}
	s.shell = newShell(s.t, append(s.Environ(),
		"KEELSON_URL="+strings.Join(urls, ","), "KEELSON_CREDENTIALS="+s.Credentials(identity.AdminDir), "KEELSON_S3_ENDPOINT="+s.Store.URL))
}

func (s *stage) openWith(config local.Config) {
	s.layOut(config)
	s.check(s.Start(s.ctx()))
}

func (s *stage) open() { s.openWith(local.Config{Writers: 3, Readers: 1}) }

func (s *stage) openBehindAProxy() *fault.Rig {
	config := local.Config{Writers: 3}
	rig := fault.Attach(&config, fault.Layers{Bucket: true})
	s.t.Cleanup(rig.Close)
	s.openWith(config)
	return rig
}

func (s *stage) openWithData() {
	s.open()
	s.write("wind", newYear)
}

// openWithAPolicyFile saves the page's own block of YAML.
func (s *stage) openWithAPolicyFile() {
	s.openWithData()
	text := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindStringSubmatch(s.page)[1]
	s.check(os.WriteFile(filepath.Join(s.shell.dir, "policies.yaml"), []byte(text), 0o600))
}

func (s *stage) openUnderTLS() {
	s.openWith(local.Config{Writers: 1, Readers: 1, Compactors: 1, TLS: true})
	s.check(os.Symlink(filepath.Dir(s.Credentials(identity.AdminDir)), filepath.Join(s.shell.dir, "keelson-credentials")))
}

func (s *stage) openInZones(zones ...string) {
	s.layOut(local.Config{Writers: len(zones)})
	for i, n := range s.Nodes() {
		n.Flags = []string{"--zone", zones[i]}
	}
	s.check(s.Start(s.ctx()))
}

// openForRehearsal starts nothing, since the page does. It gives the page free ports, and runs its block of settings.
func (s *stage) openForRehearsal() {
	const firstPort, ports = 7500, 8
	free, release, err := local.ReservePorts(ports)
	s.check(err)
	s.t.Cleanup(release)
	s.layOut(local.Config{Writers: 1})
	for i, port := range free {
		s.actual = append(s.actual, strconv.Itoa(firstPort+i), strconv.Itoa(int(port)))
	}
	s.run(regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(s.page)[1]).expect(s.t, 0)
}

// openForTally starts only a bucket, and puts the example database on the shell's path.
func (s *stage) openForTally() {
	free, release, err := local.ReservePorts(1)
	s.check(err)
	s.t.Cleanup(release)
	s.layOut(local.Config{Writers: 1})
	s.check(s.StartBucket(s.ctx()))
	s.actual = append(s.actual, "7501", strconv.Itoa(int(free[0])))
	build := exec.CommandContext(s.t.Context(), "go", "-C", "../examples/tally", "build", "-o", s.shell.dir)
	if out, err := build.CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, out)
	}
	s.run("PATH=$PATH:$PWD")
}

func (s *stage) kill(names ...string) {
	for _, name := range names {
		s.Node(name).Kill()
	}
}

func (c cluster) startStopped() {
	for _, n := range c.Nodes() {
		if !n.Running() {
			c.check(n.Start())
		}
	}
}

func (s *stage) addWriters(zones ...string) {
	for _, zone := range zones {
		n, err := s.NewNode(model.Writer)
		s.check(err)
		n.Flags = []string{"--zone", zone}
		s.check(n.Start())
	}
}

func (s *stage) run(command string) outcome {
	s.t.Helper()
	return s.shell.run(strings.NewReplacer(s.actual...).Replace(command))
}

// play follows one step of a page. Where the page goes on with a command that was suggested, so does the test.
func (s *stage) play(e exchange) {
	s.t.Helper()
	var last outcome
	attempt := func(context.Context) error {
		last = s.run(e.command)
		if s.second.Name != "" {
			last.out = strings.ReplaceAll(last.out, s.second.Location(), secondBucket)
		}
		return e.check(last)
	}
	switch act, known := cues[e.cue]; {
	case known:
		act(s)
	case e.cue != "":
		s.t.Fatalf("nothing is known of the cue %q", e.cue)
	case onlyLooks.MatchString(e.command):
		s.eventually(e.command, attempt)
	default:
		s.check(attempt(s.ctx()))
	}
	s.actual = append(s.actual, e.suggestions(last)...)
}
