package cli

import "time"

// lifetimes are the settings that `serve` and `dev` share. Zero means the node's default.
type lifetimes struct {
	DeleteGrace    time.Duration `env:"KEELSON_DELETE_GRACE" placeholder:"DURATION" help:"How long an object stays in the bucket after it leaves the catalog."`
	IDHorizon      time.Duration `env:"KEELSON_ID_HORIZON" placeholder:"DURATION" help:"How long the id of a change is accepted and remembered."`
	ArchiveCommits bool          `env:"KEELSON_ARCHIVE_COMMITS" help:"Confirm every commit only once the bucket's archive has it, as writes of points and orders always are."`
}

func (l lifetimes) flags() []string {
	var flags []string
	if l.DeleteGrace != 0 {
		flags = append(flags, "--delete-grace", l.DeleteGrace.String())
	}
	if l.IDHorizon != 0 {
		flags = append(flags, "--id-horizon", l.IDHorizon.String())
	}
	if l.ArchiveCommits {
		flags = append(flags, "--archive-commits")
	}
	return flags
}
