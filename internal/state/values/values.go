// Package values holds the few keys that an embedded database keeps in the log, such as its tokens and its schedules.
package values

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Set is all of the values. It never changes, so views share it.
type Set struct {
	// List is in the order of the keys' hashes, which is what lets a patch name only the records that are new.
	List []*logpb.Value
	// Changed is the last index at which a value was set or removed.
	Changed uint64
}

func hashOf(v *logpb.Value) uint64 { return xxhash.Sum64String(v.GetKey()) }

func (s Set) find(key string) (place int, found bool) {
	hash := xxhash.Sum64String(key)
	return slices.BinarySearchFunc(s.List, key, func(v *logpb.Value, key string) int {
		return cmp.Or(cmp.Compare(hashOf(v), hash), strings.Compare(v.GetKey(), key))
	})
}

// Get returns nil for a key that holds nothing.
func (s Set) Get(key string) *logpb.Value {
	if place, found := s.find(key); found {
		return s.List[place]
	}
	return nil
}

// With returns the set after a command at some position, or a refusal.
//
// An entry has the term of the leader that appended it. So one that passes the check of its term precedes every
// entry of a later leader, and that leader's first read sees it.
func (s Set) With(cmd *logpb.SetValue, at model.Position) (Set, error) {
	if err := model.ValidateValue(cmd.GetKey(), cmd.GetValue()); err != nil {
		return s, err
	}
	if term := cmd.GetInTerm(); term != 0 && term != at.Term {
		return s, model.Refuse(model.Precondition, "the work began in term %d, and the lead has moved since: it is term %d", term, at.Term)
	}
	if version := s.Get(cmd.GetKey()).GetVersion(); version != cmd.GetIfVersion() {
		return s, model.Refuse(model.Conflict, "%q has version %d, not %d: read it again", cmd.GetKey(), version, cmd.GetIfVersion())
	}
	next := Set{List: slices.Clone(s.List), Changed: at.Index}
	place, found := s.find(cmd.GetKey())
	if found {
		next.List = slices.Delete(next.List, place, place+1)
	}
	if len(cmd.GetValue()) > 0 {
		next.List = slices.Insert(next.List, place, &logpb.Value{Key: cmd.GetKey(), Value: cmd.GetValue(), Version: at.Index})
	}
	if err := next.checkSize(); err != nil {
		return s, err
	}
	return next, nil
}

func (s Set) checkSize() error {
	size := 0
	for _, v := range s.List {
		size += len(v.GetKey()) + len(v.GetValue())
	}
	if len(s.List) > model.MaxValues || size > model.MaxValuesBytes {
		return model.Refuse(model.Precondition, "there would be %d values of %d bytes in all, and the limits are %d and %d: remove some",
			len(s.List), size, model.MaxValues, model.MaxValuesBytes)
	}
	return nil
}

// PatchFrom returns what makes the List of an earlier one. From an empty set, it fits any.
func (s Set) PatchFrom(earlier Set) *logpb.ListPatch {
	return cow.DiffList(earlier.List, s.List, hashOf)
}
