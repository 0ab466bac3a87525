package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
)

// A transcript is a block of a page that is marked "console". It has commands that begin with "$ ", each followed by
// what it prints, and cues that begin with "# ". A cue says what happens outside the shell.
var transcriptBlock = regexp.MustCompile("(?s)```console\n(.*?)```")

// varying matches what differs from run to run. All else that a transcript shows must be printed as it stands.
var varying = regexp.MustCompile(`(^\d+ )?\d{4}-\d\d-\d\dT[\d:.]+Z|\b([Ii]ndex|term|undo) \d+(,\d+)*|\bat most \S+ stale|\blinearizable|\bfor [\d.]+m?s|\bwriter-\d|\b[0-9A-Z]{26}\b`)

// suggestion matches a command that another one prints.
var suggestion = regexp.MustCompile("keelson [^`\n]+")

// exchange is a cue, or a command and the lines that it prints. In those, "..." stands for any text.
type exchange struct {
	cue, command string
	prints       []string
}

func exchangesOf(page string) (exchanges []exchange) {
	for _, block := range transcriptBlock.FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(block[1]) {
			switch line = strings.TrimSpace(line); {
			case strings.HasPrefix(line, "$ "):
				exchanges = append(exchanges, exchange{command: line[2:]})
			case strings.HasPrefix(line, "# "):
				exchanges = append(exchanges, exchange{cue: line[2:]})
			case line != "..." && line != "":
				last := &exchanges[len(exchanges)-1]
				last.prints = append(last.prints, line)
			}
		}
	}
	return exchanges
}

func plain(line string) string {
	return varying.ReplaceAllString(strings.Join(strings.Fields(line), " "), "?")
}

func lineFits(shown, printed string) bool {
	pattern := strings.NewReplacer(` \.\.\.$`, `( .*)?$`, `\.\.\.`, `.*`).Replace("^" + regexp.QuoteMeta(plain(shown)) + "$")
	return regexp.MustCompile(pattern).MatchString(plain(printed))
}

// check demands the exchange's lines, in their order. A command may fail only if the page shows its error.
func (s exchange) check(o outcome) error {
	const needsAPerson = 3
	wanted := s.prints
	for line := range strings.Lines(o.out) {
		if len(wanted) > 0 && lineFits(wanted[0], line) {
			wanted = wanted[1:]
		}
	}
	showsError := slices.ContainsFunc(s.prints, func(line string) bool { return strings.HasPrefix(line, "keelson: ") })
	if len(wanted) > 0 || o.code != 0 && o.code != needsAPerson && !showsError {
		return fmt.Errorf("%s exits with %d, and lacks %q:\n%s", s.command, o.code, wanted, o.out)
	}
	return nil
}

// suggestions pairs each command that the page shows as suggested with the one that was printed in its place.
func (s exchange) suggestions(o outcome) (pairs []string) {
	printed := suggestion.FindAllString(o.out, -1)
	for _, shown := range suggestion.FindAllString(strings.Join(s.prints, "\n"), -1) {
		if i := slices.IndexFunc(printed, func(command string) bool { return plain(command) == plain(shown) }); i >= 0 {
			pairs, printed = append(pairs, shown, printed[i]), printed[i+1:]
		}
	}
	return pairs
}

func TestATranscriptThatIsOutOfDateIsCaught(t *testing.T) {
	s := exchangesOf("```console\n$ keelson query\nSUM\n4 (index 7)\n...\nDone. ...\n```")[0]
	for printed, fits := range map[outcome]bool{
		{out: "SUM\n4   (index 91)\nmore\nDone. Bye."}: true,
		{out: "SUM\n4 (index 7)\nDone.", code: 1}:      false,
		{out: "SUM\n5 (index 7)\nDone."}:               false,
		{out: "4 (index 7)\nSUM\nDone. Bye."}:          false,
		{out: "SUM\n4 (index 7)"}:                      false,
	} {
		if err := s.check(printed); (err == nil) != fits {
			t.Errorf("%+v: %v", printed, err)
		}
	}
}

// shell is one bash in an empty directory, with the keelson program on its path. It keeps its variables and its
// background jobs from one command to the next, as a reader's terminal does.
type shell struct {
	t           *testing.T
	dir, output string
	commands    io.Writer
	codes       *os.File
}

func newShell(t *testing.T, env []string) *shell {
	t.Helper()
	check := cluster{t: t}.check
	bin := t.TempDir()
	self, err := os.Executable()
	check(err)
	check(os.Symlink(self, filepath.Join(bin, "keelson")))

	sh := &shell{t: t, dir: t.TempDir(), output: filepath.Join(bin, "output")}
	bash := exec.CommandContext(t.Context(), "bash")
	bash.Dir, bash.Env = sh.dir, slices.Concat(env, []string{"PATH=" + bin + ":" + os.Getenv("PATH")})
	bash.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	bash.Cancel = func() error { return syscall.Kill(-bash.Process.Pid, syscall.SIGKILL) }
	sh.commands, err = bash.StdinPipe()
	check(err)
	codes, err := bash.StdoutPipe()
	check(err)
	sh.codes = codes.(*os.File)
	check(bash.Start())
	t.Cleanup(func() { _ = bash.Wait() }) // It has been killed by then.

	// If the test itself is killed, the shell's input ends, and the shell takes its jobs with it.
	sh.run(`trap 'kill -9 $(jobs -p)' EXIT`)
	return sh
}

func (sh *shell) run(command string) (o outcome) {
	sh.t.Helper()
	check := cluster{t: sh.t}.check
	_, err := fmt.Fprintf(sh.commands, "{ %s\n} </dev/null >'%s' 2>&1; echo $?\n", command, sh.output)
	check(err)
	check(sh.codes.SetReadDeadline(time.Now().Add(localtest.Patience)))
	if _, err := fmt.Fscanln(bufio.NewReader(sh.codes), &o.code); err != nil {
		sh.t.Fatalf("%s did not end: %v", command, err)
	}
	printed, err := os.ReadFile(sh.output)
	check(err)
	o.out = string(printed)
	return o
}
