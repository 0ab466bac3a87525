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
		warning := "This adds the writes that had reached the bucket. Those after the newest checkpoint include any whose clients were not told that they were saved."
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
		total.Objects, total.Rows, total.Untaken = total.Objects+part.Objects, total.Rows+part.Rows, total.Untaken+part.Untaken
		total.Left, total.Doubts, total.Dropped = append(total.Left, part.Left...), append(total.Doubts, part.Doubts...), append(total.Dropped, part.Dropped...)
		total.Next, more = part.Next, part.Next != 0
	}
	err := s.show(total, func() {
		verb := "Took back"
		if c.DryRun {
			verb = "Would take back"
		}
		fmt.Fprintf(s.Out, "%s %s from %s.\n", verb, count(total.Rows, "row"), count(total.Objects, "object"))
		describe := func(found *api.TakeBackResponse_Left) string { return printable(found.Key + ": " + found.Reason) }
		if len(total.Doubts) > 0 {
			printFindings(s.Out, "Of those, objects that are in doubt", uint64(len(total.Doubts)), total.Doubts, describe)
		}
		printFindings(s.Out, "Objects that are left", uint64(len(total.Left)), total.Left, describe)
		if len(total.Dropped) > 0 {
			printFindings(s.Out, "Restored files that are dropped, because their objects have been deleted since", uint64(len(total.Dropped)), total.Dropped, printable)
		}
	})
	if err == nil && total.Objects == 0 && total.Untaken > 0 {
		return exitError{errors.New("no object could be taken back"), exitAttention}
	}
	return err
}
