package health

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// TagValues says whether the words for a delete have the values of its tags, which may name a person.
type TagValues bool

// DescribeOrder puts an order into words, for the history.
func DescribeOrder(order *logpb.Order, values TagValues) string {
	switch action := order.Action.(type) {
	case *logpb.Order_Set:
		if p := action.Set; p.Kind == jobs.Rollup {
			return describeRollup(p)
		}
		return fmt.Sprintf("set retention: keep %s", time.Duration(action.Set.Keep))
	case *logpb.Order_Clear:
		return "clear " + namePolicy(action.Clear, order.Into)
	case *logpb.Order_Patterns:
		var edits []string
		for _, edit := range action.Patterns.Edits {
			edits = append(edits, fmt.Sprintf("%q: %s", edit.Table, DescribeOrder(edit, values)))
		}
		return "change patterns: " + strings.Join(edits, "; ")
	case *logpb.Order_Pause:
		return "pause " + namePolicy(action.Pause, order.Into)
	case *logpb.Order_Resume:
		return "resume " + namePolicy(action.Resume, order.Into)
	case *logpb.Order_TrustCompactors:
		if action.TrustCompactors {
			return "trust compactors"
		}
		return "stop trusting compactors"
	case *logpb.Order_StripeTag:
		return fmt.Sprintf("stripe by %q", action.StripeTag)
	case *logpb.Order_Delete:
		return "delete: " + describeDelete(action.Delete, values)
	case *logpb.Order_Reopen:
		return "reopen: " + describeSpan(spans.Of(action.Reopen))
	case *logpb.Order_Vouch:
		return "vouch: " + describeSpan(spans.Of(action.Vouch))
	case *logpb.Order_Lost:
		return "drop the lost file " + model.ID(action.Lost.Id).String()
	case *logpb.Order_Priority:
		return fmt.Sprintf("set the priority of %s to %d", action.Priority.Name, action.Priority.Priority)
	case *logpb.Order_Drop:
		return "drop the table"
	case *logpb.Order_ConfirmClock:
		return "confirm the clock: " + spans.FormatTime(action.ConfirmClock)
	case *logpb.Order_Hold:
		return fmt.Sprintf("back up as %q, and hold the objects for %s", action.Hold.Name, time.Duration(action.Hold.Keep))
	case *logpb.Order_ReleaseHold:
		return "release backup " + model.ID(action.ReleaseHold).String()
	case *logpb.Order_AddStandby:
		return fmt.Sprintf("add the standby %s at %s", action.AddStandby.Name, action.AddStandby.Location)
	case *logpb.Order_RemoveStandby:
		return "remove the standby " + action.RemoveStandby
	case *logpb.Order_SweptPrefix:
		if !action.SweptPrefix.Swept {
			return fmt.Sprintf("stop sweeping under %q", action.SweptPrefix.Prefix)
		}
		return fmt.Sprintf("sweep under %q", action.SweptPrefix.Prefix)
	case *logpb.Order_Undo:
		return "undo " + strings.Trim(fmt.Sprint(action.Undo.Indexes), "[]")
	case *logpb.Order_Finalize:
		return fmt.Sprintf("make %d final", action.Finalize)
	case *logpb.Order_Retry:
		return "retry job " + model.ID(action.Retry).String()
	}
	if order.GetHoldSweep() {
		return "hold the sweep"
	}
	return "release the sweep"
}

func describeRollup(p *logpb.Policy) string {
	text := fmt.Sprintf("set rollup: into %q, window %s, delay %s", p.Into, time.Duration(p.Window), time.Duration(p.Delay))
	if p.From != nil {
		text += ", from " + spans.FormatTime(*p.From)
	}
	text += DescribeDetails(p.Details)
	if p.Spec != "" {
		text += fmt.Sprintf(", spec %q", p.Spec)
	}
	return text
}

// Details is a rollup's, as the log or the API has them.
type Details interface {
	GetIntegral() []string
	GetStates() []string
	GetPercentiles() []string
}

// DescribeDetails returns an ending for the description of a rollup.
func DescribeDetails(d Details) string {
	describe := func(detail string, fields []string) string {
		if len(fields) == 0 {
			return ""
		}
		return fmt.Sprintf(", %s of %s", detail, strings.Trim(fmt.Sprintf("%q", fields), "[]"))
	}
	return describe("integral", d.GetIntegral()) + describe("states", d.GetStates()) + describe("percentiles", d.GetPercentiles())
}

func namePolicy(kind jobs.Kind, into string) string {
	if into == "" {
		return jobs.KindName(kind)
	}
	return fmt.Sprintf("%s into %q", jobs.KindName(kind), into)
}

func describeSpan(span model.Span) string {
	if span == model.AllTime() {
		return "all time"
	}
	return fmt.Sprintf("from %s to %s", spans.FormatTime(span.Min), spans.FormatTime(span.Max))
}

func describeDelete(d *logpb.RowDelete, values TagValues) string {
	terms := []string{describeSpan(spans.Of(d))}
	if d.Shard != nil {
		terms = append(terms, fmt.Sprintf("shard %q", *d.Shard))
	}
	for _, tag := range d.Tags {
		name, value := strconv.Quote(tag.Name), "(withheld)"
		if tag.Name == model.SpecTag {
			name = "spec"
		}
		switch {
		case !bool(values):
		case tag.Key != "" && tag.Value != "" && tag.Name != model.SpecTag:
			value = "(hash " + tag.Value + ")"
		default:
			value = strconv.Quote(tag.Value)
		}
		terms = append(terms, name+"="+value)
	}
	for name, cut := range Cuts {
		if name != "" && cut == d.Cut {
			terms = append(terms, name+" cut windows")
		}
	}
	return strings.Join(terms, ", ")
}

// Cuts names the ways in which a delete may treat a window that it cuts.
var Cuts = map[string]logpb.RowDelete_Cut{"": logpb.RowDelete_CUT_UNSPECIFIED, "widen": logpb.RowDelete_CUT_WIDEN, "keep": logpb.RowDelete_CUT_KEEP}
