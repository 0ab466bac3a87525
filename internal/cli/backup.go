package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

type backupCommand struct {
	File  string         `arg:"" type:"path" help:"The file to write. It must not exist."`
	Stale bool           `help:"With no majority: take the state of whichever node in --url has come furthest."`
	Keep  *time.Duration `placeholder:"7d" help:"How long the backup must restore whole. Its objects stay in the bucket for that time, also after a delete."`
	remote
}

func (c *backupCommand) Run(ctx context.Context, s *session) (err error) {
	if _, err := os.Lstat(c.File); err == nil {
		return c.exists()
	}
	if c.Stale {
		if s, err = s.furthest(ctx); err != nil {
			return err
		}
	}
	// Each run has a file of its own until that is checked, since a slow one may be run again.
	partial := fmt.Sprintf("%s.%s.partial", c.File, model.NewID())
	defer os.Remove(partial)
	hold, err := c.fetch(ctx, s, partial)
	var saved *past.Backup
	if err == nil {
		saved, err = readBackup(partial)
	}
	if err == nil {
		err = c.publish(partial)
	}
	if err != nil {
		return errors.Join(err, s.releaseUnused(ctx, hold))
	}
	view := saved.State.View()
	index, files, at := view.Position().Index, view.Catalog().Len(), time.Unix(0, view.Clock().Wall).UTC()
	if s.JSON {
		answer := map[string]any{"file": c.File, "index": index, "time": at, "files": files, "id": hold.GetId(), "caveat": hold.GetCaveat()}
		if hold.GetUntil() != nil {
			answer["until"] = hold.Until.AsTime()
		}
		return json.NewEncoder(s.Out).Encode(answer)
	}
	fmt.Fprintf(s.Out, "Wrote and checked %s: %s and the policies, as of index %d at %s.\n", c.File, count(files, "file"), index, at.Format(time.RFC3339))
	if c.Stale {
		fmt.Fprintf(s.Out, "Stop the writers and run `%s`, with their bucket and any --s3-endpoint. It uses this file if that is ahead of the bucket.\n", hint.Command("restore", "--bucket", "s3://BUCKET/PREFIX", "--from", c.File))
	}
	if hold.GetCaveat() == "" {
		fmt.Fprintf(s.Out, "It restores whole until %s: the cluster keeps its objects in the bucket, as backup %s.\n", formatCell(hold.Until.AsTime()), hold.Id)
	} else {
		fmt.Fprintf(s.Out, "It may not restore whole: %s.\n", printable(hold.Caveat))
	}
	return nil
}

func (c *backupCommand) exists() error {
	return fmt.Errorf("%s exists, and a backup never replaces a file", c.File)
}

// fetch writes the backup to a path. It returns the hold after an error too.
func (c *backupCommand) fetch(ctx context.Context, s *session, path string) (hold *api.BackupHold, err error) {
	content, stream := io.Pipe()
	request := &api.BackupRequest{Stale: c.Stale, Name: strings.ToValidUTF8(filepath.Base(c.File), ""), Keep: optionalDuration(c.Keep)}
	var fetching sync.WaitGroup
	fetching.Go(func() {
		var err error
		hold, err = s.BackupWith(ctx, stream, request)
		stream.CloseWithError(err)
	})
	err = disk.WriteFile(disk.OS{}, path, content)
	content.Close()
	fetching.Wait()
	if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason == model.NoMajority {
		return hold, fmt.Errorf("%w; --stale saves what the surviving nodes have", refusal)
	}
	return hold, explain(err)
}

// publish gives a checked backup its name. It takes the name first, since a rename would replace a file,
// and not every file system has links.
func (c *backupCommand) publish(partial string) error {
	taken, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return c.exists()
	}
	if err != nil {
		return err
	}
	if err := errors.Join(taken.Close(), os.Rename(partial, c.File), disk.OS{}.SyncDir(filepath.Dir(c.File))); err != nil {
		return errors.Join(err, os.Remove(c.File))
	}
	return nil
}

// releaseUnused ends the hold of a backup that has failed, also after an interrupt. It would pass for a backup,
// keep erased rows, and take one of the limited places.
func (s *session) releaseUnused(ctx context.Context, hold *api.BackupHold) error {
	if hold.GetId() == "" {
		return nil
	}
	request := &api.ReleaseBackupRequest{Id: model.NewID().String(), Backup: hold.Id}
	if _, err := call(context.WithoutCancel(ctx), s, s.Recovery.ReleaseBackup, request); err != nil {
		return fmt.Errorf("its objects may still be held, until `keelson backups release %s`: %w", hold.Id, err)
	}
	return nil
}

// readBackup loads a backup file, which checks all of it.
func readBackup(path string) (*past.Backup, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s, err := past.ReadBackup(f)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// furthest returns a session with the node that has applied the most. One that has halted comes last, since its
// index goes on rising after it has lost changes.
func (s *session) furthest(ctx context.Context) (best *session, failures error) {
	var applied uint64
	halted := true
	for _, url := range s.URL {
		node, err := s.only(url)
		if err != nil {
			return nil, err
		}
		status, err := node.status(ctx)
		failures = errors.Join(failures, err)
		index, halts := status.GetAppliedIndex(), status.GetWork().GetHalted() != ""
		if index > 0 && (halted && !halts || halted == halts && index > applied) {
			best, applied, halted = node, index, halts
		}
	}
	if best == nil {
		return nil, errors.Join(errors.New("no node has a state to back up"), failures)
	}
	return best, nil
}
