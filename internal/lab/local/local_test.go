package local

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// scripted lays out one writer whose binary is a shell script.
func scripted(t *testing.T, script string) (*Cluster, *Node) {
	binary := filepath.Join(t.TempDir(), "script")
	if err := os.WriteFile(binary, []byte(script), 0o644); err != nil {
		t.Fatal(err)
	}
	c, err := New(Config{Dir: t.TempDir(), Writers: 1, Launch: func(_ *Process, cmd *exec.Cmd) error {
		cmd.Path, cmd.Args = "/bin/sh", []string{"sh", binary}
		return cmd.Start()
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c, c.Nodes(model.Writer)[0]
}

func TestAPortStaysReservedWhileNothingListens(t *testing.T) {
	var first, second ports
	address, err := first.reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer first.release()
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := second.lock(resolved.Port); err == nil {
		t.Errorf("a second cluster took %s", address)
	}
}

func TestANodeThatEndsIsReportedWithItsLog(t *testing.T) {
	_, n := scripted(t, "echo the disk is full; exit 7")
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	err := n.WaitReady(context.Background())
	if err == nil || !strings.Contains(err.Error(), "exit status 7") || !strings.Contains(err.Error(), "the disk is full") {
		t.Errorf("got %v", err)
	}
}

func TestCloseEndsAFrozenNodeForGood(t *testing.T) {
	c, n := scripted(t, "while :; do :; done") // The PATH may have no sleep.
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	if n.Start() == nil {
		t.Error("a running node started a second time")
	}
	n.Freeze()
	c.Close()
	if n.Running() || n.Start() == nil {
		t.Error("the node outlived its cluster")
	}
}

func TestChildrenNeverSeeTheUsersOwnCluster(t *testing.T) {
	t.Setenv("AWS_SESSION_TOKEN", "production")
	t.Setenv("KEELSON_CREDENTIALS", "production")
	c, _ := scripted(t, "")
	if slices.ContainsFunc(c.Environ(), func(pair string) bool { return strings.HasSuffix(pair, "=production") }) {
		t.Error("the user's settings reach the children")
	}
}
