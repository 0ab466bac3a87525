package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

type upgradeCommand struct {
	Show   upgradeShow   `cmd:"" default:"1" help:"Show the cluster's level, and each member's build and the levels that it supports."`
	Finish upgradeFinish `cmd:"" help:"Raise the level, for good, once every member runs the new build."`
	remote
}

type upgradeShow struct{}

func (upgradeShow) Run(ctx context.Context, s *session) error {
	upgrade, err := s.upgrade(ctx)
	if err != nil {
		return err
	}
	return s.show(upgrade, func() {
		fmt.Fprintf(s.Out, "The cluster is at level %d.\n\n", upgrade.Level)
		rows := newTable(s.Out, "NAME", "ROLE", "STATE", "BUILD", "SUPPORTS")
		for _, m := range upgrade.Members {
			version, supports := "unknown", ""
			if build := m.Report.GetBuild(); build != nil {
				version, supports = cmp.Or(build.Version, "unnamed"), fmt.Sprint("up to level ", build.NewestLevel)
			}
			rows.row(m.Name, m.Role, condition(m.Report), version, supports)
		}
		rows.flush()
		if newest := newestSupported(upgrade); newest > upgrade.Level {
			fmt.Fprintf(s.Out, "\nOnce every member supports level %d, run `keelson upgrade finish`. Until then you can roll back.\n", newest)
		}
	})
}

func newestSupported(upgrade *api.Upgrade) (newest uint32) {
	for _, m := range upgrade.Members {
		newest = max(newest, m.Report.GetBuild().GetNewestLevel())
	}
	return newest
}

// upgrade returns the level and the members.
func (s *session) upgrade(ctx context.Context) (*api.Upgrade, error) {
	status, err := s.status(ctx)
	if err != nil {
		return nil, err
	}
	if len(status.Members) == 0 {
		return nil, fmt.Errorf("%s does not know the cluster yet: %s", status.Name, status.Waiting)
	}
	return &api.Upgrade{Level: status.Level, Members: status.Members}, nil
}

// finishPause spaces the reports of a finish that is not done yet.
const finishPause = time.Second

type upgradeFinish struct {
	Yes bool `short:"y" help:"Do not ask."`
}

func (c *upgradeFinish) Run(ctx context.Context, s *session) error {
	upgrade, err := s.upgrade(ctx)
	if err != nil {
		return unchanged(err)
	}
	newest := newestSupported(upgrade)
	if newest <= upgrade.Level {
		newest = uint32(level.Newest) // Perhaps this program has been installed, and no node restarted on it.
	}
	if newest > upgrade.Level {
		// The node checks again. This names the members before the question, and when the node is itself too old.
		if old := olderThan(newest, upgrade); len(old) > 0 {
			return unchanged(fmt.Errorf("the cluster cannot rise to level %d: on an older build: %s", newest, strings.Join(old, ", ")))
		}
		warning := fmt.Sprintf("This raises the cluster to level %d for good: no older build can run it after that.", newest)
		if upgrade.Level < uint32(level.Seven) {
			warning += " No order that has been given so far can then be undone, even within the delete grace."
		}
		if err := s.confirm(ctx, c.Yes, warning, "finish"); err != nil {
			return unchanged(err)
		}
	}
	finished, err := s.awaitFinish(ctx, upgrade.Members)
	switch {
	case api.RefusalIn(err) != nil:
		return unchanged(err)
	case err != nil:
		return fmt.Errorf("the outcome is unknown, and the command is safe to run again: %w", err)
	case finished.Level == upgrade.Level:
		return s.show(finished, func() {
			fmt.Fprintf(s.Out, "The cluster is already at level %d.\n", finished.Level)
			s.adviseVouching(finished.Doubted)
		})
	}
	return s.show(finished, func() {
		fmt.Fprintf(s.Out, "The cluster is at level %d, from index %d.\n", finished.Level, finished.Index)
		if upgrade.Level < uint32(level.Seven) {
			fmt.Fprintln(s.Err, "Deletes, drops and shorter retentions now remove their rows only after the undo window, which is 72h by default. "+
				"To have them removed at once as before, give an order with --erase, or start the writers with --undo-window 0s.")
		}
		s.adviseVouching(finished.Doubted)
	})
}

func (s *session) adviseVouching(doubted []*api.DoubtedSpan) {
	var commands []string
	for _, d := range doubted {
		commands = append(commands, hint.Command("policy", "vouch", d.Table, "--from", formatCell(d.MinTime.AsTime()), "--to", formatCell(d.MaxTime.AsTime())))
	}
	printCommands(s.Out, "Some windows of earlier releases may count strings as zeros, or deleted points, so InfluxQL refuses what depends on that.\n"+
		"If you know that they do neither, and lack no points, run:", commands)
}

// awaitFinish repeats the finish for as long as the writer is checking old files.
func (s *session) awaitFinish(ctx context.Context, members []*api.Member) (*api.FinishUpgradeResponse, error) {
	for {
		finished, err := s.finishUpgrade(ctx, members)
		if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Conflict {
			return finished, err
		}
		fmt.Fprintf(s.Err, "Waiting: %v.\n", err)
		if !machine.Sleep(ctx, finishPause) {
			return nil, err
		}
	}
}

// finishUpgrade needs a writer, so it tries the voters after the given nodes, which may be readers.
func (s *session) finishUpgrade(ctx context.Context, members []*api.Member) (*api.FinishUpgradeResponse, error) {
	finished, err := call(ctx, s, s.Cluster.FinishUpgrade, &api.FinishUpgradeRequest{})
	if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Unreachable {
		return finished, err
	}
	var voters []string
	for _, m := range members {
		if m.Voter {
			voters = append(voters, m.Address)
		}
	}
	writers, err := s.writersAt(voters...)
	if err != nil {
		return nil, err
	}
	defer writers.Close()
	return call(ctx, writers, writers.Cluster.FinishUpgrade, &api.FinishUpgradeRequest{})
}

// olderThan names the members that are known not to support a level, if they vote or are live.
func olderThan(newest uint32, upgrade *api.Upgrade) (names []string) {
	for _, m := range upgrade.Members {
		if build := m.Report.GetBuild(); (m.Voter || m.Report.GetLive()) && build != nil && build.NewestLevel < newest {
			names = append(names, m.Name)
		}
	}
	return names
}
