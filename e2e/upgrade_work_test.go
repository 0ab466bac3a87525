package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/model"
)

const (
	workPause = 100 * time.Millisecond
	// roundsPerHour gives an hour of data enough files for a compaction, and then leaves it quiet.
	roundsPerHour = 12
	// roundsPerOrder spaces the rounds that add a table with a delete and a retention.
	roundsPerOrder = 10
)

// work uses all that the first release can do, and checks each answer: ingest, corrections, queries, commits that
// are saved, refused and repeated, a chain of rollups, compaction, deletes and retention.
type work struct {
	cluster
	// patient is set if faults are under way. A call may then fail and be repeated, but never be wrong.
	patient bool
	// token, if set, is what the senders of a roll show in place of a certificate.
	token   string
	clients []*client.Client
	stop    context.CancelFunc
	running sync.WaitGroup
	rounds  atomic.Int64

	// These belong to the goroutine until it ends.
	began  time.Time
	wind   []point
	tables map[string][]point // what the other tables must come to hold
	added  []model.ID
}

func (c cluster) startWork(patient bool) *work {
	c.t.Helper()
	ctx, stop := context.WithCancel(c.t.Context())
	w := &work{cluster: c, patient: patient, stop: stop, began: hoursAgo(1000), tables: map[string][]point{}}
	if patient { // A writer that was frozen rightly sheds for a while, and the work turns to the next.
		w.shed = nil
	}
	for i, nodes := 0, c.Nodes(); i < len(nodes); i++ {
		w.clients = append(w.clients, c.client(slices.Concat(nodes[i:], nodes[:i])...))
	}
	c.setChain()
	w.running.Go(func() {
		for round := 0; ctx.Err() == nil; round++ {
			if err := w.round(round); err != nil {
				c.t.Errorf("round %d of the work: %v", round, err)
				stop()
			}
			w.rounds.Add(1)
			time.Sleep(workPause)
		}
	})
	c.t.Cleanup(w.end)
	return w
}

// setChain rolls wind up by minute, and that by hour.
func (c cluster) setChain() {
	c.t.Helper()
	for _, rollup := range []*api.SetRollupRequest{
		{Table: "wind", Into: "wind_1m", Window: durationpb.New(time.Minute)},
		{Table: "wind_1m", Into: "wind_1h", Window: durationpb.New(time.Hour)},
	} {
		rollup.Id = model.NewID().String()
		_, err := c.client().Maintenance.SetRollup(c.ctx(), connect.NewRequest(rollup))
		c.check(err)
	}
}

// awaitChain waits until both of those rollups count exactly the points.
func (c cluster) awaitChain(cl *client.Client, points []point) {
	c.t.Helper()
	c.awaitRollups(cl, "wind_1m", points)
	c.eventually("the hours are right", func(ctx context.Context) error { return holdsExactly(ctx, cl, "wind_1h", time.Hour, points) })
}

func (w *work) end() {
	w.stop()
	w.running.Wait()
}

// awaitRounds returns once a few more rounds have passed, and ends a test that has failed.
func (w *work) awaitRounds() {
	w.t.Helper()
	want := w.rounds.Load() + 3
	w.eventually("the work goes on", func(context.Context) error {
		if done := w.rounds.Load(); done < want && !w.t.Failed() {
			return fmt.Errorf("it is in round %d", done)
		}
		return nil
	})
	if w.t.Failed() {
		w.t.FailNow()
	}
}

func (w *work) round(n int) error {
	ctx, cancel := context.WithTimeout(context.Background(), localtest.Patience)
	defer cancel()
	cl := w.clients[n%len(w.clients)]
	fresh := readings(w.began.Add(time.Duration(n/roundsPerHour)*time.Hour+time.Duration(n%roundsPerHour)*time.Second), 1)
	if err := w.ingest(ctx, n, "wind", fresh); err != nil {
		return err
	}
	w.wind = append(w.wind, fresh...)
	err := errors.Join(w.call(ctx, func() error { return holdsExactly(ctx, cl, "wind", time.Second, w.wind) }), w.commit(ctx, cl))
	if err == nil && !w.patient { // A write that a fault left in doubt may still land after the next.
		err = w.correct(ctx, cl, n)
	}
	if err == nil && n%roundsPerOrder == 0 {
		err = w.order(ctx, cl, n)
	}
	return err
}

// correct overwrites the same points through each writer in turn. The last write wins, whichever build and level
// gave the earlier ones their order.
func (w *work) correct(ctx context.Context, cl *client.Client, n int) error {
	const table = "corrected"
	points := readings(w.began, 1)
	for i := range points {
		points[i].power = float64(n)
	}
	if err := w.ingest(ctx, n, table, points); err != nil {
		return err
	}
	w.tables[table] = points
	return holdsExactly(ctx, cl, table, time.Second, points)
}

