package maintenance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A request carries checkBytes, which fill a few packets, since a link may drop only full ones.
	checkBytes = 4 << 10
	// The executor is given a file of up to sampleBytes.
	sampleBytes = 64 << 10
	// longUpload is just past the usual limit of a proxy.
	longUpload = 1<<20 + 1
	// maxTriedSeals bounds the open jobs whose keys are tried.
	maxTriedSeals = 4
)

// needs is what some work takes, as checks whose cost does not grow with the work, and that change nothing.
type needs struct {
	requests []request
	tasks    []task
	// samples are small calls to the executor.
	samples []task
}

// gateNeeds is what a takeover takes: the probe, the head, and the seals that the leader has not made.
func (c *checker) gateNeeds(view *state.View) needs {
	n := needs{requests: []request{c.readHead, c.offerAt(layout.HeadKey)}, tasks: []task{c.probe}}
	tried := 0
	for _, job := range view.Jobs().Open() {
		if job.Kind != jobs.Compaction && job.Term < view.Position().Term && len(job.Outputs) > 0 && tried < maxTriedSeals {
			n.requests = append(n.requests, c.offerAt(job.Outputs[0]))
			tried++
		}
	}
	return n
}

// needsOf fails if the work has files that this node cannot read.
func (c *checker) needsOf(view *state.View, u undone) (n needs, _ error) {
	switch u.name {
	case theGate:
		return c.gateNeeds(view), nil
	case longCheck:
		return needs{tasks: []task{c.uploadLong}}, nil
	}
	job := u.job
	if u.rehearsed {
		return needs{tasks: []task{func(ctx context.Context) error { return c.rehearse(ctx, view, job) }}}, nil
	}
	for i, key := range job.Outputs[:min(len(job.Outputs), 2)] {
		if i == 0 || job.Kind == jobs.Checkpoint { // That has two folders.
			n.requests = append(n.requests, c.offerBeside(key))
		}
	}
	switch job.Kind {
	case jobs.Rollup, jobs.Delete:
		inputs, err := c.inputsOf(view, job)
		if len(inputs) == 0 {
			return n, err
		}
		file := &inputs[0]
		n.requests = append(n.requests, c.read(file.Key, min(int64(file.Bytes), checkBytes)))
		n.samples = []task{func(ctx context.Context) error { return c.executeSample(ctx, view, job, file) }}
	case jobs.Collection:
		for oldest := range view.Jobs().Queued(jobs.BatchOf(job)) {
			n.requests = append(n.requests, func(ctx context.Context, _ int) error { return c.once.Delete(ctx, []string{oldest.Key}) })
			break
		}
	case jobs.Sweep:
		if rest := territoryOfPass(view).from(view.Jobs().Sweep().Cursor); len(rest) > 0 {
			n.requests = append(n.requests, c.list(rest[0]))
		}
	case jobs.Checkpoint:
		if base := view.Jobs().Checkpoint().GetKeys(); len(base) > 0 {
			n.requests = append(n.requests, c.read(base[0], 1))
		}
	default:
	}
	return n, nil
}

// inputsOf returns what one call to the executor would read. A rollup needs all of its files. A rewrite lands what it
// can, so the first that is left stands for those that fail.
func (c *checker) inputsOf(view *state.View, job *logpb.Job) (_ []model.File, unreadable error) {
	if job.Kind == jobs.Rollup {
		return c.readable(view, job, model.Selection{Table: job.Table, Span: spans.Of(job)})
	}
	table := view.Jobs().Table(job.Table)
	for file := range table.LeftOf(job, view) {
		switch {
		case table.HidesAll(&file):
		case c.owns(file):
			return []model.File{file}, nil
		default:
			unreadable = fmt.Errorf("this node cannot read file %s", file.Key)
		}
	}
	return nil, unreadable
}

// readHead fails as a takeover would.
func (c *checker) readHead(ctx context.Context, _ int) error {
	view := c.Replica.View()
	term := view.Position().Term
	switch head, _, err := layout.ReadHead(ctx, c.once); {
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, layout.ErrHeadDamaged): // A leader replaces either.
		return nil
	case err != nil:
		return err
	case head.Epoch == view.Roster().Epoch && head.Term == term: // The leader's own may be ahead of this log.
		return nil
	default:
		return fence.CheckHead(head, term, view)
	}
}

// offerAt tries a write of the very key, which every leader would need.
func (c *checker) offerAt(key string) request {
	return func(ctx context.Context, _ int) error {
		_, err := c.once.Create(ctx, key, nil)
		return err
	}
}

