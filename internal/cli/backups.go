package cli

import (
	"context"

	"github.com/tidewell-grid/keelson/api"
)

type backupsCommand struct {
	List    backupsList    `cmd:"" default:"1" help:"List the backups, and until when each restores whole."`
	Release backupsRelease `cmd:"" help:"Let the objects go that only this backup keeps."`
	Copy    backupsCopy    `cmd:"" help:"Copy a table of a backup, or a range of it, into a new table."`
	remote
}

type backupsList struct{}

func (*backupsList) Run(ctx context.Context, s *session) error {
	answer, err := call(ctx, s, s.Recovery.ListBackups, &api.ListBackupsRequest{})
	if err != nil {
		return err
	}
	return s.show(answer, func() {
		rows := newTable(s.Out, "BACKUP", "NAME", "TAKEN", "BY", "HELD UNTIL", "DEAD OBJECTS", "CAVEAT")
		for _, b := range answer.Backups {
			rows.row(b.Id, b.Name, b.Time.AsTime(), b.By, b.Until.AsTime(), b.Objects, b.Caveat)
		}
		rows.flush()
	})
}

type backupsRelease struct {
	Backup string `arg:"" help:"The backup's id, from keelson backups."`
	Yes    bool   `short:"y" help:"Do not ask."`
	retriable
}

func (c *backupsRelease) Run(ctx context.Context, s *session) error {
	if err := s.confirm(ctx, c.Yes, "The backup will no longer restore whole.", "release"); err != nil {
		return unchanged(err)
	}
	request := &api.ReleaseBackupRequest{Id: c.id(), Backup: c.Backup}
	return order(ctx, s, &c.retriable, s.Recovery.ReleaseBackup, request, "Released the backup")
}
