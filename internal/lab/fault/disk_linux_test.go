package fault

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestMain doubles as the process under test: it obeys one command a line on one file.
func TestMain(m *testing.M) {
	path := os.Getenv("FAULT_TEST_FILE")
	if path == "" {
		os.Exit(m.Run())
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println(err) {
		switch verb, text, _ := strings.Cut(lines.Text(), " "); verb {
		case "append":
			_, err = file.WriteString(text)
		case "overwrite":
			_, err = file.WriteAt([]byte(text), 0)
		case "sync":
			err = file.Sync()
		}
	}
}

type child struct {
	*exec.Cmd
	path     string
	commands io.Writer
	answers  chan string
}

func startChild(t *testing.T, disk *Disk) child {
	c := child{Cmd: exec.Command(os.Args[0]), path: filepath.Join(t.TempDir(), "file"), answers: make(chan string, 1)}
	c.Env = append(os.Environ(), "FAULT_TEST_FILE="+c.path)
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.commands, _ = c.StdinPipe()
	output, _ := c.StdoutPipe()
	if err := disk.Start(c.Cmd, filepath.Dir(c.path)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.kill)
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			c.answers <- lines.Text()
		}
	}()
	return c
}

func (c child) kill() {
	_ = c.Process.Kill()
	_ = c.Wait()
}

func (c child) do(command string) string {
	fmt.Fprintln(c.commands, command)
	return <-c.answers
}

func TestDiskSlowsFailsAndStallsSyncs(t *testing.T) {
	var disk Disk
	c := startChild(t, &disk)

	disk.Set(DiskState{Delay: 50 * time.Millisecond})
	start := time.Now()
	if answer := c.do("sync"); answer != "<nil>" || time.Since(start) < 50*time.Millisecond {
		t.Errorf("a slow sync answered %q after %v", answer, time.Since(start))
	}

	disk.Set(DiskState{Errno: syscall.ENOSPC})
	if answer := c.do("sync"); !strings.Contains(answer, "no space left") {
		t.Errorf("a full disk answered %q", answer)
	}

	disk.Set(DiskState{Stalled: true})
	fmt.Fprintln(c.commands, "sync")
	expectSilence(t, c.answers)
	disk.Set(DiskState{})
	if answer := <-c.answers; answer != "<nil>" {
		t.Errorf("a released sync answered %q", answer)
	}
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	var disk Disk
	c := startChild(t, &disk)
	for _, command := range []string{"append aaaa", "overwrite bb", "sync", "overwrite ccc", "append dddd"} {
		if answer := c.do(command); answer != "<nil>" {
			t.Fatal(answer)
		}
	}
	c.kill()
	if err := disk.LoseUnsynced(); err != nil {
		t.Fatal(err)
	}
	// A torn write keeps a part of its start.
	if left := must(os.ReadFile(c.path)); !regexp.MustCompile(`^(bb|cb|cc)aad{0,3}$`).Match(left) {
		t.Fatalf("the file holds %q", left)
	}
}
