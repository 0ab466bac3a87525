package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// guard holds the flags of the commands that destroy data. No variable sets them.
type guard struct {
	DryRun bool `short:"n" help:"Report the tables, files and rows that would be affected, and change nothing."`
	Yes    bool `short:"y" help:"Do not ask, even if much data is affected."`
	Erase  bool `help:"Make it final at once, so that it cannot be undone, and its rows are removed without waiting for the undo window."`
}

// rehearsal is the answer to a dry run.
type rehearsal interface {
	proto.Message
	GetImpact() *api.Impact
}

// impactsOf returns the impact on the table that a change names, and then on the rollups that it reaches.
func impactsOf(answer rehearsal) []*api.Impact {
	impacts := []*api.Impact{answer.GetImpact()}
	if reaching, ok := answer.(interface{ GetRollups() []*api.Impact }); ok {
		impacts = append(impacts, reaching.GetRollups()...)
	}
	return impacts
}

// allows reports whether a change to a table is to go ahead. It rehearses the change, and asks
// before one that is large, of a size that is not known, or to be final at once.
func (g guard) allows(ctx context.Context, s *session, r *retriable, table, change string, rehearse func() (rehearsal, error)) (bool, error) {
	answer, err := rehearse()
	if !g.DryRun && r.mayHaveCaused(err) {
		return true, nil // only the change itself can get the first answer
	}
	if err != nil {
		return false, unchanged(err)
	}
	impacts := impactsOf(answer)
	if !slices.ContainsFunc(impacts, func(i *api.Impact) bool { return i.GetTableFiles() > 0 }) {
		noteNoFiles(s, table, answer)
	}
	summary := fmt.Sprintf("%s affects %s.", change, describeImpact(impacts[0]))
	if len(impacts) > 1 && impacts[0].Files == 0 {
		summary = fmt.Sprintf("%s takes no row from %s itself.", change, printable(table))
	}
	for _, rollup := range impacts[1:] {
		summary += fmt.Sprintf("\nIt reaches the rollup %s, where it affects %s.", printable(rollup.Table), describeImpact(rollup))
	}
	window := answer.GetImpact().GetUndoWindow()
	if window == nil {
		fmt.Fprintln(s.Err, "Note: this build can undo no order that is given before `keelson upgrade finish`.")
	}
	outlook := fmt.Sprintf("It can be undone for %s.", formatDuration(window.AsDuration()))
	if g.Erase || window.AsDuration() == 0 {
		outlook = "It is final at once, and cannot be undone."
	}
	switch {
	case g.DryRun:
		return false, s.showf(answer, "%s Nothing was changed.", summary)
	case g.Yes || !answer.GetImpact().GetLarge() && !g.Erase:
		return true, nil
	case !s.Interactive && g.Erase:
		return false, unchanged(fmt.Errorf("%s %s Confirm it with --yes", summary, outlook))
	case !s.Interactive:
		return false, unchanged(fmt.Errorf("%s That is a large change: confirm it with --yes", summary))
	}
	fmt.Fprintf(s.Err, "%s\n%s Type the table's name to go ahead: ", summary, outlook)
	if readLine(ctx, s.Console) != table {
		return false, unchanged(errors.New("it was not confirmed"))
	}
	return true, nil
}

// noteNoFiles keeps a user from believing that a delete or a drop has reached the tables which a pattern matches.
func noteNoFiles(s *session, table string, answer rehearsal) {
	_, isRetention := answer.(*api.SetRetentionResponse)
	switch {
	case !strings.Contains(table, tables.Wildcard):
		fmt.Fprintf(s.Err, "Note: table %q has no files. `keelson files` lists the tables that do.\n", table)
	case !isRetention:
		fmt.Fprintf(s.Err, "Note: table %q has no files, and this reaches no table that it matches as a pattern.\n", table)
	}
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
	switch match := i.GetMatch(); {
	case match.GetComplete():
		text += fmt.Sprintf(": %d of its %s", match.Rows, count(i.TableRows, "row"))
	case i.GetRows() > 0:
		text += fmt.Sprintf(": up to %d of its %s", i.Rows, count(i.TableRows, "row"))
	}
	return text
}
