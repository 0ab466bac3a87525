package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// ordersAtOnce lets many orders share each wait for the archive.
const ordersAtOnce = 64

type policyApply struct {
	File string `arg:"" help:"The file, in the form that export prints. With - it is read from standard input."`
	guard
}

func (policyApply) Help() string {
	return "Each table that the file lists gets just the policies that it has there. Other tables stay as they are."
}

// applied is an edit, and what has become of it.
type applied struct {
	policyEdit
	impact *api.Impact
	// unknown holds the fields that get a detail, and that the table has not had so far.
	unknown []string
	// index is zero until the order is known to be saved.
	index    uint64
	undoable bool
}

func (c *policyApply) Run(ctx context.Context, s *session) error {
	file, err := c.read(s.In)
	if err != nil {
		return unchanged(fmt.Errorf("%s: %w", c.File, err))
	}
	listed, err := call(ctx, s, s.Maintenance.ListPolicies, &api.ListPoliciesRequest{})
	if err != nil {
		return unchanged(err)
	}
	outlook, err := checkAgainstCluster(ctx, s, listed, file)
	if err != nil {
		return unchanged(fmt.Errorf("%s: %w", c.File, err))
	}
	edits, unlisted := diffPolicies(listed, file)
	edits = outlook.withPatternsLast(edits)
	steps := make([]applied, len(edits))
	for i, edit := range edits {
		steps[i].policyEdit = edit
	}
	if err := eachStep(steps, func(step *applied) error { return step.rehearse(ctx, s) }); err != nil {
		return unchanged(err)
	}
	out := s.Out
	if s.JSON {
		out = s.Err
		defer printSteps(s.Out, steps)
	}
	printDifference(out, steps, unlisted)
	if c.DryRun || len(steps) == 0 {
		fmt.Fprintln(out, "Nothing was changed.")
		return nil
	}
	if warning := c.warning(steps); warning != "" {
		if err := s.confirm(ctx, c.Yes, warning, "apply"); err != nil {
			return unchanged(err)
		}
	}
	if err := c.carryOut(ctx, s, out, steps); err != nil {
		return err
	}
	return checkNoneBegan(ctx, s, steps)
}

func (c *policyApply) read(input io.Reader) (policyFile, error) {
	if c.File == "-" {
		return readPolicyFile(input)
	}
	file, err := os.Open(c.File)
	if err != nil {
		return policyFile{}, err
	}
	defer file.Close()
	return readPolicyFile(file)
}

// warning is empty if the edits need no question.
func (c *policyApply) warning(steps []applied) string {
	var warnings []string
	warnIf := func(holds func(applied) bool, warning string) {
		if slices.ContainsFunc(steps, holds) {
			warnings = append(warnings, warning)
		}
	}
	warnIf(func(a applied) bool { return a.impact.GetLarge() }, "That is a large change.")
	warnIf(func(a applied) bool { return a.wanted == nil && a.old.GetInto() != "" }, "A rollup that is cleared counts no more points, and they expire without it.")
	warnIf(func(a applied) bool { return a.phase == settingRollups && a.forgotten() != nil },
		"A rollup stops keeping an integral, states or percentiles, which nothing can recover once the points have expired.")
	warnIf(func(a applied) bool { return len(a.unknown) > 0 }, "A detail names a field that its table lacks. If that is misspelt, nothing can recover it once the points have expired.")
	warnIf(func(a applied) bool { return a.shortens() && strings.Contains(a.table, wildcard) },
		"New tables get a shorter retention from a pattern.")
	warnIf(func(a applied) bool { return a.phase == clearingPatterns }, "The new tables of a pattern that has no policy left get those of any shorter one.")
	if c.Erase {
		warnings = append(warnings, "Its retentions and clearings are final at once, and cannot be undone.")
	}
	return strings.Join(warnings, " ")
}

