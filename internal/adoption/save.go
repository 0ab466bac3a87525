package adoption

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// maxAttempts bounds how often a batch is judged again, because another adoption, a delete or an expiry came first.
const maxAttempts = 64

// save adds the adoptable objects of a page as they are read, so its changes are spread as evenly as its reads.
func (r *run) save(ctx context.Context, p *page) error {
	var ranks ranking
	for {
		batch, err := p.nextBatch(r.batches.size())
		if err != nil || len(batch) == 0 {
			return err
		}
		began := time.Now()
		if !r.DryRun {
			if err := ranks.extend(ctx, r.Node, batch); err != nil {
				return err
			}
		}
		index, err := r.saveBatch(ctx, batch, &ranks)
		if err != nil {
			return err
		}
		r.batches.saved(time.Since(began))
		p.index = max(p.index, index)
	}
}

// awaitArchived also waits for the objects that the page found adopted, since the run that saved them may have been broken off.
func (r *run) awaitArchived(ctx context.Context, p *page) error {
	index := max(p.index, r.known.lastOfOthers())
	if r.DryRun || index == 0 {
		return nil
	}
	if err := r.Node.AwaitArchived(ctx, index); err != nil {
		return bucketFailure(err)
	}
	return nil
}

// errOutranked says that another run has saved a file of the folder, with a rank that it reserved later. That file is
// listed earlier, and would still win over those of the batch.
var errOutranked = model.Refuse(model.Conflict, "another adoption of the folder is under way")

// saveBatch adds some objects in one change, and returns its index.
func (r *run) saveBatch(ctx context.Context, batch []*candidate, ranks *ranking) (index uint64, err error) {
	for range maxAttempts {
		if index, err = r.attempt(ctx, batch); model.ReasonOf(err) != model.Conflict && model.ReasonOf(err) != model.Precondition {
			return index, err
		}
		if errors.Is(err, errOutranked) {
			*ranks = ranking{} // New indexes are above those of the page's earlier batches, too.
			if err := ranks.extend(ctx, r.Node, batch); err != nil {
				return 0, err
			}
		}
	}
	if model.ReasonOf(err) == model.Conflict {
		return 0, model.Refuse(model.Overloaded, "other changes keep coming first: %v", err)
	}
	return 0, err
}

// attempt judges the objects in one state, and commits as of that. The log refuses the change if its findings may be out of date.
func (r *run) attempt(ctx context.Context, batch []*candidate) (uint64, error) {
	view, err := r.Node.ReadWhole(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return 0, err
	}
	r.known.catchUp(view)
	policy, columns := policyOf(view, r.Table), map[string]bool{}
	digests := map[string]string{}
	change := model.Change{ID: model.NewIDAt(r.Node.Now()), AsOf: view.Position().Index, Durability: model.Replicated}
	for _, c := range batch {
		if c.verdict = r.known.judge(c); c.outcome == adoptable {
			c.verdict = cmp.Or(admit(view, policy, c), r.checkIgnored(policy.Schema, c))
		}
		if c.outcome != adoptable {
			continue
		}
		if !r.DryRun && r.known.outranks(c.rank) {
			return 0, errOutranked
		}
		file := r.fileOf(c, c.rank)
		change.Add = append(change.Add, file)
		if c.digest != "" {
			digests[file.Key] = c.digest
		}
		for _, name := range c.original.Columns {
			columns[name] = true
		}
	}
	if r.DryRun || len(change.Add) == 0 {
		return 0, nil
	}
	if schema, fits := policy.Schema.Describe(columns); fits {
		change.Schemas = map[string]model.SchemaChange{r.Table: schema}
	}
	err = each(ctx, slices.Collect(maps.Keys(digests)), readers, func(ctx context.Context, key string) error {
		return bucket.NoteDigest(ctx, r.Store, key, digests[key])
	})
	if err != nil {
		return 0, bucketFailure(err)
	}
	at, err := r.Node.CommitAdoption(ctx, change)
	r.saved = r.saved || model.ReasonOf(err) == ""
	if err == nil {
		r.known.saved(at.Index)
	}
	return at.Index, err
}

func policyOf(view *state.View, table string) model.Policy {
	return view.Jobs().Policy(table, view, jobs.Clock(view.Clock()))
}

// admit refuses an object for which the log would refuse its whole batch.
func admit(view *state.View, policy model.Policy, c *candidate) verdict {
	span := c.original.Span
	if view.Jobs().Sweepable(c.Key) {
		return refusal("its name starts with an id and it lies under a swept prefix, or in a bucket that has yet to be swept after a move, so the sweep may have condemned it")
	}
	if span.Max < policy.Cutoff {
		return refusal(fmt.Sprintf("it ends at %s, and the table's retention keeps nothing before %s", spans.FormatTime(span.Max), spans.FormatTime(policy.Cutoff)))
	}
	if _, reason := policy.Door.Closed(span); reason != nil {
		return refusal(reason.Error())
	}
	return verdict{}
}
