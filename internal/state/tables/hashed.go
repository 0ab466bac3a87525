package tables

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// The values of a delete's tags may name a person. Once no object holds its rows, the state keeps only their hashes. Those
// still find the rows, should a restore, a copy or an adoption meet them again.

// ToHash returns the command that hashes the tags of the deletes which have been erased, or nil if none is left. It has the key
// of the last one, if there was any, since a reader hashes each value of a file once for each key.
func (v *View) ToHash(settings roster.Settings, clock jobs.Clock) *logpb.JobsCommand_HashTags {
	command := &logpb.JobsCommand_HashTags{}
	var erased []*logpb.Erasure
	hashes := map[string]map[string]bool{}
	for erasure := range v.Erased() {
		key := erasures.TagKey(erasure.Delete)
		command.Key = cmp.Or(command.Key, key)
		if key == "" && len(erasure.Delete.Tags) > 0 && v.hasNoObjects(erasure, settings, clock) {
			erased = append(erased, erasure)
		}
		if key == "" {
			continue
		}
		if hashes[key] == nil {
			hashes[key] = map[string]bool{}
		}
		for _, tag := range erasure.Delete.Tags {
			hashes[key][tag.Value] = true
		}
	}
	if len(erased) > 0 {
		kept := v.KeptFor(erased, 1)
		for _, erasure := range slices.Backward(erased) {
			if _, waits := kept[erasure]; !waits {
				command.Indexes = append(command.Indexes, erasure.Delete.Index)
			}
		}
	}
	command.Indexes = append(command.Indexes, v.undoneNaming(hashes)...)
	if len(command.Indexes) == 0 {
		return nil
	}
	command.Indexes = command.Indexes[:min(len(command.Indexes), jobs.MaxFiles)]
	return command
}

// undoneNaming takes the hashes of erased values, by their keys. It returns the deletes of the history that were undone, and
// still show one of those. No such delete is ever erased itself.
func (v *View) undoneNaming(hashes map[string]map[string]bool) (indexes []uint64) {
	if len(hashes) == 0 || v.lastSwitch == 0 { // Nothing has been erased, or nothing undone.
		return nil
	}
	isErased := func(tag *logpb.RowDelete_Tag) bool {
		for key, values := range hashes {
			if tag.Key == "" && values[model.HashTag(key, tag.Value)] {
				return true
			}
		}
		return false
	}
	for order, undoneAt := range v.History() {
		if undoneAt != 0 && slices.ContainsFunc(order.GetDelete().GetTags(), isErased) {
			indexes = append(indexes, order.Index)
		}
	}
	return indexes
}

// hasNoObjects reports whether a finished delete is erased, unless a kept original holds its rows. One that may have spared a
// table never is by this measure, since its tags must be compared with those of other deletes.
func (v *View) hasNoObjects(erasure *logpb.Erasure, settings roster.Settings, clock jobs.Clock) bool {
	return !MaySpare(erasure) && v.Deleted(erasure) && v.Swept(erasure, settings) && len(v.HoldsOver(erasure, clock)) == 0
}

func (s *State) hashTags(command *logpb.JobsCommand_HashTags) {
	indexes := map[uint64]bool{}
	for _, index := range command.Indexes {
		indexes[index] = true
	}
	hash := func(d *logpb.RowDelete) { erasures.HashTags(d.Tags, command.Key) }
	s.garbage.AmendDeletes(indexes, hash)
	s.jobs.AmendDeletes(indexes, hash)
}
