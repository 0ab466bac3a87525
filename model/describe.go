package model

import "context"

// ObjectDescriber is an Executor that can tell, cheaply, what an object holds. Keelson asks before it lets in a file
// that the executor owns and that somebody else has made: a compactor, or a caller that has only the ingest
// right. The file is refused unless it states what the description does. Of any other executor's files, only the
// object's size is checked.
type ObjectDescriber interface {
	// DescribeObject returns a *Refusal if the object is not one that the executor could read later. Nothing
	// in the object can be trusted but its size.
	DescribeObject(ctx context.Context, objects Objects, key string, size int64) (Description, error)
}

// Description is what an object says of itself, as a File states it.
type Description struct {
	Span Span
	Rows uint64
	Meta []byte
}

// Inspector is an Executor that judges the files which it owns, when a caller that has only the ingest right
// commits them. It then checks the object's size too. A new executor should be an ObjectDescriber in its place.
type Inspector interface {
	// Inspect returns a *Refusal unless the file's object can be read and is what the file says.
	Inspect(ctx context.Context, objects Objects, file File) error
}

// Confirmer is an Executor that checks what a compactor says that it wrote. A new executor should be an
// ObjectDescriber in its place.
type Confirmer interface {
	// Confirm returns an error unless the file's object is sound, and has the rows and the span that it states.
	Confirm(ctx context.Context, objects Objects, file File) error
}

// Describer served `keelson take-back`.
//
// Deprecated: A restore replays the log, and calls neither this nor the next two.
type Describer interface {
	Describe(ctx context.Context, objects Objects, key string, size int64) (File, error)
}

// MergeDescriber extended Describer.
//
// Deprecated: See Describer.
type MergeDescriber interface {
	IsMerge(File) bool
}

// OriginDescriber extended Describer.
//
// Deprecated: See Describer.
type OriginDescriber interface {
	DescribeOrigin(ctx context.Context, objects Objects, file File) (string, error)
}
