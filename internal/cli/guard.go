package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
)

// guard holds the flags of the commands that destroy data. No variable sets them.
type guard struct {
	DryRun bool `short:"n" help:"Report the files and bytes that would be affected, and change nothing."`
	Yes    bool `short:"y" help:"Do not ask, even if much data is affected."`
}

// rehearsal is the answer to a dry run.
type rehearsal interface {
	proto.Message
	GetImpact() *api.Impact
}

// allows reports whether a change to a table is to go ahead. It rehearses the change, and asks
// before a large one.
func (g guard) allows(ctx context.Context, s *session, table, change string, rehearse func() (rehearsal, error)) (bool, error) {
	answer, err := rehearse()
	if err != nil {
		return false, unchanged(err)
	}
	if answer.GetImpact().GetTableFiles() == 0 {
		fmt.Fprintf(s.Err, "Note: table %q has no files. `keelson files` lists the tables that do.\n", table)
	}
	summary := fmt.Sprintf("%s affects %s.", change, describeImpact(answer.GetImpact()))
	switch {
	case g.DryRun:
		return false, s.showf(answer, "%s Nothing was changed.", summary)
	case g.Yes || !answer.GetImpact().GetLarge():
		return true, nil
	case !s.Interactive:
		return false, unchanged(fmt.Errorf("%s That is a large change: confirm it with --yes", summary))
	}
	fmt.Fprintf(s.Err, "%s\nThis cannot be undone. Type the table's name to go ahead: ", summary)
	if readLine(ctx, s.Console) != table {
		return false, unchanged(errors.New("it was not confirmed"))
	}
	return true, nil
}

// confirm has the user type a word, unless --yes was given.
func (c *Console) confirm(ctx context.Context, yes bool, warning, word string) error {
	switch {
	case yes:
		return nil
	case !c.Interactive:
		return fmt.Errorf("%s Confirm it with --yes", warning)
	}
	fmt.Fprintf(c.Err, "%s Type %s to go ahead: ", warning, word)
	if readLine(ctx, c) != word {
		return errors.New("it was not confirmed")
	}
	return nil
}

// readLine returns what the user types next, or nothing once ctx has ended.
func readLine(ctx context.Context, console *Console) string {
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(console.In).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		return line
	case <-ctx.Done():
		return ""
	}
}

func describeImpact(i *api.Impact) string {
	text := fmt.Sprintf("%d of the table's %s (%s of %s)",
		i.GetFiles(), count(i.GetTableFiles(), "file"), formatBytes(i.GetBytes()), formatBytes(i.GetTableBytes()))
	if i.GetPartialFiles() > 0 {
		text += fmt.Sprintf(", %d of them only in part", i.PartialFiles)
	}
	return text
}
