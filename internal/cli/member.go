package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// statusInterval is how often a command that waits for a member asks again.
const statusInterval = 200 * time.Millisecond

type memberCommand struct {
	List       memberList       `cmd:"" default:"1" help:"List every member."`
	SafeToStop memberSafeToStop `cmd:"" help:"Exit with 0 if the other voters could save changes without a member, and 3 if not. A bare majority also needs the bucket."`
	Priority   memberPriority   `cmd:"" help:"Say how much a writer is wanted as the leader. Among healthy writers, the highest leads."`
	Replace    memberReplace    `cmd:"" help:"Replace a writer with a new one that you have started."`
	Remove     memberRemove     `cmd:"" help:"Remove a member for good, unless the majority needs it."`
	remote
}

// awaitStatus asks for the status until it meets want, and after limit returns want's complaint.
func (s *session) awaitStatus(ctx context.Context, limit time.Duration, want func(*api.GetStatusResponse) error) (*api.GetStatusResponse, error) {
	for deadline := time.Now().Add(limit); ; time.Sleep(statusInterval) {
		status, err := s.status(ctx)
		if err != nil {
			return nil, err
		}
		if err = want(status); err == nil || time.Now().After(deadline) {
			return status, err
		}
	}
}

// member looks a name up. While a writer's new disk replaces its old one, it finds the voter.
func member(status *api.GetStatusResponse, name string) (found *api.Member, err error) {
	for _, m := range status.Members {
		if m.Name == name && (found == nil || m.Voter) {
			found = m
		}
	}
	switch {
	case found != nil:
		return found, nil
	case status.Waiting != "":
		return nil, fmt.Errorf("%s knows of no member %q, but is not ready: %s", printable(status.Name), name, printable(status.Waiting))
	}
	return nil, fmt.Errorf("no member is named %q", name)
}

type memberList struct{}

func (memberList) Run(ctx context.Context, s *session) error {
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	return s.show(status, func() { printMembers(s.Out, status, status.Members) })
}

func printMembers(out io.Writer, status *api.GetStatusResponse, members []*api.Member) {
	rows := newTable(out, "NAME", "ROLE", "STANDING", "STATE", "STALE BY", "ADDRESS")
	for _, m := range members {
		stale := ""
		if bound := stalenessOf(m); bound != model.UnknownStaleness {
			stale = formatDuration(roughly(bound))
		}
		seat := standing(status, m)
		if m.Priority != nil && *m.Priority != roster.DefaultPriority {
			seat += fmt.Sprintf(", priority %d", *m.Priority)
		}
		place := m.Address
		if zone := m.Report.GetZone(); zone != "" {
			place += " in " + zone
		}
		rows.row(m.Name, m.Role, seat, condition(m.Report), stale, place)
	}
	rows.flush()
}

// stalenessOf is how far a member lags. A count of entries would mostly show the age of its report.
func stalenessOf(m *api.Member) time.Duration {
	if !m.Report.GetLive() || m.Report.Staleness == nil {
		return model.UnknownStaleness
	}
	return m.Report.Staleness.AsDuration()
}

func standing(status *api.GetStatusResponse, m *api.Member) string {
	switch {
	case !m.Voter && m.Report.GetLeaving():
		return "leaving"
	case !m.Voter:
		return "learner"
	case m.Name == status.Leader:
		return "leader"
	}
	return "voter"
}

func condition(r *api.Report) string {
	switch {
	case r == nil:
		return "no news"
	case !r.Live:
		return "down, heard " + formatDuration(roughly(r.Silence.AsDuration())) + " ago"
	case r.Health.GetSick() != "":
		return "sick: " + r.Health.Sick
	}
	return cmp.Or(doubtAbout(r), "up")
}

type memberSafeToStop struct {
	Name string        `arg:"" help:"The member's name."`
	Wait time.Duration `placeholder:"DURATION" help:"Wait up to this long for it to become safe."`
}

// checkFresh fails while a writer's word that it may write the ledger can be old.
func checkFresh(status *api.GetStatusResponse) error {
	if status.Rested {
		return exitError{errors.New("the writers have been idle, and have yet to try the bucket again"), exitAttention}
	}
	return nil
}

func (c *memberSafeToStop) Run(ctx context.Context, s *session) error {
	judge := func(status *api.GetStatusResponse) error {
		m, err := member(status, c.Name)
		if err != nil || m.SafeToStop {
			return err
		}
		return exitError{fmt.Errorf("%s is not safe to stop: the others are not known to save without it (%s)", c.Name, describeVoters(status)), exitAttention}
	}
	status, verdict := s.awaitStatus(ctx, c.Wait, judge)
	if status.GetRested() {
		if _, err := s.awaitStatus(ctx, 4*timers.Waking, checkFresh); err != nil {
			return err
		}
		status, verdict = s.awaitStatus(ctx, c.Wait, judge)
	}
	if status == nil {
		return verdict
	}
	m, err := member(status, c.Name)
	if err != nil {
		return err
	}
	return errors.Join(verdict, s.show(m, func() {
		if m.SafeToStop {
			fmt.Fprintf(s.Out, "%s is safe to stop.\n", c.Name)
		}
		if zones := m.CriticalZonesWithout; len(zones) > 0 {
			fmt.Fprintf(s.Out, "While it is away, %s.\n", describeCritical(zones))
		}
	}))
}

