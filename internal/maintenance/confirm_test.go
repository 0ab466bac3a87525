package maintenance

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/model"
)

// doubter owns the files with one meta, and finds fault with every object that it is asked about.
type doubter struct {
	toy
	meta string
}

func (d doubter) Owns(f model.File) bool { return string(f.Meta) == d.meta }

func (doubter) Confirm(context.Context, model.Objects, model.File) error {
	return errors.New("the file is damaged")
}

// relabeler gives its outputs another meta.
type relabeler struct {
	toy
	meta string
}

func (r relabeler) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	out, err := r.toy.Rewrite(ctx, objects, inputs)
	out.Meta = []byte(r.meta)
	return out, err
}

// fedBy is a compactor's log, which a writer guards.
type fedBy struct {
	*node
	writer *Runner
}

func (f fedBy) Propose(ctx context.Context, command []byte) (model.Position, error) {
	if err := f.writer.Confirm(ctx, f.node, command); err != nil {
		f.writer.NoteUnchecked(ctx, f.node, command)
		return model.Position{}, err
	}
	return f.node.Propose(ctx, command)
}

func TestAWritersExecutorJudgesOnlyMergesOfItsOwnFormat(t *testing.T) {
	for _, merge := range []struct {
		writerOwns, output string
		lands              bool
	}{{"other", "toy", true}, {"toy", "toy", false}, {"toy", "other", false}, {"other", "other", false}} {
		t.Run(fmt.Sprint(merge), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.write("raw", point(0, "a", 1))
				c.write("raw", point(1, "a", 2))
				c.trustCompactors(true)
				writer := c.newNode("writer", using(doubter{meta: merge.writerOwns}))
				n := c.newNode("compactor", using(relabeler{meta: merge.output}), forwarding)
				n.start(func(ctx context.Context) error { return n.runner.Compact(ctx, fedBy{n, writer.runner}, n.member) })
				time.Sleep(time.Minute)
				c.equal("the merge has landed", len(c.files("raw")) == 1, merge.lands)
			})
		})
	}
}

func TestAWriterWithNoStateLeavesAClaimToAnother(t *testing.T) {
	runner := &Runner{deps: Deps{Replica: replica.New()}}
	command, err := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: &logpb.Job{Table: "raw"}}})
	if err != nil {
		t.Fatal(err)
	}
	if err := runner.Confirm(t.Context(), nil, command); model.ReasonOf(err) != model.Unreachable {
		t.Errorf("got %v, want a refusal that sends it to another writer", err)
	}
}
