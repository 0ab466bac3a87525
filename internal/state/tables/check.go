package tables

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// CheckRecords is Verify for some tables. It also holds their pending deletes against the record of the erasures.
func (v *View) CheckRecords(names []string) error {
	for _, name := range names {
		t := v.Table(name)
		if err := v.verify(t); err != nil {
			return fmt.Errorf("table %q: %w", name, err)
		}
		if !slices.IsSortedFunc(t.Deletes, func(a, b PendingDelete) int { return cmp.Compare(a.Index, b.Index) }) {
			return fmt.Errorf("table %q: its pending deletes are out of order", name)
		}
	}
	recorded := map[uint64]bool{}
	for erasure := range v.Erasures() {
		index := erasure.Delete.GetIndex()
		pending := v.Table(erasure.Table).deletesAfter(index - 1)
		switch {
		case !slices.Contains(names, erasure.Table):
			continue
		case recorded[index]:
			return fmt.Errorf("table %q: the delete at index %d is recorded twice", erasure.Table, index)
		case erasure.Finished != 0 && len(pending) > 0 && pending[0].Index == index:
			return fmt.Errorf("table %q: the delete at index %d has finished, and is pending", erasure.Table, index)
		}
		recorded[index] = true
	}
	return nil
}

// CheckWindows returns an error unless every invariant of each rollup's windows holds, in the state at an index. It is
// stricter than what stored data is held to, and is for the tests that run after each entry.
func (v *View) CheckWindows(index uint64) error {
	for t := range v.Tables() {
		r := t.Rollup
		if r == nil || v.trusting {
			continue
		}
		err := r.windows.Check(startOf(r.Policy), index)
		if r.windows.Size() != r.Window {
			err = errors.New("its windows are of another size than its rollup's")
		} else if r.Cleared && r.Owes() {
			err = errors.New("it is cleared, and a delete waits for its windows")
		}
		if err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
	}
	return nil
}
