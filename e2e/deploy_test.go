package e2e_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// readFiles returns the text of the repository's files that match the patterns, by path.
func readFiles(t *testing.T, patterns ...string) map[string]string {
	t.Helper()
	texts := map[string]string{}
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join("..", pattern))
		if len(paths) == 0 {
			t.Fatalf("no file matches %s", pattern)
		}
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			texts[path] = string(text)
		}
	}
	return texts
}

func TestDeploymentsSetOnlyVariablesThatANodeReads(t *testing.T) {
	helpOf := func(command string) string { return run(t, nil, os.Args[0], command, "--help").expect(t, 0).out }
	ofNode, ofMirror := helpOf("serve"), helpOf("mirror")
	for path, text := range readFiles(t, "deploy/Dockerfile", "deploy/systemd/*", "deploy/kubernetes/*") {
		help := ofNode
		if strings.Contains(filepath.Base(path), "mirror") {
			help = ofMirror
		}
		for _, variable := range regexp.MustCompile(`KEELSON_[A-Z0-9_]+`).FindAllString(text, -1) {
			if !strings.Contains(help, "($"+variable+")") {
				t.Errorf("%s sets %s", path, variable)
			}
		}
	}
}

func TestANodeRunsOnVariablesAlone(t *testing.T) {
	c := localtest.Start(t, local.Config{Writers: 1, TLS: true, Launch: func(_ *local.Process, cmd *exec.Cmd) error {
		for i := 2; i < len(cmd.Args); i += 2 {
			variable := "KEELSON" + strings.ToUpper(strings.ReplaceAll(cmd.Args[i][1:], "-", "_"))
			cmd.Env = append(cmd.Env, variable+"="+cmd.Args[i+1])
		}
		cmd.Args = cmd.Args[:2]
		return cmd.Start()
	}})
	cluster{c, t, new(atomic.Int64)}.try("status").expect(t, 0, "writer-1", "1 of 1 voter up")
}

func TestTheSystemdUnitIsValid(t *testing.T) {
	analyze := need.Program(t, "systemd-analyze")
	for path, text := range readFiles(t, "deploy/systemd/*.service") {
		if !strings.Contains(text, "\nRestart=always\n") {
			t.Errorf("%s would leave its program down after SIGHUP or SIGPIPE", path)
		}
		unit := filepath.Join(t.TempDir(), filepath.Base(path))
		if err := os.WriteFile(unit, []byte(strings.Replace(text, "/usr/local/bin/keelson", analyze, 1)), 0o644); err != nil {
			t.Fatal(err)
		}
		// A directive that is not understood is only a warning, which names the unit.
		if o := run(t, nil, analyze, "verify", unit).expect(t, 0); strings.Contains(o.err, filepath.Base(path)) {
			t.Error(o.err)
		}
	}
}
