package adoption

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// listed is what a run holds of every object in its folder.
type listed struct {
	bucket.Object
	verdict
	// again is as in model.Alias.
	again bool
	// compared is set once its rows are known to repeat none of the folder's, its own included.
	compared bool
}

// survey judges all that can be judged only of a whole folder, and returns the objects that are behind the cursor. Its
// verdicts do not depend on where an earlier run was broken off, so what one run refuses the next does not take.
func (r *run) survey(ctx context.Context) ([]*listed, error) {
	byKey := map[string]*listed{}
	wanted, err := r.list(ctx, r.After, byKey)
	var passed []*listed
	if err == nil && r.After != "" {
		passed, err = r.list(ctx, "", byKey)
	}
	if err != nil {
		return nil, err
	}
	all := slices.Concat(passed, wanted)
	logs, err := readLogs(ctx, r.Store, r.Prefix, all)
	if err != nil {
		return nil, err
	}
	logs.findSuperseded(r.known.isInTable)
	err = each(ctx, all, readers, func(ctx context.Context, o *listed) error { return r.screen(ctx, o, logs) })
	if err != nil {
		return nil, err
	}
	if err := r.findUnmatched(ctx, all); err != nil {
		return nil, err
	}
	return wanted, r.refuseRepeats(ctx, slices.DeleteFunc(all, func(o *listed) bool { return o.outcome != adoptable }))
}

// list returns the objects that are new to byKey. A store may list a key twice.
func (r *run) list(ctx context.Context, after string, byKey map[string]*listed) (fresh []*listed, _ error) {
	for {
		objects, more, err := r.Store.List(ctx, r.Prefix, after)
		if err != nil {
			return nil, bucketFailure(fmt.Errorf("list %q: %w", r.Prefix, err))
		}
		for _, o := range objects {
			after = o.Key
			if byKey[o.Key] == nil && !strings.HasPrefix(o.Key, r.ownFolder) {
				byKey[o.Key] = &listed{Object: o}
				fresh = append(fresh, byKey[o.Key])
			}
		}
		if !more {
			return fresh, nil
		}
	}
}

// screen judges an object without reading it.
func (r *run) screen(ctx context.Context, o *listed, logs logs) error {
	switch logged := logs.judge(o.Key); {
	case holdsNoRows(o.Object, r.Prefix):
		o.outcome = skipped
	case logged.outcome != adoptable:
		o.verdict = logged
	case o.Size == 0 && r.known.isCondemned(o.Key): // It was emptied, on a store with no conditional delete.
		o.outcome = skipped
	case o.Size == 0:
		o.verdict = refusal("it is empty")
	case o.ETag == "":
		o.verdict = refusal("the store lists it with no ETag, so a change of it could not be noticed")
	default:
		return r.screenByClaims(ctx, &candidate{listed: o})
	}
	return nil
}

func (r *run) screenByClaims(ctx context.Context, c *candidate) error {
	c.verdict = r.known.judge(c)
	if c.again && c.outcome != adoptedBefore {
		if err := r.known.learnCopies(ctx, r.Store, c.Key); err != nil {
			return bucketFailure(err)
		}
		c.verdict = r.known.judge(c)
	}
	if c.spent != nil {
		return r.compareSpans(ctx, c)
	}
	if c.earlier != nil {
		return r.compareMappings(ctx, c)
	}
	if c.outcome == adoptable {
		c.verdict = r.validate(c)
	}
	return nil
}

// each works on so many items at once, until one fails.
func each[T any](ctx context.Context, items []T, width int, work func(context.Context, T) error) error {
	tasks, tasksCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(width)
	for _, item := range items {
		if tasksCtx.Err() != nil {
			break
		}
		tasks.Go(func() error { return work(tasksCtx, item) })
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
