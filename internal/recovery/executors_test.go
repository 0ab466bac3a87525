package recovery_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

type describing interface {
	model.Executor
	model.Describer
}

// embedding is a host with another executor, which has only the methods that it shows.
type embedding struct {
	*host
	executor model.Executor
}

func (e embedding) Format() (model.Executor, model.Objects) {
	return guard.Executor(e.executor, slog.New(slog.DiscardHandler)), e.host
}

func (h *host) takeBackBy(t *testing.T, executor model.Executor) recovery.Taken {
	return must(recovery.TakeBack(t.Context(), embedding{h, executor}, h.store, 0, false))
}

func TestAWriteWhoseRowsCarryRanksIsTakenBack(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	must(r.store.Create(t.Context(), r.deleted.Key, []byte("rows"))) // With no file gone, no merge is wanted.
	write := r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	write.Index = 1
	r.uploaded[write.Key] = write
	h := r.restore(t, backup)
	if taken := h.takeBackBy(t, struct{ describing }{h}); !slices.Equal(h.shown(), []int64{1, 2}) || len(taken.Left)+len(taken.Doubts) > 0 {
		t.Errorf("got %+v, and the table shows %v", taken, h.shown())
	}
}

func TestTheOutputOfAnOpenJobIsNoWriteWhateverItsExecutorSays(t *testing.T) {
	r := newRuin(t)
	input := r.save(t, model.Span{Min: 1, Max: 2})
	merge := r.upload(t, "wind", input.Span)
	claim := &logpb.Job{Id: r.ID().Bytes(), Kind: jobs.Compaction, Table: "wind", MinTime: 1, MaxTime: 2, Outputs: []string{merge.Key}}
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}})
	r.erase(t, "wind", model.Span{Min: 1, Max: 1})
	r.checkpoint(t)
	h := r.restore(t, r.backUp(t))
	if taken := h.takeBackBy(t, struct{ describing }{h}); !slices.Equal(h.shown(), []int64{2}) {
		t.Errorf("got %+v, and the table shows %v", taken, h.shown())
	}
}

type streamRewrite func(context.Context, model.Objects, model.RewriteTask, model.Sink) (model.Rewritten, error)

// streamer has the stub of a Rewrite that model.Streamer allows.
type streamer struct {
	model.Streamer
	model.Describer
	rewrite streamRewrite
}

func (streamer) Rewrite(context.Context, model.Objects, []model.File) (model.Output, error) {
	return model.Output{}, nil
}

func (s streamer) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	return s.rewrite(ctx, objects, task, sink)
}

func TestAStreamerIsAskedAsAJobWouldAskIt(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	write := r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	h := r.restore(t, backup)
	sound := model.StreamerOf(h)
	for name, rewrite := range map[string]streamRewrite{
		"panics": func(context.Context, model.Objects, model.RewriteTask, model.Sink) (model.Rewritten, error) {
			panic("an odd file")
		},
		"loses the rows": func(context.Context, model.Objects, model.RewriteTask, model.Sink) (model.Rewritten, error) {
			return model.Rewritten{}, nil
		},
		"makes no copy": func(context.Context, model.Objects, model.RewriteTask, model.Sink) (model.Rewritten, error) {
			return model.Rewritten{Unchanged: true}, nil
		},
	} {
		if taken := h.takeBackBy(t, streamer{sound, h, rewrite}); len(taken.Left) != 1 || taken.Left[0].Key != write.Key || h.untaken(t) != 1 {
			t.Errorf("with one that %s, got %+v", name, taken)
		}
	}
	if taken := h.takeBackBy(t, streamer{sound, h, sound.StreamRewrite}); !slices.Equal(h.shown(), []int64{1, 2}) || h.untaken(t) != 0 {
		t.Errorf("got %+v, and the table shows %v", taken, h.shown())
	}
}

// The catalog alone knows a file's shard. An object that no checkpoint lists can only be named.
func TestAnObjectWhoseExecutorNamesNoShardHeedsADeleteByShard(t *testing.T) {
	for listed, shard := range map[bool]string{true: "eu", false: ""} {
		r := newRuin(t)
		backup := r.backUp(t)
		write := r.upload(t, "wind", model.Span{Min: 1, Max: 2})
		write.Shard = "eu"
		r.Commit([]model.File{write}, nil)
		if listed {
			r.checkpoint(t)
		}
		r.Pass(2 * time.Second)
		erasure := &logpb.RowDelete{Id: r.ID().Bytes(), MinTime: 1, MaxTime: 1, Shard: &write.Shard}
		r.leaveReceipt(t, r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: erasure}}))
		h := r.restore(t, backup)
		taken := h.takeBack(t)
		copies := slices.Collect(h.State.View().Files(model.Selection{Table: "wind", Span: write.Span}))
		if !slices.Equal(h.shown(), []int64{2}) || copies[0].Shard != shard || (len(taken.Doubts) == 0) != listed {
			t.Errorf("listed is %v: got %+v, and the files %+v", listed, taken, copies)
		}
	}
}

func TestAnObjectOfAnUnknownShardIsNamedIfItsTableHasShards(t *testing.T) {
	r := newRuin(t)
	earlier := r.upload(t, "wind", model.Span{Min: 1, Max: 1})
	earlier.Shard = "eu"
	r.Commit([]model.File{earlier}, nil)
	backup := r.backUp(t)
	write := r.upload(t, "wind", model.Span{Min: 2, Max: 2})
	if taken := r.restore(t, backup).takeBack(t); len(taken.Doubts) != 1 || taken.Doubts[0].Key != write.Key {
		t.Errorf("got %+v", taken)
	}
}
