package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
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
		return fmt.Errorf("%s exists, and a backup never replaces a file", c.File)
	}
	if c.Stale {
		if s, err = s.furthest(ctx); err != nil {
			return err
		}
	}
	content, stream := io.Pipe()
	defer content.Close()
	request := &api.BackupRequest{Stale: c.Stale, Name: strings.ToValidUTF8(filepath.Base(c.File), ""), Keep: optionalDuration(c.Keep)}
	var hold *api.BackupHold // set before the stream ends
	go func() {
		var err error
		hold, err = s.BackupWith(ctx, stream, request)
		if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason == model.Invalid && c.Keep == nil {
			request.Name = "" // An upgrade begins with a backup, and a node of an older build knows no name.
			hold, err = s.BackupWith(ctx, stream, request)
		}
		stream.CloseWithError(err)
	}()
	if err := disk.WriteFile(disk.OS{}, c.File, content); err != nil {
		if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason == model.NoMajority {
			return fmt.Errorf("%w; --stale saves what the surviving nodes have", refusal)
		}
		return explain(err)
	}
	saved, err := readBackup(c.File)
	if err != nil {
		return errors.Join(err, os.Remove(c.File))
	}
	view := saved.View()
	index, files, at := view.Position().Index, view.Catalog().Len(), time.Unix(0, view.Clock().Wall).UTC()
	if s.JSON {
		answer := map[string]any{"file": c.File, "index": index, "time": at, "files": files, "id": hold.GetId(), "caveat": hold.GetCaveat()}
		if hold.GetUntil() != nil {
			answer["until"] = hold.Until.AsTime()
		}
		return json.NewEncoder(s.Out).Encode(answer)
	}
	fmt.Fprintf(s.Out, "Wrote and checked %s: %s and the policies, as of index %d at %s.\n", c.File, count(files, "file"), index, at.Format(time.RFC3339))
	if hold.GetCaveat() == "" {
		fmt.Fprintf(s.Out, "It restores whole until %s: the cluster keeps its objects in the bucket, as backup %s.\n", formatCell(hold.Until.AsTime()), hold.Id)
	} else {
		fmt.Fprintf(s.Out, "It may not restore whole: %s.\n", printable(hold.Caveat))
	}
	return nil
}

// readBackup loads a backup file, which checks all of it.
func readBackup(path string) (*state.State, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s, err := snapshot.Read(f)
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
