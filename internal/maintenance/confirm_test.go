package maintenance

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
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

// overheard is a compactor's log that shows each command to a function first.
type overheard struct {
	*node
	hear func(*logpb.JobsCommand)
}

func (o overheard) Propose(ctx context.Context, command []byte) (model.Position, error) {
	_, work := workOf(command)
	o.hear(work)
	return o.node.Propose(ctx, command)
}

// A list for each of 4,096 inputs, under the most deletes, would take 320 MiB that no budget counts.
func TestTheInputsOfAMergeAndOfItsCheckShareTheirPendingDeletes(t *testing.T) {
	const files, deletes = 20, 40
	scenario(t, func(c *cluster) {
		for i := range files {
			c.write("raw", point(time.Duration(i), "a", 1))
		}
		for i := range deletes {
			c.delete("raw", model.AllTime(), fmt.Sprint("t", i))
		}
		var checked atomic.Int64
		check := func(whose string, inputs []model.File) {
			checked.Add(1)
			for _, input := range inputs {
				if len(input.PendingDeletes) != deletes || &input.PendingDeletes[0] != &inputs[0].PendingDeletes[0] {
					t.Errorf("an input of the %s has a list of its own, with %d deletes", whose, len(input.PendingDeletes))
					return
				}
			}
		}
		n := c.newNode("compactor", using(streamingToy{during: func(inputs []model.File, _ model.Budget) { check("merge", inputs) }}), forwarding)
		log := overheard{n, func(work *logpb.JobsCommand) {
			if work.GetEnd().GetResult() != nil {
				m, _ := mergeOf(c.view(), work.GetEnd())
				check("check", m.inputs)
			}
		}}
		n.start(func(ctx context.Context) error { return n.runner.Compact(ctx, log, n.member) })
		c.until("the merge", time.Minute, func() bool { return len(c.files("raw")) == 1 })
		c.equal("looks at the inputs", checked.Load(), 2)
	})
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
