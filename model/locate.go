package model

import "context"

// Locator is an Adopter that can say where the points of an object lie. An adoption then refuses objects whose rows would
// overwrite each other, which is the sign of a missing tag. Its methods refuse an object as DescribeOriginal does.
type Locator interface {
	Adopter
	// OutlineOriginal reads as little as it can. DescribeOriginal must refuse an object whose outline is not true.
	OutlineOriginal(context.Context, Objects, OriginalTask) (Outline, error)
	// PlacesOfOriginal passes on all that the object has of a grain, in slices that it may use again.
	PlacesOfOriginal(ctx context.Context, objects Objects, task OriginalTask, grain Grain, take func([]Place)) error
}

// Outline shows which objects cannot share a point.
type Outline struct {
	Span Span
	Rows uint64
	// TagValues are those of an Original.
	TagValues []string
	// MaybeTags names the fields that look like tags.
	MaybeTags []string
	// Unmatched holds those of the mapping's Ignored that name nothing in the object.
	Unmatched []string
}

// Place is where some points lie. Two rows that have the same point give two places that overlap, at every grain.
type Place struct {
	// Hash is that of the series or, for ByPoint, of the series and the field.
	Hash uint64
	Span Span
}

// Grain says what a Place stands for. Each costs more to compare than the one before.
type Grain int

// The grains.
const (
	// BySeries gives a place to many rows of one series that differ in their times.
	BySeries Grain = iota
	// ByRow gives one to each row, and ByPoint to each value of a field. Their spans are instants.
	ByRow
	ByPoint
)
