package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// undoWritePause is each writer's rest between two changes to the table that is being undone.
const undoWritePause = 10 * time.Millisecond

// undo expires a whole table by mistake, and takes that back while every writer adds files to the table.
func (r *run) undo(ctx context.Context) error {
	writer, ok := r.writers[0].(*keelsonNode)
	if !ok {
		return ErrUnsupported
	}
	table := r.prefix + "_undone"
	if err := r.fill(ctx, map[string]int{table: r.Expire}); err != nil {
		return err
	}
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		mistake, err := writer.maintenance.SetRetention(ctx, connect.NewRequest(&api.SetRetentionRequest{Id: newID().String(), Table: table, Keep: durationpb.New(time.Second)}))
		if err != nil {
			return err
		}
		whole := model.Selection{Table: table, Span: model.AllTime()}
		if err := r.awaitHidden(ctx, r.hourOf(table, 1)); err != nil {
			return err
		}
		machine.Sleep(ctx, r.Duration)

		row, saves := Row{"undo", []Figure{{"files", float64(r.Expire)}}}, &samples{}
		s, err := l.observe(ctx, func() error {
			stop, began := r.keepWriting(ctx, table, saves), time.Now()
			_, err := writer.maintenance.Undo(ctx, connect.NewRequest(&api.UndoRequest{Id: newID().String(), Indexes: []uint64{mistake.Msg.Index}}))
			row.ms("undone_in", time.Since(began))
			machine.Sleep(ctx, aftermath)
			return errors.Join(err, stop())
		})
		if err != nil {
			return err
		}
		row.latency("own_save", saves)
		r.publish(s.fullRow(row))
		_, err = r.list(ctx, r.readers[0], whole, r.ledger.newestIndex()) // The ledger knows nothing of the mistake.
		return err
	})
}

// awaitHidden waits until a reader lists no file in which nothing has expired.
func (r *run) awaitHidden(ctx context.Context, of model.Selection) error {
	return await(ctx, "the rows to expire", func(ctx context.Context) error {
		files, _, err := r.readers[0].List(ctx, of, 0)
		if slices.ContainsFunc(files, func(f model.File) bool { return len(f.Expired) == 0 }) {
			machine.Sleep(ctx, 100*time.Millisecond)
			return errors.New("some still show")
		}
		return err
	})
}

// keepWriting adds files that no retention takes, through every writer, until it is stopped.
func (r *run) keepWriting(ctx context.Context, table string, took *samples) (stop func() error) {
	writing, cancel := context.WithCancel(ctx)
	var writers errgroup.Group
	for turn := range r.writers {
		random := rand.New(rand.NewPCG(r.Seed, uint64(turn)))
		writers.Go(func() (err error) {
			for err == nil && machine.Sleep(writing, undoWritePause) {
				file, began := newFile(random, table, "h", r.hourOf(table, -2).Span), time.Now()
				_, _, err = r.commit(ctx, model.Change{ID: newID(), Add: []model.File{file}}, turn, bulkPatience)
				took.add(time.Since(began))
			}
			return err
		})
	}
	return func() error {
		cancel()
		return writers.Wait()
	}
}
