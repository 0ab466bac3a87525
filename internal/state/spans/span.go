// Package spans does arithmetic on spans of time, and holds sets of them.
package spans

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Of returns the span of a job, a delete or any other message that has one.
func Of(m interface {
	GetMinTime() int64
	GetMaxTime() int64
}) model.Span {
	return model.Span{Min: m.GetMinTime(), Max: m.GetMaxTime()}
}

// StripingOf returns the striping of a job or any other message that has one.
func StripingOf(m interface{ GetStriping() *logpb.Striping }) model.Striping {
	if s := (model.Striping{Tag: m.GetStriping().GetTag(), Stripes: model.Stripes(m.GetStriping().GetStripes())}); !s.All() {
		return s
	}
	return model.Striping{}
}

// StripingProto undoes StripingOf.
func StripingProto(s model.Striping) *logpb.Striping {
	if s.All() {
		return nil
	}
	return &logpb.Striping{Tag: s.Tag, Stripes: uint64(s.Stripes)}
}

// Window returns the window of the given size, aligned to the Unix epoch, that holds an instant.
// The first and last windows are cut short where int64 ends.
func Window(instant, size int64) model.Span {
	offset := instant % size
	if offset < 0 {
		offset += size
	}
	return model.Span{Min: Plus(instant, -offset), Max: Plus(instant, size-1-offset)}
}

// Align widens a span to whole windows.
func Align(span model.Span, size int64) model.Span {
	first := Window(span.Min, size)
	if span.Max <= first.Max {
		return first
	}
	return Hull(first, Window(span.Max, size))
}

// Split returns the windows that a span covers, with Min above Max if there are none, and those at its ends
// that it cuts.
func Split(span model.Span, size int64) (whole model.Span, cuts []model.Span) {
	whole = span
	first, last := Window(span.Min, size), Window(span.Max, size)
	if first == last && first != span {
		return model.Span{Min: 1}, []model.Span{first}
	}
	if first.Min != span.Min {
		whole.Min, cuts = first.Max+1, append(cuts, first)
	}
	if last.Max != span.Max {
		whole.Max, cuts = last.Min-1, append(cuts, last)
	}
	return whole, cuts
}

// Nowhere holds no instant, and adds none to a Hull.
var Nowhere = model.Span{Min: math.MaxInt64, Max: math.MinInt64}

// Hull returns the shortest span that covers both.
func Hull(a, b model.Span) model.Span {
	return model.Span{Min: min(a.Min, b.Min), Max: max(a.Max, b.Max)}
}

// Clip returns what two overlapping spans share.
func Clip(a, b model.Span) model.Span {
	return model.Span{Min: max(a.Min, b.Min), Max: min(a.Max, b.Max)}
}

// Through returns all time up to and including an instant.
func Through(instant int64) model.Span { return model.Span{Min: math.MinInt64, Max: instant} }

// Plus adds, and stops at the ends of int64.
func Plus(a, b int64) int64 {
	switch sum := a + b; {
	case b > 0 && sum < a:
		return math.MaxInt64
	case b < 0 && sum > a:
		return math.MinInt64
	default:
		return sum
	}
}

// FormatTime renders Unix nanoseconds for a message.
func FormatTime(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) }

// Format renders whole windows for a message.
func Format(span model.Span) string {
	return "from " + FormatTime(span.Min) + " until " + FormatTime(Plus(span.Max, 1))
}
