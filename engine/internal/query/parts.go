package query

import (
	"errors"
	"math"

	"github.com/tidewell-grid/keelson/model"
)

// ErrPartTooLarge asks for a read in Parts, and never leaves those.
var ErrPartTooLarge = model.Refuse(model.Invalid, "a part of the query has too many points")

// IsTooLarge reports whether a read failed for its size, so that a shorter range might do.
func IsTooLarge(err error) bool {
	return errors.Is(err, ErrPartTooLarge) || errors.Is(err, errTooManyRows) || errors.Is(err, errTooManyFiles) || errors.Is(err, errNoRoom)
}

// Parts divides a range into parts that each fit in memory. No footer tells how many points a selection has, so it goes by what
// the reads find. It tries the whole range first, and then sizes each part by the one before it.
type Parts struct {
	Span model.Span
	// Step, if set, is never divided.
	Step       Step
	Descending bool
	// Extent returns the times of a span outside which there is no point. It ends before it begins if there is none.
	Extent func(model.Span) (model.Span, error)
}

// A part should have aimedLoad, which leaves room for denser points. Its width changes by at most mostChange.
const aimedLoad, mostChange = 0.6, 4

// Each reads the parts in order. A read returns its load, which is 1 for the most that a part may hold. If it fails
// because it IsTooLarge, it must have had no effect, since it is repeated in smaller parts as long as it is divisible.
func (p Parts) Each(read func(part model.Span, divisible bool) (load float64, _ error)) error {
	if _, err := read(p.Span, true); !IsTooLarge(err) {
		return WithoutFinal(err)
	}
	return p.Divide(read)
}

// Divide is Each for a range that is known to be too large.
func (p Parts) Divide(read func(part model.Span, divisible bool) (load float64, _ error)) error {
	rest := p.Span
	extent, err := p.Extent(rest)
	width := widthOf(extent) / mostChange
	for err == nil {
		part, filled := p.next(rest, extent, width)
		divisible := filled.Min < filled.Max && p.endOf(filled.Min) < filled.Max
		var load float64
		load, err = read(part, divisible)
		if divisible && IsTooLarge(err) {
			width, err = min(width, widthOf(filled))/mostChange, nil
			continue
		}
		if err != nil || part == rest {
			break
		}
		if p.Descending {
			rest.Max = part.Min - 1
		} else {
			rest.Min = part.Max + 1
		}
		width = max(widthOf(filled), 1) * min(aimedLoad/load, mostChange)
		if load == 0 { // A gap may last for decades.
			extent, err = p.Extent(rest)
		}
	}
	return WithoutFinal(err)
}

// final hides an error from IsTooLarge.
type final struct{ error }

// Final marks an error of a read that has had an effect, so that it is not repeated.
func Final(err error) error {
	if err == nil {
		return nil
	}
	return final{WithoutFinal(err)}
}

// WithoutFinal undoes Final.
func WithoutFinal(err error) error {
	if marked, ok := errors.AsType[final](err); ok {
		return marked.error
	}
	return err
}

// LoadOf returns the load of a part whose aggregate has some groups.
func LoadOf(groups []Group) float64 {
	rows := 0
	for _, g := range groups {
		for _, field := range g.Fields {
			rows += len(field.Rows)
		}
	}
	return float64(rows) / maxQueryRows
}

// next returns the first part of the rest, and the times in it that may have points.
func (p Parts) next(rest, extent model.Span, width float64) (part, filled model.Span) {
	part, filled = rest, model.Span{Min: max(rest.Min, extent.Min), Max: min(rest.Max, extent.Max)}
	if width >= widthOf(filled) {
		return part, filled
	}
	reach := int64(min(width, math.MaxInt64/2))
	if p.Descending {
		if start := p.startOf(filled.Max - reach); start > filled.Min {
			part.Min, filled.Min = start, start
		}
	} else if end := p.endOf(filled.Min + reach); end < filled.Max {
		part.Max, filled.Max = end, end
	}
	return part, filled
}

func (p Parts) startOf(at int64) int64 {
	if p.Step.Every == 0 {
		return at
	}
	return p.Step.Of(at).Min
}

func (p Parts) endOf(at int64) int64 {
	if p.Step.Every == 0 {
		return at
	}
	return p.Step.Of(at).Max
}

func widthOf(span model.Span) float64 {
	if span.Min > span.Max {
		return 0
	}
	return float64(uint64(span.Max - span.Min))
}

// extentOf returns the part of a span in which some files lie.
func extentOf(files []*model.File, span model.Span) model.Span {
	extent := noTime
	for _, file := range files {
		extent = model.Span{Min: min(extent.Min, file.Span.Min), Max: max(extent.Max, file.Span.Max)}
	}
	return model.Span{Min: max(extent.Min, span.Min), Max: min(extent.Max, span.Max)}
}
