package jobs

import (
	"math"

	"github.com/tidewell-grid/keelson/model"
)

// SpanOf returns the span of a job, a delete or any other message that has one.
func SpanOf(m interface {
	GetMinTime() int64
	GetMaxTime() int64
}) model.Span {
	return model.Span{Min: m.GetMinTime(), Max: m.GetMaxTime()}
}

// Window returns the window of the given size, aligned to the Unix epoch, that holds an instant.
// The first and last windows are cut short where int64 ends.
func Window(instant, size int64) model.Span {
	offset := instant % size
	if offset < 0 {
		offset += size
	}
	return model.Span{Min: plus(instant, -offset), Max: plus(instant, size-1-offset)}
}

// align widens a span to whole windows.
func align(span model.Span, size int64) model.Span {
	first := Window(span.Min, size)
	if span.Max <= first.Max {
		return first
	}
	return Hull(first, Window(span.Max, size))
}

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

// plus adds, and stops at the ends of int64.
func plus(a, b int64) int64 {
	switch sum := a + b; {
	case b > 0 && sum < a:
		return math.MaxInt64
	case b < 0 && sum > a:
		return math.MinInt64
	default:
		return sum
	}
}
