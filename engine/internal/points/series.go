// Package points holds time-series data in memory, and decides which of two writes of a point
// wins. A point is the value of one field of one series at one time. The package does no I/O.
package points

import (
	"iter"
	"strings"
)

// Series is a set of tags, spelled in order of name, so equal sets are equal strings.
type Series string

// separator ends each name and value. Line protocol admits no control character in a tag.
const separator = "\x00"

// AppendTag appends a tag to the spelling of a series. Its name must sort behind the others.
func AppendTag(series, name, value []byte) []byte {
	series = append(append(series, name...), separator...)
	return append(append(series, value...), separator...)
}

// MayNameTag reports whether a name can be spelled in a series.
func MayNameTag(name string) bool { return name != "" && !strings.Contains(name, separator) }

// Len returns how many tags it has.
func (s Series) Len() int { return strings.Count(string(s), separator) / 2 }

// Tags yields each tag's name and value, in order of name.
func (s Series) Tags() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for rest := string(s); rest != ""; {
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

// Carries reports whether the series has all of some tags. An empty value asks that the tag be absent.
func (s Series) Carries(tags map[string]string) bool {
	for name, value := range tags {
		if s.Tag(name) != value {
			return false
		}
	}
	return true
}
