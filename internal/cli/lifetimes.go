package cli

import (
	"cmp"
	"time"

	"github.com/tidewell-grid/keelson"
)

// lifetimes are the settings that `serve` and `dev` share. Zero means the node's default.
type lifetimes struct {
	DeleteGrace    time.Duration  `env:"KEELSON_DELETE_GRACE" placeholder:"DURATION" help:"How long an object stays in the bucket after it leaves the catalog."`
	IDHorizon      time.Duration  `env:"KEELSON_ID_HORIZON" placeholder:"DURATION" help:"How long the id of a change is accepted and remembered."`
	UndoWindow     *time.Duration `env:"KEELSON_UNDO_WINDOW" placeholder:"DURATION" help:"How long a delete, a drop, a reopen or a change of policy can be undone. Its rows are removed only after that. With 0s each is final at once."`
	ArchiveCommits bool           `env:"KEELSON_ARCHIVE_COMMITS" help:"Confirm every commit only once the bucket's archive has it, as writes of points and orders always are."`
}

func (l lifetimes) flags() []string {
	var flags []string
	if l.DeleteGrace != 0 {
		flags = append(flags, "--delete-grace", l.DeleteGrace.String())
	}
	if l.IDHorizon != 0 {
		flags = append(flags, "--id-horizon", l.IDHorizon.String())
	}
	if l.UndoWindow != nil {
		flags = append(flags, "--undo-window", l.UndoWindow.String())
	}
	if l.ArchiveCommits {
		flags = append(flags, "--archive-commits")
	}
	return flags
}

// undoWindow returns the flag as a keelson.Config has it.
func (l lifetimes) undoWindow() time.Duration {
	if l.UndoWindow == nil {
		return 0
	}
	return cmp.Or(*l.UndoWindow, keelson.NoUndoWindow)
}
