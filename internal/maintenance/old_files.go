package maintenance

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// sealsAtOnce bounds the old files that are being rewritten.
	sealsAtOnce = 4
	// claimPause follows a claim that another has stood in the way of.
	claimPause = 250 * time.Millisecond
	// bytesPerLease is what a slow writer rewrites within the shortest lease.
	bytesPerLease = 64 << 20
)

// oldFileReader is the built-in engine. No other executor has files that depend on Keelson's releases.
type oldFileReader interface {
	model.SpanChecker
	LacksChecksums(context.Context, model.Objects, *model.File) (bool, error)
}

// certifier settles the files that an old level may have left unsound. It reads them through a writer's
// maintenance, and rewrites them as a compactor would.
type certifier struct {
	worker
	reader  oldFileReader
	member  uint64
	sealing machine.Semaphore
	waiting *atomic.Int64
}

// newCertifier returns nil unless the executor can have old files.
func (w *Runner) newCertifier(log Log, member uint64, waiting *atomic.Int64) *certifier {
	reader, ok := guard.As[oldFileReader](w.deps.Executor)
	if !ok {
		return nil
	}
	c := &certifier{worker: newWorker(w.deps, log, w.calls), reader: reader, member: member, sealing: w.deps.Runtime.NewSemaphore(sealsAtOnce)}
	c.resent, c.waiting = true, waiting
	return c
}

// suspects does no I/O. It is true of an original that level 5 adopted by its footer, and of any other file that is old
// enough to be from below level 3.
func (c *certifier) suspects(file *model.File, roundedUntil int64) bool {
	if model.IsAlias(file.Key) {
		return c.reader.DoubtsSpan(file)
	}
	return file.ID.Timestamp().UnixNano() <= roundedUntil && c.owns(*file)
}

// certify returns what the operator must do about a suspect, unless it is sound, has been made so, or has gone.
func (c *certifier) certify(ctx context.Context, file model.File) error {
	if !c.matters(file) {
		return nil
	}
	unsealed, err := c.examine(ctx, file)
	cure := cureOf(file, err)
	if unsealed {
		err = c.seal(ctx, file)
	}
	if err == nil || !c.matters(file) {
		return nil
	}
	if cure == "" {
		return fmt.Errorf("table %q has an old file that could not be checked or rewritten (%w): finish again once that is mended", file.Table, err)
	}
	return fmt.Errorf("table %q has an old file that is unsound or lost (%w): put the right object back, or give its rows up with `%s`", file.Table, err, cure)
}

// cureOf returns the command that gives a file up, but only if reading it has shown the fault to be the file's own.
// Any other may be the bucket's, and the command would then destroy sound rows.
func cureOf(file model.File, reading error) string {
	switch key := model.ObjectKey(file.Key); {
	case errors.Is(reading, model.ErrNoObject):
		return hint.Command("drop-file", file.Table, key)
	case model.ReasonOf(reading) == model.Invalid:
		return hint.Command("drop-file", file.Table, key, "--damaged")
	}
	return ""
}

// matters is false of a file that is no longer live, or that a drop has hidden.
func (c *certifier) matters(file model.File) bool {
	view := c.Replica.View()
	live, found := view.Catalog().Lookup(file.Table, file.ID, file.Span)
	return found && !goesAtAnyTime(view, live)
}

// examine fails for an original whose rows lie beyond the span that its footer gave the catalog.
func (c *certifier) examine(ctx context.Context, file model.File) (unsealed bool, _ error) {
	var lacks bool // A call that is abandoned may still set it.
	reading := call{job: &logpb.Job{Kind: jobs.Compaction, Table: file.Table}, limit: executeLimit}
	_, _, err := c.execute(ctx, reading, func(ctx context.Context, objects *watchedObjects, _ model.Sink) (_ model.Rewritten, err error) {
		if model.IsAlias(file.Key) {
			return model.Rewritten{}, c.reader.CheckSpan(ctx, objects, &file)
		}
		lacks, err = c.reader.LacksChecksums(ctx, objects, &file)
		return model.Rewritten{}, err
	})
	return err == nil && lacks, err
}

// seal merges a file by itself, which gives it checksums. It waits for the merges and jobs that are in its way.
func (c *certifier) seal(ctx context.Context, file model.File) error {
	if err := c.sealing.Acquire(ctx); err != nil {
		return err
	}
	defer c.sealing.Release()
	for began := c.Runtime.Now(); c.matters(file); {
		err := c.merge(ctx, file)
		if model.ReasonOf(err) != model.Conflict || c.Runtime.Now().Sub(began) > executeLimit {
			return err
		}
		if err := c.pause(ctx); err != nil {
			return err
		}
	}
	return nil
}

// pause counts a file as waiting until its next claim.
func (c *certifier) pause(ctx context.Context) error {
	c.waiting.Add(1)
	defer c.waiting.Add(-1)
	return c.Runtime.Sleep(ctx, claimPause)
}

func (c *certifier) merge(ctx context.Context, file model.File) error {
	task := model.RewriteTask{Inputs: []model.File{file}, Budget: model.Budget{Files: 1}}
	job, claimed, err := c.claimMerge(ctx, task, c.member, uint32(min(file.Bytes/bytesPerLease, jobs.MaxLeaseDoublings)))
	if err != nil {
		return err
	}
	c.own(job.Id)
	defer c.disown(job.Id)
	return c.finish(ctx, job, c.prepareMerge(ctx, claimed, job, task))
}
