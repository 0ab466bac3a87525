// Package model holds the values that a database and Keelson exchange: files, changes, read
// labels, refusals and maintenance work. It does no I/O.
package model

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"

	"github.com/oklog/ulid/v2"
)

// ID names a change or a file. It carries the time at which it was made.
type ID = ulid.ULID

// Span is a range of Unix nanoseconds that includes both ends.
type Span struct{ Min, Max int64 }

// AllTime returns the span that holds every instant.
func AllTime() Span { return Span{math.MinInt64, math.MaxInt64} }

// Overlaps reports whether the two spans share an instant.
func (s Span) Overlaps(o Span) bool { return s.Min <= o.Max && o.Min <= s.Max }

// Holds reports whether the instant is within the span.
func (s Span) Holds(time int64) bool { return s.Min <= time && time <= s.Max }

// Covers reports whether s holds all of o.
func (s Span) Covers(o Span) bool { return s.Min <= o.Min && o.Max <= s.Max }

// File describes an immutable object in the bucket.
type File struct {
	ID ID
	// Key is relative to the bucket prefix. Its last segment starts with ID. That of an adopted file is an Alias.
	Key   string
	Table string
	Shard string
	Span  Span
	Rows  uint64
	Bytes uint64
	// Meta is opaque to Keelson.
	Meta []byte
	// Striping covers the file's series. Deletes, rollups and queries
	// rely on it, so it must not be copied from another file.
	Striping Striping
	// Gaps holds, in order, parts of Span in which the file has no row. Adding it leaves the rollups of those parts
	// alone. A change may set it. The catalog does not keep it.
	Gaps []Span

	// Index is the log index at which the file was added. Listings set it.
	Index uint64
	// AsOf is the log index up to which its rows reflect deletes and expiries, or zero if that is
	// Index. It is lower for a job's output, and higher once the file was found to hide no row.
	AsOf uint64
	// Cleaned is zero unless a job has kept, in this file, the rows of a delete that could still be undone. AsOf then
	// precedes that delete, and the file reflects all deletes and expiries that were final at this later index.
	Cleaned uint64
	// PendingDeletes must be honoured by every read of the file. Listings set it.
	PendingDeletes []Delete
	// Shared may be set by a listing with Selection.Sharing.
	Shared *SharedDeletes
	// Expired holds the spans in which retention has dropped other files. Reads must hide this
	// file's rows there, or a value that a dropped file overrode would return. Listings set it.
	Expired []Span
}

// Seen returns the index after which a delete or an expiry hides rows of the file.
func (f *File) Seen() uint64 { return cmp.Or(f.AsOf, f.Index) }

// Hides reports whether a pending delete or an expiry has taken a row from the file. The function
// returns the value of one of the row's tags, or "" if the row lacks it.
func (f *File) Hides(time int64, tag func(key string) string) bool {
	return f.HidesWith(Row{Time: time, Tag: tag})
}

// HidesWith is Hides for a database whose deletes may have a spec.
func (f *File) HidesWith(row Row) bool {
	return row.TakenByAny(f.PendingDeletes, f.Shard) || slices.ContainsFunc(f.Expired, func(span Span) bool { return span.Holds(row.Time) })
}

// Carries reports whether a row has all of the wanted tags. An empty value asks that a tag be absent.
func Carries(wanted map[string]string, tag func(key string) string) bool {
	for key, value := range wanted {
		if tag(key) != value {
			return false
		}
	}
	return true
}

// Delete hides the rows within Span that carry all of Tags.
type Delete struct {
	ID    ID
	Index uint64
	Span  Span
	Tags  map[string]string
	// Shard is nil unless it applies only to the files of one shard.
	Shard *string
	// Striping narrows it further. Only a rollup by stripes makes such a delete, in its target.
	Striping Striping
	// Revocable is set if, as of the listing, the delete can still be undone. No change may remove a file that it is pending on.
	Revocable bool
	// TagKey is set if the delete has been erased, and is now repeated on older rows. Tags then holds only what HashTag
	// makes of each value under this key, so use Hides to match a row.
	TagKey string
}

// HashTag returns the HMAC-SHA256 of a tag's value, in hex. If the key or the value is empty, it returns the value.
func HashTag(key, value string) string {
	if key == "" || value == "" {
		return value
	}
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(value))
	return hex.EncodeToString(mac.Sum(nil))
}

// Hides reports whether the delete takes a row of a file in its shard. The row is given as to File.Hides.
func (d *Delete) Hides(time int64, tag func(key string) string) bool {
	return d.Span.Holds(time) && Row{Time: time, Tag: tag}.isPickedBy(d)
}

// Change adds and removes files atomically. Retries of it must keep its ID.
type Change struct {
	ID  ID
	Add []File
	// Remove holds files as they were listed.
	Remove []File

	// NotAfter, unless zero, is the latest time by the cluster's clock at which the change may be
	// applied, in Unix nanoseconds.
	NotAfter int64
	// Origins says, by table, where the added rows come from. A table keeps the first origin that it is
	// given until it is dropped, and refuses a change that names another. An origin may be
	// narrowed, as "a" is by "a&b": the table keeps the narrower, and takes both.
	Origins map[string]string
	// Schemas names, by table, the columns of the added files. It is optional.
	Schemas map[string]SchemaChange
	// AsOf, unless zero, is the log index as of which the added files were made. A delete or a drop that was
	// saved after it wins over them: it is pending on them, or if it has finished the change is refused as a
	// Conflict. It needs a change that removes nothing.
	AsOf uint64
	// Trims, unless zero, is the ID of a change that such a delete had refused. This one holds the same rows, less those that
	// the deletes up to AsOf have taken, and so may have no file. An undo of the delete lists the refused files in its
	// place. It is refused as a Conflict if an undo has come since AsOf.
	Trims ID
	// Durability says what the answer waits for. It is no part of the change, so a retry may choose differently.
	Durability Durability
}

// Position is a place in the log.
type Position struct{ Index, Term uint64 }

// Selection picks the files of one table that overlap Span.
type Selection struct {
	Table string
	// Shard is nil to pick every shard.
	Shard *string
	Span  Span
	// Sharing is for a listing that is only read, by a caller that indexes deletes. A file with many may then get some more,
	// which match none of its rows. In return its list is a tail of its Shared one, and costs no time.
	Sharing bool
	// Unveiled also shows the rows that are past their retention and kept only for an undo, as a rollup's job sees them.
	// Only a State takes it. Those rows are not for clients.
	Unveiled bool
	// Screen, if set, is asked about each file before that is copied out of the catalog, which is most of a listing's cost.
	Screen Screen
}

// Screen picks the files of a listing by the little that is known of them at no cost.
type Screen interface {
	Passes(ID, Striping) bool
}
