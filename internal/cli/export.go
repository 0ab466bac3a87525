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

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

var mediaByExtension = map[string]string{".csv": api.CSV, ".parquet": api.Parquet}

// export writes a statement's rows to a file. The file gets its name only once it is whole, and until then any older one stays.
func (c *queryCommand) export(ctx context.Context, s *session, fresh model.Freshness) error {
	media, known := mediaByExtension[strings.ToLower(filepath.Ext(c.Out))]
	if !known {
		return usageError("--out is %s, and should end in .csv or .parquet", c.Out)
	}
	if older, err := os.Stat(c.Out); err == nil && !older.Mode().IsRegular() {
		return usageError("--out is %s, which is no file that can be replaced", c.Out)
	}
	file, err := os.OpenFile(c.Out+"."+model.NewID().String()+".partial", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", c.Out, errors.Unwrap(err))
	}
	defer os.Remove(file.Name())
	defer file.Close()
	progress := exportProgress{to: s.Err, sometimes: rate.Sometimes{Interval: 5 * time.Second}}
	progress.sometimes.Do(func() {}) // A quick one prints no line.
	exported, err := s.Export(ctx, c.Table, media, fresh, io.MultiWriter(file, &progress))
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("%s was not written: %w", c.Out, explain(err))
	}
	if err := errors.Join(os.Rename(file.Name(), c.Out), disk.OS{}.SyncDir(filepath.Dir(c.Out))); err != nil {
		return err
	}
	if exported.Warning != "" {
		fmt.Fprintln(s.Err, "Warning:", printable(exported.Warning))
	}
	fmt.Fprintf(s.Err, "Wrote %s to %s (%s)\n", formatBytes(progress.bytes), c.Out, describeRead(exported.Read))
	if s.JSON {
		return json.NewEncoder(s.Out).Encode(map[string]any{"file": c.Out, "bytes": progress.bytes, "index": exported.Read.Index, "warning": exported.Warning})
	}
	return nil
}

// exportProgress counts the bytes that have come, and now and then says so.
type exportProgress struct {
	to        io.Writer
	sometimes rate.Sometimes
	bytes     uint64
}

func (p *exportProgress) Write(piece []byte) (int, error) {
	p.bytes += uint64(len(piece))
	p.sometimes.Do(func() { fmt.Fprintf(p.to, "%s so far\n", formatBytes(p.bytes)) })
	return len(piece), nil
}