func describeVoters(status *api.GetStatusResponse) string {
	var voters int
	var down, doubts []string
	for _, m := range status.Members {
		if m.Voter {
			voters++
			if !m.Report.GetLive() {
				down = append(down, m.Name)
			} else if doubt := doubtAbout(m.Report); doubt != "" {
				doubts = append(doubts, m.Name+": "+doubt)
			}
		}
	}
	text := fmt.Sprintf("%d of %s up", voters-len(down), count(voters, "voter"))
	if len(down) > 0 {
		slices.Sort(down)
		text += "; down: " + strings.Join(down, ", ")
	}
	return strings.Join(append([]string{text}, doubts...), "; ")
}

// doubtAbout says why a live writer may not stand in for another, if it has said why.
func doubtAbout(r *api.Report) string {
	switch {
	case r.Leaving:
		return "stopping"
	case len(r.Unheard) > 0:
		return "cut off from " + strings.Join(r.Unheard, ", ")
	case r.LedgerFails:
		return "no ledger"
	case r.EpochInDoubt:
		return "waiting for the bucket to show its epoch"
	}
	return ""
}

type memberPriority struct {
	Name     string `arg:"" help:"The writer's name."`
	Priority uint32 `arg:"" help:"The default is 1. With 0, it leads only if no other writer is healthy."`
	retriable
}

func (c *memberPriority) Run(ctx context.Context, s *session) error {
	request := &api.SetPriorityRequest{Id: c.id(), Name: c.Name, Priority: c.Priority}
	return order(ctx, s, &c.retriable, s.Cluster.SetPriority, request, fmt.Sprintf("%s has priority %d", c.Name, c.Priority))
}

type memberRemove struct {
	Name string `arg:"" help:"The member's name."`
}

func (c *memberRemove) Run(ctx context.Context, s *session) error {
	removed, err := call(ctx, s, s.Cluster.RemoveMember, &api.RemoveMemberRequest{Name: c.Name})
	if err != nil {
		return err
	}
	return s.showf(removed, "Removed %s, at index %d.", c.Name, removed.Index)
}

type memberReplace struct {
	Old  string        `arg:"" help:"The writer that leaves. It may be dead or running."`
	New  string        `arg:"" help:"The writer that takes its place."`
	Wait time.Duration `default:"10m" help:"How long the new writer may take to catch up."`
}

// Run removes the old writer only once the new one votes, so the cluster is never left weaker
// than it was, wherever the command is interrupted.
func (c *memberReplace) Run(ctx context.Context, s *session) error {
	if c.Old == c.New {
		return usageError("a writer that starts under the same name with an empty directory replaces itself, with no command")
	}
	status, err := s.awaitStatus(ctx, min(c.Wait, s.Timeout), c.knowsOfOld)
	if err != nil {
		return err
	}
	if _, err := writer(status, c.Old); err != nil {
		return err
	}
	fmt.Fprintf(s.Err, "Waiting until %s has caught up and votes.\n", c.New)
	if _, err := s.awaitStatus(ctx, c.Wait, c.newWriterVotes); err != nil {
		return fmt.Errorf("%s was not removed: %w", c.Old, err)
	}
	removed, err := call(ctx, s, s.Cluster.RemoveMember, &api.RemoveMemberRequest{Name: c.Old})
	if err != nil {
		return err
	}
	return s.showf(removed, "%s has replaced %s, at index %d.", c.New, c.Old, removed.Index)
}

// knowsOfOld fails if the node cannot tell yet whether the old writer is a member. It may be the new one, which has just started.
func (c *memberReplace) knowsOfOld(status *api.GetStatusResponse) error {
	if _, err := member(status, c.Old); status.Waiting != "" {
		return err
	}
	return nil
}

func (c *memberReplace) newWriterVotes(status *api.GetStatusResponse) error {
	m, err := writer(status, c.New)
	if err == nil && (!m.Voter || !m.Report.GetLive() || m.Report.Leaving) {
		return fmt.Errorf("%s is not yet a live voter", c.New)
	}
	return err
}

func writer(status *api.GetStatusResponse, name string) (*api.Member, error) {
	m, err := member(status, name)
	if err == nil && m.Role != string(model.Writer) {
		return nil, fmt.Errorf("%s is a %s, not a writer", name, m.Role)
	}
	return m, err
}
