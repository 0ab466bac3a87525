package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// worstShown keeps the status on one screen: of each long list it shows this many, worst first.
const worstShown = 4

type statusCommand struct{ remote }

func (statusCommand) Help() string {
	return "It exits with 3 when something needs a person, and with 1 when no node answers."
}

func (statusCommand) Run(ctx context.Context, s *session) error {
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	status.Problems = append(status.Problems, s.credentialProblems(ctx, status)...)
	if err := s.show(status, func() {
		printLead(s.Out, status)
		printFleet(s.Out, status)
		printMaintenance(s.Out, status)
		printProblems(s.Out, status.Problems)
	}); err != nil || len(status.Problems) == 0 {
		return err
	}
	return exitError{fmt.Errorf("%s for a person to look at", count(len(status.Problems), "problem")), exitAttention}
}

func printLead(out io.Writer, status *api.GetStatusResponse) {
	lead := fmt.Sprintf("none (term %d)", status.Term)
	if status.Leader != "" {
		lead = fmt.Sprintf("%s, term %d", status.Leader, status.Term)
		if i := slices.IndexFunc(status.Terms, func(t *api.Term) bool { return t.Term == status.Term }); i >= 0 {
			lead += fmt.Sprintf(", for %s: %s", formatDuration(age(status.Terms[i].Since)), status.Terms[i].Reason)
		}
	}
	voters := "no news; ask a writer"
	if spare := status.FailureTolerance; spare != nil && *spare < 0 {
		voters = describeVoters(status) + "; no majority"
	} else if spare != nil {
		voters = fmt.Sprintf("%s; %d more can fail", describeVoters(status), *spare)
	}
	read := &api.Read{Index: status.AppliedIndex, Term: status.Term, Staleness: status.Staleness}
	rows := newTable(out)
	rows.row("Leader", lead)
	rows.row("Voters", voters)
	if zones := describeZones(status); zones != "" {
		rows.row("Zones", zones)
	}
	if status.Level != 0 && status.Level < status.NewestLevel {
		rows.row("Level", fmt.Sprintf("%d until `keelson upgrade finish`, which raises it to %d", status.Level, status.NewestLevel))
	}
	if s := status.Settings; s != nil {
		rows.row("Settings", fmt.Sprintf("delete grace %s, id horizon %s, undo window %s",
			formatDuration(s.DeleteGrace.AsDuration()), formatDuration(s.IdHorizon.AsDuration()), formatDuration(s.UndoWindow.AsDuration())))
	}
	if status.Archive != nil {
		rows.row("Archive", describeArchive(status))
	}
	for _, standby := range status.Standbys {
		rows.row("Standby", standby.Name+": "+describeStandby(standby))
	}
	rows.row("Catalog", count(status.Files, "file")+"; "+describeCollection(status.Work))
	if n := len(status.Runs); n > 0 {
		last := status.Runs[n-1]
		rows.row("Landed", fmt.Sprintf("%s of %s, %s ago", last.Kind, last.Table, formatDuration(age(last.Landed))))
	}
	rows.row("Seen by", fmt.Sprintf("%s (%s)", status.Name, describeRead(read.Model())))
	rows.flush()
}

func describeArchive(status *api.GetStatusResponse) string {
	text := "not begun yet"
	if a := status.Archive; a.Index != 0 {
		text = fmt.Sprintf("up to index %d, at most %s behind", a.Index, formatDuration(roughly(a.Lag.AsDuration())))
	}
	if status.Settings.GetArchiveCommits() {
		text += "; every commit waits for it"
	}
	return text
}

// printFleet shows every writer, and those of the other members that are down or furthest behind.
func printFleet(out io.Writer, status *api.GetStatusResponse) {
	var writers, learners []*api.Member
	for _, m := range status.Members {
		if m.Role == string(model.Writer) {
			writers = append(writers, m)
		} else {
			learners = append(learners, m)
		}
	}

	fmt.Fprintln(out)
	shown := worst(learners, stalenessOf)
	printMembers(out, status, slices.Concat(writers, shown))
	printRest(out, len(learners)-len(shown), "readers and compactors, none further behind", "member")
	lost := status.Lost[:min(len(status.Lost), worstShown)]
	for _, m := range lost {
		fmt.Fprintf(out, "%s fell silent, and was dropped %s ago.\n", printable(m.Name), formatDuration(age(m.Since)))
	}
	printRest(out, len(status.Lost)-len(lost), "that fell silent", "status --json")
}

// printMaintenance shows the policies that are furthest behind, and the jobs that are stuck.
func printMaintenance(out io.Writer, status *api.GetStatusResponse) {
	if len(status.Policies) > 0 {
		fmt.Fprintln(out)
		shown := worst(status.Policies, func(p *api.Policy) time.Duration { return p.Late.AsDuration() })
		printPolicies(out, shown)
		printRest(out, max(len(status.Policies), int(status.PolicyCount))-len(shown), "policies, none later", "policy")
	}
	if stuck := slices.DeleteFunc(status.Work.GetJobs(), func(j *api.Job) bool { return j.StuckOn == "" }); len(stuck) > 0 {
		fmt.Fprintln(out)
		shown := worst(stuck, (*api.Job).GetAttempts)
		printJobs(out, shown)
		printRest(out, len(stuck)-len(shown), "stuck jobs", "job")
	}
}

func printProblems(out io.Writer, problems []*api.Problem) {
	fmt.Fprintln(out)
	if len(problems) == 0 {
		fmt.Fprintln(out, "Nothing needs a person.")
	}
	// Each kind has its own limit, so that many of one kind cannot hide their cause.
	seen, hidden := map[string]int{}, 0
	for _, p := range problems {
		if seen[p.Kind]++; seen[p.Kind] > worstShown {
			hidden++
			continue
		}
		fmt.Fprintf(out, "! %s (%s)\n", printable(p.Message), p.Kind)
	}
	printRest(out, hidden, "of these kinds", "status --json")
}

// worst returns the first worstShown items, by falling badness.
func worst[T any, B cmp.Ordered](items []T, badness func(T) B) []T {
	sorted := slices.SortedStableFunc(slices.Values(items), func(a, b T) int { return cmp.Compare(badness(b), badness(a)) })
	return sorted[:min(len(sorted), worstShown)]
}

func printRest(out io.Writer, hidden int, what, command string) {
	if hidden > 0 {
		fmt.Fprintf(out, "... and %d more %s: see `keelson %s`\n", hidden, what, command)
	}
}
