package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/api"
)

type takeBackCommand struct {
	DryRun bool `short:"n" help:"Report what would be added, and change nothing."`
	Yes    bool `short:"y" help:"Do not ask."`
	remote
}

func (c *takeBackCommand) Run(ctx context.Context, s *session) error {
	if !c.DryRun {
		warning := "This adds every write that had reached the bucket, including any that its client was not told was saved."
		if err := s.confirm(ctx, c.Yes, warning, "take"); err != nil {
			return unchanged(err)
		}
	}
	total := &api.TakeBackResponse{}
	for more := true; more; {
		part, err := call(ctx, s, s.Recovery.TakeBack, &api.TakeBackRequest{From: total.Next, DryRun: c.DryRun})
		if err != nil {
			return fmt.Errorf("it stopped after %s, and is safe to run again: %w", count(total.Objects, "object"), err)
		}
		total.Objects, total.Rows, total.Left = total.Objects+part.Objects, total.Rows+part.Rows, append(total.Left, part.Left...)
		total.Next, more = part.Next, part.Next != 0
	}
	err := s.show(total, func() {
		verb := "Took back"
		if c.DryRun {
			verb = "Would take back"
		}
		fmt.Fprintf(s.Out, "%s %s from %s.\n", verb, count(total.Rows, "row"), count(total.Objects, "object"))
		printFindings(s.Out, "Objects that are left", uint64(len(total.Left)), total.Left, func(left *api.TakeBackResponse_Left) string {
			return printable(left.Key + ": " + left.Reason)
		})
	})
	if err == nil && total.Objects == 0 && len(total.Left) > 0 {
		return exitError{errors.New("no object could be taken back"), exitAttention}
	}
	return err
}
