package cow

import (
	"slices"
)

// Without copies a list, since views may share it, and leaves out the items that match.
func Without[T any](list []T, match func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), match)
}

// AppendLatest copies a list, adds an item, and forgets the oldest beyond the limit.
func AppendLatest[T any](list []T, item T, limit int) []T {
	return append(slices.Clone(list[max(0, len(list)+1-limit):]), item)
}
