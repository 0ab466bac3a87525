package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/health"
)

type policyCommand struct {
	List            policyList      `cmd:"" default:"1" help:"List the policies, and how late each is."`
	Export          policyExport    `cmd:"" help:"Print the policies as a file."`
	Apply           policyApply     `cmd:"" help:"Show how a file differs from the policies, and make them as it says."`
	Retention       policyRetention `cmd:"" help:"Set how long a table keeps its data."`
	Rollup          policyRollup    `cmd:"" help:"Aggregate a table into another, window by window. A table may have several."`
	Stripe          policyStripe    `cmd:"" help:"Name the tag by which compaction spreads a table's series over files."`
	TrustCompactors policyTrust     `cmd:"" help:"Let merges of a table land though no writer can check them."`
	Reopen          policyReopen    `cmd:"" help:"Let a span whose rollups are frozen be loaded again, and replace them there."`
	Vouch           policyVouch     `cmd:"" help:"Say that a table's rollups lack no point in a span, where the cluster cannot tell."`
	Window          policyWindow    `cmd:"" help:"Say how long the windows are in the copy of a rollup that an earlier release made."`
	Pause           policyPause     `cmd:"" help:"Stop a policy's work until it is resumed."`
	Resume          policyResume    `cmd:"" help:"Resume a paused policy."`
	Clear           policyClear     `cmd:"" help:"Remove a policy. The data stays."`
	Runs            policyRuns      `cmd:"" help:"List the maintenance that has landed."`
	remote
}

// policyChange holds the flags of every command that sets a policy.
type policyChange struct {
	IfIndex *uint64 `placeholder:"N" help:"Refuse unless the policy was last set at this index."`
	retriable
}

type policyRetention struct {
	Table string        `arg:"" help:"The table, or a pattern for new tables, such as 'wind*'."`
	Keep  time.Duration `arg:"" help:"How long to keep data, such as 30d."`
	guard
	policyChange
}

func (c *policyRetention) Run(ctx context.Context, s *session) error {
	set := func(dryRun bool) (*api.SetRetentionResponse, error) {
		return call(ctx, s, s.Maintenance.SetRetention, &api.SetRetentionRequest{
			Id: c.id(), Table: c.Table, Keep: durationpb.New(c.Keep), IfIndex: c.IfIndex, DryRun: dryRun, Erase: c.Erase,
		})
	}
	if ok, err := c.allows(ctx, s, &c.retriable, c.Table, "Keeping "+formatDuration(c.Keep), func() (rehearsal, error) { return set(true) }); !ok {
		return err
	}
	before, _ := call(ctx, s, s.Maintenance.ListPolicies, &api.ListPoliciesRequest{Table: c.Table}) // It decides only about the offer.
	saved, err := set(false)
	if err != nil {
		return c.undoableFailure(s, err)
	}
	stood := slices.ContainsFunc(before.GetPolicies(), func(p *api.Policy) bool { return p.Index == saved.Index })
	if !stood || !c.fresh {
		defer offerUndo(ctx, s, saved.Index)
	}
	defer noteIdle(ctx, s, "retention", c.Table, "")
	return s.showf(saved, "%s keeps %s of data, from index %d.", c.Table, formatDuration(c.Keep), saved.Index)
}

type policyRollup struct {
	Table  string         `arg:"" help:"The table of raw data, or a pattern for new tables."`
	Into   string         `required:"" placeholder:"TABLE" help:"The table that takes the aggregates."`
	Window time.Duration  `required:"" help:"The length of a window, such as 5m."`
	Delay  *time.Duration `placeholder:"DURATION" help:"How long to wait for late data after a window ends."`
	From   *moment        `placeholder:"TIME" help:"Begin with the window that holds this time. The default is all that the table holds."`
	Spec   string         `placeholder:"TEXT" help:"What an embedded database's executor is to make, such as SQL."`
	detailFlags
	policyChange
}

