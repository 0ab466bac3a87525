package model

import (
	"context"
	"time"
)

// Adopter is an Executor that can read objects which another program wrote, so that `keelson adopt` can list them
// where they lie. The key of such a file is an Alias.
type Adopter interface {
	// DescribeOriginal returns a *Refusal with the reason Invalid if the object cannot be used.
	DescribeOriginal(context.Context, Objects, OriginalTask) (Original, error)
}

// OriginalTask names an object that is to be adopted.
type OriginalTask struct {
	// Key is an alias whose Rank is not known yet.
	Key     string
	Size    int64
	Mapping Mapping
	// NonFiniteAsNull lets NaN and the infinities give no point. Otherwise an executor that cannot keep them refuses the object.
	NonFiniteAsNull bool
	// Erased holds the deletes that may have taken rows of the object during an earlier adoption, perhaps under another mapping.
	Erased []Delete
	// NullIsValue names the tags for which the table has, from level 5, the value of a folder "name=NULL". An object in which that
	// folder means no value would give the same series another name, and is refused.
	NullIsValue []string
	// Sample is never set.
	//
	// Deprecated: a Locator shows whether the mapping fits every row.
	Sample bool
}

// Mapping says what the columns of another program's files mean.
type Mapping struct {
	// Time names the column of each row's time. TimeUnit is its unit, for files in which it is a plain integer.
	Time     string
	TimeUnit time.Duration
	// Tags name the columns or folders that tell series apart, and Ignored the columns that are never read.
	Tags, Ignored []string
}

// Original describes an object that can be adopted. The executor must own the file that has its Meta.
type Original struct {
	Description
	// Columns are its names, as a Schema holds them.
	Columns []string
	// TagValues may hold, in the same order for every object, the value that all rows have for each tag, or else "".
	TagValues []string
	// Remarks tell the operator how it is read. Each is shown once for all the objects that have it.
	Remarks []string
	// LacksErased says that none of the task's Erased can have taken a row. Otherwise an object that has any is refused.
	LacksErased bool
	// Companion, unless it is zero, is stored before the file is added.
	Companion Companion
}

// Companion is a small object that the executor reads beside an original. Its key lies under OwnPrefix and follows from its
// body, so files may share it, and it is never deleted.
type Companion struct {
	Key  string
	Body []byte
}

// SpanChecker is an Executor that has files whose Span was never held against their rows. Such a file is checked before
// retention or a delete drops it unread.
type SpanChecker interface {
	// DoubtsSpan does no I/O.
	DoubtsSpan(*File) bool
	// CheckSpan returns an error unless the Span holds every row.
	CheckSpan(context.Context, Objects, *File) error
}

// MappingKeeper is an Adopter that can tell how a file was adopted. An object then counts as adopted before only in a run that
// would read the same points from it. A file whose span it doubts is taken to be from level 5.
type MappingKeeper interface {
	SpanChecker
	// MappingOf reports false unless the meta is that of an Original.
	MappingOf(meta []byte) (Mapping, bool)
}