func (c *policyApply) carryOut(ctx context.Context, s *session, out io.Writer, steps []applied) error {
	first := len(steps)
	for first > 0 && steps[first-1].ofPattern {
		first--
	}
	err := c.orderEach(ctx, s, steps[:first])
	if err == nil {
		err = c.orderTogether(ctx, s, steps[first:])
	}
	saved := slices.DeleteFunc(slices.Clone(steps), func(step applied) bool { return step.index == 0 })
	fmt.Fprintf(out, "Applied %d of %s.\n", len(saved), count(len(steps), "change"))
	offerUndoOfAll(ctx, s, saved)
	if err != nil {
		return fmt.Errorf("%w; once that is mended, the same command makes the changes that are left", err)
	}
	return nil
}

// orderEach makes each edit an order, one phase after another.
func (c *policyApply) orderEach(ctx context.Context, s *session, steps []applied) (err error) {
	for len(steps) > 0 && err == nil {
		end := 1
		for end < len(steps) && comparePhases(steps[0].policyEdit, steps[end].policyEdit) == 0 {
			end++
		}
		err = eachStep(steps[:end], func(step *applied) error { return step.order(ctx, s, c.Erase) })
		steps = steps[end:]
	}
	return err
}

// orderTogether makes one order of the edits of patterns, if the cluster takes that.
func (c *policyApply) orderTogether(ctx context.Context, s *session, steps []applied) error {
	if len(steps) < 2 || len(steps) > tables.MaxPatternEdits {
		return c.orderEach(ctx, s, steps)
	}
	request := &api.EditPatternsRequest{Id: model.NewID().String(), Erase: c.Erase}
	for _, step := range steps {
		request.Edits = append(request.Edits, step.request("", false))
	}
	answer, err := call(ctx, s, s.Maintenance.EditPatterns, request)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return c.orderEach(ctx, s, steps)
	} else if err != nil {
		return fmt.Errorf("the patterns: %w", err)
	}
	for i := range steps {
		steps[i].index = answer.Index
	}
	return nil
}