func (c *policyRollup) Run(ctx context.Context, s *session) error {
	request := &api.SetRollupRequest{
		Id: c.id(), Table: c.Table, Into: c.Into, IfIndex: c.IfIndex, Spec: c.Spec,
		Window: durationpb.New(c.Window), Delay: optionalDuration(c.Delay), Details: c.details(), Forget: c.forgotten(),
	}
	if c.From != nil {
		request.From = timestamppb.New(c.time(*c.From))
	}
	saved, err := call(ctx, s, s.Maintenance.SetRollup, request)
	if err != nil {
		return c.failure(err)
	}
	defer noteIdle(ctx, s, "rollup", c.Table, c.Into)
	defer c.noteUnknownFields(ctx, s, c.Table)
	return s.showf(saved, "%s rolls up into %s every %s, from index %d.", c.Table, c.Into, formatDuration(c.Window), saved.Index)
}

// noteIdle says if a policy that has just been set is a pattern, or is paused. The order is saved, so nothing here may fail it.
func noteIdle(ctx context.Context, s *session, kind, table, into string) {
	listed, _ := call(ctx, s, s.Maintenance.ListPolicies, &api.ListPoliciesRequest{Table: table})
	for _, policy := range listed.GetPolicies() {
		if policy.Kind != kind || policy.Table != table || policy.Into != into {
			continue
		}
		if policy.Pattern {
			fmt.Fprintf(s.Err, "%s is a pattern. New tables get this %s, and those that exist do not.\n", printable(table), kind)
		}
		if policy.Paused {
			fmt.Fprintf(s.Err, "The %s is paused, and does nothing until `%s`.\n", kind, health.ResumeCommand(policy))
		}
	}
}

type policyStripe struct {
	Table string `arg:"" help:"The table."`
	Tag   string `arg:"" help:"A tag with many values, such as the one that deletes name."`
	retriable
}

func (c *policyStripe) Run(ctx context.Context, s *session) error {
	request := &api.SetStripeRequest{Id: c.id(), Table: c.Table, Tag: c.Tag}
	return order(ctx, s, &c.retriable, s.Maintenance.SetStripe, request, fmt.Sprintf("%s is striped by %s", c.Table, c.Tag))
}

type policyTrust struct {
	Table  string `arg:"" help:"The table. A compactor that is faulty or lies can then change its rows."`
	Revoke bool   `help:"Refuse such merges again."`
	retriable
}

func (c *policyTrust) Run(ctx context.Context, s *session) error {
	done := "merges of %s land even if no writer can check them"
	if c.Revoke {
		done = "merges of %s land only once a writer has checked them"
	}
	request := &api.TrustCompactorsRequest{Id: c.id(), Table: c.Table, Revoke: c.Revoke}
	return order(ctx, s, &c.retriable, s.Maintenance.TrustCompactors, request, fmt.Sprintf(done, c.Table))
}

// policyName picks one policy.
type policyName struct {
	Kind  string `arg:"" enum:"retention,rollup" help:"retention or rollup."`
	Table string `arg:"" help:"The table; for a rollup, that of the raw data."`
	Into  string `placeholder:"TABLE" help:"The rollup's target, if the table has several."`
	policyChange
}

func (p *policyName) order(ctx context.Context, s *session, method rpc[api.PolicyRequest, api.OrderResponse], done string, erase bool) error {
	request := &api.PolicyRequest{Id: p.id(), Kind: p.Kind, Table: p.Table, Into: p.Into, IfIndex: p.IfIndex, Erase: erase}
	done = fmt.Sprintf("%s the %s of %s", done, p.Kind, p.Table)
	if p.Into != "" {
		done += " into " + p.Into
	}
	return order(ctx, s, &p.retriable, method, request, done)
}

type (
	policyPause  struct{ policyName }
	policyResume struct {
		policyName
		guard
	}
	policyClear struct{ policyName }
)

func (c *policyPause) Run(ctx context.Context, s *session) error {
	return c.order(ctx, s, s.Maintenance.PausePolicy, "Paused", false)
}

func (c *policyResume) Run(ctx context.Context, s *session) error {
	if c.Kind == "retention" {
		if ok, err := c.allows(ctx, s, &c.retriable, c.Table, "Resuming the retention", func() (rehearsal, error) { return c.rehearse(ctx, s) }); !ok {
			return err
		}
	} else if c.DryRun {
		return usageError("resuming a rollup destroys nothing, so it has no dry run")
	}
	return c.order(ctx, s, s.Maintenance.ResumePolicy, "Resumed", c.Erase)
}

