package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/engine/export"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/model"
)

type importCommand struct {
	File      string        `arg:"" help:"The export, plain or compressed with gzip, or - for standard input."`
	Database  string        `placeholder:"NAME" help:"Load only this database of the export."`
	Retention string        `placeholder:"NAME" help:"Load only this retention policy of the export."`
	As        string        `placeholder:"BUCKET" help:"Save the points under this bucket, as DB or DB/RP, in place of their own. A file that names none needs it."`
	Precision string        `enum:",ns,us,ms,s" default:"" placeholder:"UNIT" help:"What the timestamps count: ns, us, ms or s. Without it they count ns, as in every export, and a time in early 1970 stops the load."`
	FromLine  int           `placeholder:"N" help:"Skip the lines before this one, to go on where a run was broken off."`
	RetryFor  time.Duration `default:"10m" help:"How long to keep trying while the cluster saves nothing."`
	remote
}

func (importCommand) Help() string {
	return "It takes what influx_inspect export writes, or other line protocol. It exits with 3 if a line was refused or saved with a flaw, and with 1 if it was broken off."
}

const (
	// shownFaults is how many faulty lines are named.
	shownFaults = 20
	// leastPieceBytes is as far as pieces shrink while the cluster does not save them in time.
	leastPieceBytes = 64 << 10
	// Pieces grow again to just below a size that has failed, or to modestPieceBytes.
	modestPieceBytes = 1 << 20
)

// importRun sends one piece at a time, since a later line of an export overwrites an earlier one.
type importRun struct {
	*importCommand
	session *session
	reader  *export.Reader
	// size is that of the next piece, and largest as far as that may grow.
	size, largest int
	plan          importPlan
	total         importTotal
	// named counts the faults that the writers have described.
	named int
}

// importTotal counts entries.
type importTotal struct {
	Saved   int `json:"saved"`
	Refused int `json:"refused"`
	// Skipped counts those of other databases and retention policies.
	Skipped int `json:"skipped"`
}

func (t importTotal) String() string {
	return fmt.Sprintf("Saved %s. Refused: %d. Of other buckets: %d.", count(t.Saved, "line"), t.Refused, t.Skipped)
}

func (c *importCommand) Run(ctx context.Context, s *session) error {
	from := s.In
	if c.File != "-" {
		file, err := os.Open(c.File)
		if err != nil {
			return err
		}
		defer file.Close()
		from = file
	}
	precision, _ := time.ParseDuration("1" + cmp.Or(c.Precision, "ns")) // The flag takes only units.
	reader, err := export.NewReader(from, precision)
	if err != nil {
		return err
	}
	run := &importRun{importCommand: c, session: s, reader: reader, size: export.MaxPieceBytes, largest: export.MaxPieceBytes}
	run.plan = importPlan{importCommand: c, head: reader.Head, notes: s.Err}
	if err := reader.SkipTo(c.FromLine, run.plan.skip); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	switch err := run.loadAll(ctx); {
	case err == nil:
		return run.report()
	case run.total.Saved == 0:
		return err
	case errors.As(err, new(planError)): // The same command would stop at the same line.
		return fmt.Errorf("%w\nSo far: %s", err, run.total)
	default:
		return fmt.Errorf("%w\nSo far: %s To go on from there, add --from-line %d", err, run.total, reader.Line())
	}
}

func (r *importRun) loadAll(ctx context.Context) error {
	progress := rate.Sometimes{Interval: 2 * time.Second}
	progress.Do(func() {}) // A short run shows none.
	for saved := time.Now(); ; {
		piece, err := r.reader.Peek(r.size)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case !r.plan.wants(piece.Section):
			if r.total.Skipped == 0 {
				r.plan.malformed = piece.Malformed
			}
			r.total.Skipped += piece.Entries
			r.reader.Pass(piece)
			saved = time.Now()
			continue
		}
		if err := r.load(ctx, piece); err != nil {
			if err := r.prepareRetry(ctx, piece, err, time.Since(saved)); err != nil {
				return err
			}
			continue
		}
		r.reader.Pass(piece)
		saved, r.size = time.Now(), min(r.size+r.size/4, r.largest)
		progress.Do(func() { fmt.Fprintf(r.session.Err, "At line %d. %s\n", r.reader.Line(), r.total) })
	}
}

func (r *importRun) load(ctx context.Context, piece export.Piece) error {
	// A few bad lines in a section of an export are only refused.
	if piece.Malformed != nil && r.total.Saved == 0 && (piece.Section.Database == "" || piece.Entries > shownFaults) {
		return model.Refuse(model.Invalid, "this is not line protocol: line %d: %.200s", piece.Line, printable(piece.Malformed.Error()))
	}
	database, policy, err := r.plan.bucketOf(piece)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	faults, err := r.session.WriteLines(ctx, client.Lines{Database: database, RetentionPolicy: cmp.Or(policy, export.DefaultPolicy), Precision: r.Precision, Text: piece.Text})
	switch {
	case err != nil:
		return err
	case len(faults.Named) == 0:
		r.total.Saved += piece.Entries
		return nil
	}
	r.total.Saved += faults.Saved
	r.total.Refused += faults.Refused
	for _, fault := range faults.Named {
		if r.named++; r.named <= shownFaults {
			fmt.Fprintf(r.session.Err, "Line %d: %s\n", piece.Line+fault.Number-1, printable(fault.Cause))
		}
	}
	return nil
}

// prepareRetry returns nil if a piece is to be tried again. It is then smaller, since its size may be why it has failed.
func (r *importRun) prepareRetry(ctx context.Context, piece export.Piece, failure error, stalled time.Duration) error {
	if errors.As(failure, new(planError)) {
		return failure
	}
	if errors.Is(failure, client.ErrTooLarge) {
		if piece.Entries == 1 {
			return failure
		}
		r.largest = max(1, min(r.size, len(piece.Text))/2)
		r.size = r.largest
		return nil
	}
	reason := model.ReasonOf(failure)
	neverReached := reason == model.Unreachable && r.total.Saved+r.total.Refused == 0
	if retry.Definite(failure) || reason == model.Unauthenticated || neverReached || stalled > r.RetryFor || !machine.Sleep(ctx, time.Second) {
		return explain(failure)
	}
	fmt.Fprintf(r.session.Err, "Trying line %d again: %v\n", piece.Line, failure)
	r.largest = min(max(r.size*3/4, modestPieceBytes), r.largest)
	r.size = min(max(r.size/2, leastPieceBytes), r.largest)
	return nil
}

func (r *importRun) report() error {
	if r.JSON {
		if err := json.NewEncoder(r.session.Out).Encode(r.total); err != nil {
			return err
		}
	} else {
		fmt.Fprintln(r.session.Out, r.total)
	}
	switch {
	case r.total.Saved == 0 && r.total.Refused == 0:
		return errors.New("the file has no line to load" + r.plan.passedOver())
	case r.total.Saved == 0:
		return errors.New("every line was refused")
	case r.named > 0:
		return exitError{errors.New("some lines were refused, or saved with a flaw"), exitAttention}
	}
	return nil
}