// offerBeside tries a new key each time, as a job's attempts do. One key may lie on a machine of the store that is in trouble.
func (c *checker) offerBeside(key string) request {
	return func(ctx context.Context, run int) error {
		_, err := c.once.Create(ctx, key+"."+strconv.Itoa(run)+bucket.TrialSuffix, make([]byte, checkBytes))
		return err
	}
}

// read takes the word that an object is missing for an answer, since every writer would get it.
func (c *checker) read(key string, length int64) request {
	return func(ctx context.Context, _ int) error {
		_, err := c.once.Objects().GetRange(ctx, key, 0, length)
		if errors.Is(err, model.ErrNoObject) {
			return nil
		}
		return err
	}
}

func (c *checker) list(prefix string) request {
	return func(ctx context.Context, _ int) error {
		_, _, err := c.once.List(ctx, prefix, "")
		return err
	}
}

func (c *checker) probe(ctx context.Context) error {
	defer c.progress.begin(nil, "the probe", probeTime).end()
	return c.runner.probe(ctx)
}

func (c *checker) uploadLong(ctx context.Context) error {
	return bucket.ProbeLength(ctx, c.Runtime, c.Bucket.As(transfer.Control).Once().Within(stallAfter+timeFor(longUpload)), c.Node, longUpload)
}

// executeSample shows whether the executor works, on one file of a job. If that is large, it is enough that the executor asks for it.
func (c *checker) executeSample(ctx context.Context, view *state.View, job *logpb.Job, file *model.File) (err error) {
	s := &sample{key: file.Key}
	if file.Bytes <= sampleBytes {
		read := c.Bucket.As(transfer.Trial).Within(requestLimit).Objects()
		if s.body, err = read.GetRange(ctx, file.Key, 0, int64(file.Bytes)); err != nil {
			return fmt.Errorf("%w: %w", errNoEvidence, err)
		}
	}
	_, _, err = c.execute(ctx, call{job: job, limit: executeLimit}, func(ctx context.Context, _ *watchedObjects, _ model.Sink) (model.Rewritten, error) {
		return c.dryRun(ctx, s, view, job, []model.File{*file}, sampleBudget)
	})
	if ctx.Err() == nil && (s.exceeded.Load() || errors.Is(err, model.ErrTooLarge)) {
		return nil
	}
	return err
}

// rehearse shows whether the executor gets through a whole job.
func (c *checker) rehearse(ctx context.Context, view *state.View, job *logpb.Job) error {
	inputs, err := c.inputsOf(view, job)
	if len(inputs) == 0 {
		return err
	}
	budget := model.Budget{Memory: c.pool().MemoryFor(math.MaxInt64), Files: len(job.Outputs)}
	_, _, err = c.execute(ctx, call{job: job, limit: executeLimit}, func(ctx context.Context, objects *watchedObjects, _ model.Sink) (model.Rewritten, error) {
		return c.dryRun(ctx, objects, view, job, inputs, budget)
	})
	return err
}

// dryRun has the executor do a job's kind of work on some files, and keeps no output.
func (c *checker) dryRun(ctx context.Context, objects model.Objects, view *state.View, job *logpb.Job, inputs []model.File, budget model.Budget) (model.Rewritten, error) {
	rollup, series := view.Jobs().RollupOf(job), spans.StripingOf(job)
	if job.Kind != jobs.Rollup || rollup == nil {
		return c.Executor.StreamRewrite(ctx, objects, model.RewriteTask{Inputs: inputs, Consecutive: true, Budget: budget}, discard{})
	}
	task := model.RollupTask{
		Table: job.Table, Into: rollup.Into, Window: time.Duration(rollup.Window), Spec: rollup.Spec, Details: rollup.FieldDetails(),
		Span: spans.Of(job), Inputs: inputs, StripeTag: series.Tag, Stripes: series.Stripes, Budget: budget,
	}
	return model.Rewritten{}, c.Executor.StreamRollup(ctx, objects, task, discard{})
}

var sampleBudget = model.Budget{Memory: 64 * sampleBytes, Splittable: true, Provisional: true}

// sample is a bucket of one small file.
type sample struct {
	key  string
	body []byte
	// exceeded is set once the executor has asked for more.
	exceeded atomic.Bool
}

func (s *sample) GetRange(_ context.Context, key string, offset, length int64) ([]byte, error) {
	if key != s.key || offset < 0 || length < 0 || offset >= int64(len(s.body)) {
		s.exceeded.Store(true)
		return nil, io.ErrUnexpectedEOF
	}
	rest := s.body[offset:]
	return append([]byte(nil), rest[:min(length, int64(len(rest)))]...), nil
}

// discard is a sink that keeps nothing.
type discard struct{}

func (d discard) Create() (model.OutputWriter, error) { return d, nil }
func (discard) Write(p []byte) (int, error)           { return len(p), nil }
func (discard) Finish(model.Output) error             { return nil }
