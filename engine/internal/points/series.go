// Package points holds time-series data in memory, and decides which of two writes of a point
// wins. A point is the value of one field of one series at one time. The package does no I/O.
package points

import (
	"iter"
	"strings"
	"unique"
)

// Series is a set of tags. Equal sets are equal values, and cost one pointer each.
type Series struct{ key unique.Handle[string] }

// separator ends each name and value in a key. Line protocol admits no control character in a tag.
const separator = "\x00"

// SeriesKey spells a series: its tags, in order of name.
type SeriesKey []byte

// With appends a tag, whose name must sort behind those already in the key.
func (k SeriesKey) With(name, value []byte) SeriesKey {
	k = append(append(k, name...), separator...)
	return append(append(k, value...), separator...)
}

// Series returns the series that the key spells.
func (k SeriesKey) Series() Series { return Series{unique.Make(string(k))} }

// Tags yields each tag's name and value, in order of name.
func (s Series) Tags() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for rest := s.key.Value(); rest != ""; {
			var name, value string
			name, rest, _ = strings.Cut(rest, separator)
			value, rest, _ = strings.Cut(rest, separator)
			if !yield(name, value) {
				return
			}
		}
	}
}

// Tag returns the value of a tag, which is empty if the series lacks it.
func (s Series) Tag(name string) string {
	for n, value := range s.Tags() {
		if n == name {
			return value
		}
	}
	return ""
}

// Key returns a string that identifies the series and sorts it by its tags.
func (s Series) Key() string { return s.key.Value() }