// rehearse measures what has expired during the pause, as setting the same retention again would.
func (c *policyResume) rehearse(ctx context.Context, s *session) (rehearsal, error) {
	listed, err := call(ctx, s, s.Maintenance.ListPolicies, &api.ListPoliciesRequest{Table: c.Table})
	if err != nil {
		return nil, err
	}
	for _, p := range listed.Policies {
		if p.Kind == c.Kind && p.Table == c.Table {
			return call(ctx, s, s.Maintenance.SetRetention, &api.SetRetentionRequest{Id: c.id(), Table: c.Table, Keep: p.Keep, IfIndex: c.IfIndex, DryRun: true})
		}
	}
	return nil, fmt.Errorf("table %q has no retention", c.Table)
}

func (c *policyClear) Run(ctx context.Context, s *session) error {
	return c.order(ctx, s, s.Maintenance.ClearPolicy, "Cleared", false)
}

type policyList struct{ anyTable }

func (c *policyList) Run(ctx context.Context, s *session) error {
	listed, err := call(ctx, s, s.Maintenance.ListPolicies, &api.ListPoliciesRequest{Table: c.Table})
	if err != nil {
		return err
	}
	return s.show(listed, func() {
		printPolicies(s.Out, listed.Policies)
		for _, stripe := range listed.Stripes {
			fmt.Fprintf(s.Out, "%s is striped by %s.\n", printable(stripe.Table), printable(stripe.Tag))
		}
		for _, table := range listed.TrustedCompactors {
			fmt.Fprintf(s.Out, "%s trusts its compactors.\n", printable(table))
		}
		for _, table := range slices.Sorted(maps.Keys(listed.Origins)) {
			fmt.Fprintf(s.Out, "%s takes rows from %s.\n", printable(table), printable(listed.Origins[table]))
		}
	})
}

func printPolicies(out io.Writer, policies []*api.Policy) {
	rows := newTable(out, "POLICY", "TABLE", "RULE", "STATE", "LATE", "SET AT INDEX", "WHOLE UNTIL")
	for _, p := range policies {
		var whole any = ""
		if p.WholeUntil != nil {
			whole = p.WholeUntil.AsTime()
		}
		var late any = "unknown"
		if p.Late != nil {
			late = roughly(p.Late.AsDuration())
		}
		rows.row(p.Kind, p.Table, describeRule(p), describeState(p), late, p.Index, whole)
	}
	rows.flush()
}

func describeRule(p *api.Policy) string {
	if p.Into == "" {
		return "keep " + formatDuration(p.Keep.AsDuration())
	}
	rule := fmt.Sprintf("every %s into %s, %s after", formatDuration(p.Window.AsDuration()), p.Into, formatDuration(p.Delay.AsDuration()))
	if p.From != nil {
		rule += ", from " + formatCell(p.From.AsTime())
	}
	rule += health.DescribeDetails(p.Details)
	if p.Spec != "" {
		rule += fmt.Sprintf(", by %q", p.Spec)
	}
	return rule
}

func describeState(p *api.Policy) string {
	state := "active"
	if p.Paused {
		state = "paused"
	}
	if p.Pattern {
		state += ", for new tables"
	}
	if p.HeldBackBy != "" {
		state += "; waits for " + p.HeldBackBy
	}
	if p.AwaitsTakeBack {
		state += "; waits for the sweep's release"
	}
	return state
}

type policyRuns struct {
	anyTable
	Latest uint32 `placeholder:"N" help:"Only the latest runs."`
}

func (c *policyRuns) Run(ctx context.Context, s *session) error {
	landed, err := call(ctx, s, s.Maintenance.ListRuns, &api.ListRunsRequest{Table: c.Table, Latest: c.Latest})
	if err != nil {
		return err
	}
	return s.show(landed, func() {
		runs := newTable(s.Out, "INDEX", "KIND", "TABLE", "INTO", "WINDOW", "INPUT INDEX", "FILES", "SIZE", "TERM", "NODE")
		for _, r := range landed.Runs {
			runs.row(r.Index, r.Kind, r.Table, r.Into, r.WindowStart.AsTime(), r.InputIndex, r.Files, formatBytes(r.Bytes), r.Term, r.Node)
		}
		runs.flush()
	})
}

// anyTable is the flag of a listing that covers every table unless it names one.
type anyTable struct {
	Table string `help:"Only this table."`
}