// call repeats a call that got no answer, if the work is patient.
func (w *work) call(ctx context.Context, attempt func() error) (err error) {
	_ = local.Poll(ctx, func(context.Context) error { // its error is err, and the deadline
		err = attempt()
		if _, wrong := errors.AsType[wrongAnswer](err); wrong || !w.patient {
			return nil
		}
		return err
	})
	return err
}

// ingest tries each writer once, as a client that knows them all does.
func (w *work) ingest(ctx context.Context, turn int, table string, points []point) error {
	return w.call(ctx, func() (failures error) {
		writers := w.Nodes(model.Writer)
		for i := range writers {
			err := w.postLines(ctx, writers[(turn+i)%len(writers)], lineProtocol(table, points))
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, err)
		}
		return failures
	})
}

// commit adds a file, repeats that change, and removes a file that does not exist. A refusal's text
// is part of a writer's state, so both builds must word it alike.
func (w *work) commit(ctx context.Context, cl *client.Client) error {
	file := foreignFile("work", time.Now())
	add, remove := adding(file), model.Change{ID: model.NewID(), Remove: []model.File{foreignFile("work", time.Now())}}
	w.added = append(w.added, file.ID)
	return w.call(ctx, func() error {
		first, err := cl.Commit(ctx, add)
		if err != nil {
			return err
		}
		second, err := cl.Commit(ctx, add)
		if err != nil {
			return err
		}
		_, err = cl.Commit(ctx, remove)
		switch refusal := api.RefusalIn(err); {
		case first != second:
			return wrongAnswer{fmt.Errorf("one change was saved at %v and at %v", first, second)}
		case err == nil:
			return wrongAnswer{errors.New("a file that does not exist was removed")}
		case refusal == nil || refusal.Reason != model.Conflict:
			return err
		}
		return nil
	})
}

// order makes a table, deletes one turbine's rows from it, and lets the older of the rest expire.
func (w *work) order(ctx context.Context, cl *client.Client, n int) error {
	table, old, recent := fmt.Sprint("solar_", n), readings(hoursAgo(100), 2), readings(hoursAgo(1), 2)
	deletion := &api.DeleteRequest{
		Id: model.NewID().String(), Table: table, Tags: map[string]string{"turbine": "north"},
		MinTime: timestamppb.New(hoursAgo(200)), MaxTime: timestamppb.Now(),
	}
	retention := &api.SetRetentionRequest{Id: model.NewID().String(), Table: table, Keep: durationpb.New(24 * time.Hour)}
	all := slices.Concat(old, recent)
	deleted := func(p point) bool { return p.turbine == "north" }
	w.tables[table] = slices.DeleteFunc(recent, deleted)
	if err := w.ingest(ctx, n, table, all); err != nil {
		return err
	}
	err := w.call(ctx, func() error {
		if _, err := cl.Maintenance.Delete(ctx, connect.NewRequest(deletion)); err != nil {
			return err
		}
		return holdsExactly(ctx, cl, table, time.Second, slices.DeleteFunc(slices.Clone(all), deleted))
	})
	return errors.Join(err, w.call(ctx, func() error {
		_, err := cl.Maintenance.SetRetention(ctx, connect.NewRequest(retention))
		return err
	}))
}

// checkDone ends the work, waits for the maintenance that it caused, and checks every running node.
func (w *work) checkDone() {
	w.t.Helper()
	w.awaitRounds()
	w.end()
	w.eventually("the compactor has merged files", func(ctx context.Context) error {
		files, err := list(ctx, w.clients[0], "wind")
		if err == nil && int64(len(files)) >= w.rounds.Load() {
			err = fmt.Errorf("%d writes are in %d files", w.rounds.Load(), len(files))
		}
		return err
	})
	slices.SortFunc(w.added, model.ID.Compare)
	for _, n := range w.Running() {
		cl := w.client(n)
		w.awaitChain(cl, w.wind)
		w.check(holdsExactly(w.ctx(), cl, "wind", time.Second, w.wind))
		for table, points := range w.tables {
			w.eventually("old rows have expired", func(ctx context.Context) error { return holdsExactly(ctx, cl, table, time.Second, points) })
		}
		var listed []model.ID
		for _, f := range w.files("work", n) {
			listed = append(listed, f.ID)
		}
		if slices.SortFunc(listed, model.ID.Compare); !slices.Equal(listed, w.added) {
			w.t.Errorf("%s lists %d files, and %d were saved", n.Name, len(listed), len(w.added))
		}
	}
	w.checkRunsOnce()
	w.checkSameState()
}