// eachStep begins no step after one has failed, and lets those that have begun end, so that their outcomes are known.
func eachStep(steps []applied, do func(*applied) error) error {
	var group errgroup.Group
	var failed atomic.Bool
	group.SetLimit(ordersAtOnce)
	for i := 0; i < len(steps) && !failed.Load(); i++ {
		group.Go(func() error {
			if err := do(&steps[i]); err != nil {
				failed.Store(true)
				return fmt.Errorf("%s: %w", strings.TrimLeft(steps[i].String(), "+-~ "), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// rehearse measures what a retention would take, and looks for the fields of new details.
func (a *applied) rehearse(ctx context.Context, s *session) error {
	a.unknown = unknownFields(ctx, s, a.table, without(a.wanted.GetDetails(), a.old.GetDetails()))
	if !a.shortens() {
		return nil
	}
	answer, err := call(ctx, s, s.Maintenance.SetRetention, &api.SetRetentionRequest{Table: a.table, Keep: a.wanted.Keep, DryRun: true})
	a.impact = answer.GetImpact()
	return err
}

func (a *applied) order(ctx context.Context, s *session, erase bool) (err error) {
	id := model.NewID().String()
	var answer interface{ GetIndex() uint64 }
	if a.stripe != "" {
		answer, err = call(ctx, s, s.Maintenance.SetStripe, &api.SetStripeRequest{Id: id, Table: a.table, Tag: a.stripe})
	} else if edit := a.request(id, erase); edit.GetClear() != nil {
		answer, err = call(ctx, s, s.Maintenance.ClearPolicy, edit.GetClear())
	} else if edit.GetRetention() != nil {
		answer, err = call(ctx, s, s.Maintenance.SetRetention, edit.GetRetention())
	} else {
		answer, err = call(ctx, s, s.Maintenance.SetRollup, edit.GetRollup())
	}
	a.index = answer.GetIndex()
	return err
}

// request is for an edit of a policy. It is refused if someone has set that since it was listed.
func (e policyEdit) request(id string, erase bool) *api.EditPatternsRequest_Edit {
	edit, ifIndex := &api.EditPatternsRequest_Edit{}, new(e.old.GetIndex())
	switch p := e.wanted; {
	case p == nil:
		edit.Change = &api.EditPatternsRequest_Edit_Clear{Clear: &api.PolicyRequest{Id: id, Table: e.table, Kind: e.old.Kind, Into: e.old.Into, IfIndex: ifIndex, Erase: erase}}
	case p.Into == "":
		edit.Change = &api.EditPatternsRequest_Edit_Retention{Retention: &api.SetRetentionRequest{Id: id, Table: e.table, Keep: p.Keep, IfIndex: ifIndex, Erase: erase}}
	default:
		edit.Change = &api.EditPatternsRequest_Edit_Rollup{Rollup: &api.SetRollupRequest{
			Id: id, Table: e.table, Into: p.Into, Window: p.Window, Delay: p.Delay, From: p.From, Spec: p.Spec, IfIndex: ifIndex,
			Details: p.Details, Forget: e.forgotten(),
		}}
	}
	return edit
}

func printDifference(out io.Writer, steps []applied, unlisted int) {
	for _, step := range steps {
		if step.impact.GetFiles() > 0 {
			fmt.Fprintf(out, "%s. That affects %s.\n", step, describeImpact(step.impact))
		} else {
			fmt.Fprintln(out, step)
		}
		for _, field := range step.unknown {
			fmt.Fprintf(out, "  %s has no field %q so far.\n", printable(step.table), field)
		}
	}
	if len(steps) == 0 {
		fmt.Fprintln(out, "The cluster has the policies of the file.")
	}
	if unlisted > 0 {
		fmt.Fprintf(out, "Not in the file, and left as it is: %s with policies.\n", count(unlisted, "table"))
	}
}

func printSteps(out io.Writer, steps []applied) {
	type change struct {
		Table  string `json:"table"`
		Change string `json:"change"`
		Index  uint64 `json:"index,string"`
	}
	changes := make([]change, len(steps))
	for i, step := range steps {
		changes[i] = change{step.table, step.String(), step.index}
	}
	_ = json.NewEncoder(out).Encode(map[string]any{"changes": changes}) // fails only if nobody reads it
}

// offerUndoOfAll names those of some orders that can be undone. They are saved, so nothing here may fail them.
func offerUndoOfAll(ctx context.Context, s *session, saved []applied) {
	// Such an order has changed nothing, and its index is an earlier one's.
	saved = slices.DeleteFunc(saved, func(step applied) bool { return step.index == step.old.GetIndex() })
	undoable := map[uint64]bool{}
	history, _ := call(ctx, s, s.Maintenance.ListOrders, &api.ListOrdersRequest{})
	for _, order := range history.GetOrders() {
		undoable[order.Index] = order.UndoUntil != nil
	}
	_ = eachStep(saved, func(step *applied) error {
		if step.undoable = undoable[step.index]; step.undoable {
			return nil
		}
		// The node may not have applied it yet, or its history may have moved on.
		listed, _ := call(ctx, s, s.Maintenance.ListOrders, &api.ListOrdersRequest{Index: step.index})
		step.undoable = slices.ContainsFunc(listed.GetOrders(), func(o *api.Order) bool { return o.Index == step.index && o.UndoUntil != nil })
		return nil
	})
	printUndo(s.Err, saved)
}

// printUndo also names the changes that its command leaves, which would otherwise seem to have been taken back.
func printUndo(out io.Writer, saved []applied) {
	var indexes []uint64
	var left []applied
	for _, step := range saved {
		if step.undoable {
			indexes = append(indexes, step.index)
		} else {
			left = append(left, step)
		}
	}
	if len(indexes) == 0 {
		return
	}
	indexes = slices.Compact(slices.Sorted(slices.Values(indexes)))
	var commands []string
	for len(indexes) > 0 { // The newest come first, since they may build on the others.
		first := max(0, len(indexes)-tables.MaxUndone)
		commands = append(commands, "`keelson undo "+strings.ReplaceAll(strings.Trim(fmt.Sprint(indexes[first:]), "[]"), " ", ",")+"`")
		indexes = indexes[:first]
	}
	fmt.Fprintf(out, "If that was a mistake, run %s.\n", strings.Join(commands, ",\nand then "))
	for _, step := range left {
		fmt.Fprintf(out, "That does not take back: %s\n", step)
	}
}
