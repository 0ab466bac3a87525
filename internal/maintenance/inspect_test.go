package maintenance

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

// describing reads an object whole.
type describing struct{ toy }

func (x describing) DescribeObject(ctx context.Context, objects model.Objects, key string, size int64) (model.Description, error) {
	rows, err := x.read(ctx, objects, []model.File{{Key: key, Bytes: uint64(size), Index: 1}})
	out := encode(rows)
	return model.Description{Span: out.Span, Rows: out.Rows, Meta: out.Meta}, err
}

type private struct{ model.Streamer }

func (private) Abilities() model.Abilities { return model.Abilities{Private: true} }

type inspecting struct{ toy }

func (inspecting) Inspect(context.Context, model.Objects, model.File) error {
	return model.Refuse(model.Invalid, "no")
}

func TestTheIngestRightCommitsAFileOnlyAsWhatItIs(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1), point(1, "a", 2))
		file, objects := c.files("raw")[0], c.newNode("writer").runner.deps.Bucket.Objects()
		judge := func(executor model.Executor, file model.File) error {
			return Inspect(c.ctx, guard.Executor(executor, slog.New(slog.DiscardHandler)), objects, file)
		}
		c.check(judge(describing{}, file))
		c.equal("a private file", model.ReasonOf(judge(private{model.StreamerOf(toy{})}, file)), model.Denied)
		c.equal("an Inspector's word", model.ReasonOf(judge(inspecting{}, file)), model.Invalid)
		for fault, spoil := range map[string]func(*model.File){
			"rows": func(f *model.File) { f.Rows++ }, "span": func(f *model.File) { f.Span.Min++ }, "meta": func(f *model.File) { f.Meta = nil },
			"size": func(f *model.File) { f.Bytes-- }, "lack of a size": func(f *model.File) { f.Bytes = 0 },
		} {
			stated := file
			spoil(&stated)
			c.equal("a file with the wrong "+fault, model.ReasonOf(judge(describing{}, stated)), model.Precondition)
		}
	})
}

// narrower states a span that leaves out its last row.
type narrower struct{ toy }

func (x narrower) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	out, err := x.toy.Rewrite(ctx, objects, inputs)
	out.Span.Max = out.Span.Min
	return out, err
}

// describingOnly finds nothing wrong in any comparison.
type describingOnly struct{ describing }

func (describingOnly) Compare(context.Context, model.Objects, []model.File, []model.File) error {
	return nil
}

func TestAMergeLandsOnlyAsItsObjectIsDescribed(t *testing.T) {
	for files, compactors := range map[int]model.Executor{1: toy{}, 2: narrower{}} {
		subScenario(t, func(c *cluster) {
			c.mergeTwoPoints(compactors, describingOnly{})
			time.Sleep(time.Minute)
			c.equal("files", len(c.files("raw")), files)
		})
	}
}
