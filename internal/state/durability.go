package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Durability returns what the answer to a command must wait for, given what its caller has asked for. owns tells the
// files of the node's executor, and is nil if it has none.
//
// By default all waits for the archive that needs the bucket anyway: an order, a value, a write of points, and a change or a merge
// of the executor's files. A plain commit does not, so it stays quick, and goes on while the bucket is down.
func (v *View) Durability(command []byte, asked model.Durability, owns func(model.File) bool) model.Durability {
	var waits bool
	if encoded, isChange := cutChange(command); !isChange {
		var cmd logpb.Command
		waits = proto.Unmarshal(command, &cmd) == nil && (cmd.GetJobs().GetOrder() != nil || cmd.GetSetValue() != nil || cmd.GetJobs().GetEnd().GetResult() != nil)
	} else {
		change, _, _ := new(decoder).change(encoded)
		change.Durability = asked
		waits = v.Waits(change, owns)
	}
	if waits {
		return model.Archived
	}
	return model.Replicated
}

// Waits reports whether the Durability of a change comes to model.Archived.
func (v *View) Waits(change model.Change, owns func(model.File) bool) bool {
	if v.settings.ArchiveCommits || change.AsOf != 0 && v.HasStandby() {
		return true
	}
	if change.Durability != model.DefaultDurability {
		return change.Durability == model.Archived || owns != nil && v.addsUntraced(change, owns)
	}
	return change.AsOf != 0 || owns != nil && (slices.ContainsFunc(change.Add, owns) || len(change.Remove) > 0 && v.removes(change, owns))
}

// addsUntraced reports whether a change adds rows that a rollup is to count, and of whose loss a restore would find no trace.
// An adoption loses none, since it is confirmed only with its last change.
func (v *View) addsUntraced(change model.Change, owns func(model.File) bool) bool {
	return slices.ContainsFunc(change.Add, func(f model.File) bool {
		return len(v.jobs.Table(f.Table).Targets) > 0 && owns(f) && !model.IsAlias(f.Key) && (!f.IsUnsynced() || v.HasStandby())
	})
}

// HasStandby reports whether a promotion may end the cluster while it runs. Only the archive shows that at once, so a write
// of points that did not wait for it could be confirmed behind the fence, and lost though no disk has failed.
func (v *View) HasStandby() bool { return len(v.jobs.Standbys()) > 0 }

// WaitsForPromotion reports whether the answer to a command that this state has applied must wait for the archive, whatever
// its caller has asked for.
func (v *View) WaitsForPromotion(command []byte) bool {
	if v.move == 0 && !v.HasStandby() {
		return false
	}
	encoded, isChange := cutChange(command)
	if !isChange || v.move != 0 {
		return isChange
	}
	change, _, _ := new(decoder).change(encoded)
	return change.AsOf != 0
}

// removes reports whether a change removes a file of some kind. Its frame is large enough to make a request's stack
// grow, so most commits must not call it.
func (v *View) removes(change model.Change, kind func(model.File) bool) bool {
	if v.catalog.Paged() {
		return true // It cannot tell, and to wait is the safe choice.
	}
	for _, named := range change.Remove {
		live, found := v.catalog.Lookup(named.Table, named.ID, named.Span)
		// If it is not found, this is a retry or the view lags. A removal has no key to tell its kind, so the change's
		// additions stand for it, or else its table.
		if found && kind(live) || !found && len(change.Add) == 0 && v.mayHold(named.Table, kind) {
			return true
		}
	}
	return false
}

// mayHold judges a table by its first file. With none it reports true, since to wait is the safe choice.
func (v *View) mayHold(table string, kind func(model.File) bool) bool {
	for first := range v.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		return kind(first)
	}
	return true
}
