package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// The scenarios in this file depend on the size of the catalog.

const (
	bulkFiles    = 2000 // in one change
	bulkInFlight = 16
	swapFiles    = 20_000
)

// loadHistory fills the catalog with thirty days of files, and waits for every node to hold them.
func (r *run) loadHistory(ctx context.Context) error {
	if r.Files == 0 {
		return nil
	}
	r.tell("loading %d files", r.Files)
	began := time.Now()
	if err := r.fill(ctx, r.traffic.historyOf(r.Files)); err != nil {
		return err
	}
	if err := r.catchUp(ctx, slices.Concat(r.writers, r.readers)...); err != nil {
		return err
	}
	r.tell("loaded %.0f files/s", float64(r.Files)/time.Since(began).Seconds())
	return nil
}

// fill gives each table a number of files of history, oldest first.
func (r *run) fill(ctx context.Context, counts map[string]int) error {
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(bulkInFlight)
	turn := 0
	for table, n := range counts {
		for first := 0; first < n && ctx.Err() == nil; first += bulkFiles {
			turn++
			random := rand.New(rand.NewPCG(r.Seed, uint64(turn)))
			commits.Go(func() error {
				change := model.Change{ID: newID()}
				for i := first; i < min(n, first+bulkFiles); i++ {
					change.Add = append(change.Add, historyFile(random, table, i, n, r.began))
				}
				_, _, err := r.commit(ctx, change, random.IntN(len(r.writers)), bulkPatience)
				return err
			})
		}
	}
	return commits.Wait()
}

// catchUp returns once the nodes list an hour of history as of the newest acknowledged change.
func (r *run) catchUp(ctx context.Context, nodes ...Node) error {
	index := r.ledger.newestIndex()
	of := r.hourOf(r.traffic.tables[tableCount/10], historyHours/2)
	waits, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		waits.Go(func() error {
			return await(ctx, node.Name()+" to catch up", func(ctx context.Context) error {
				_, err := r.list(ctx, node, of, index)
				return err
			})
		})
	}
	return waits.Wait()
}

func (r *run) hourOf(table string, hoursAgo int) model.Selection {
	return model.Selection{Table: table, Span: spanAround(r.began.Add(-time.Duration(hoursAgo)*time.Hour).UnixNano(), time.Hour)}
}

// listing has the readers list random hours of the largest table, one after another.
func (r *run) listing(ctx context.Context) error {
	return r.underLoad(ctx, r.Pace, func(*load) error {
		random := rand.New(rand.NewPCG(r.Seed, 2))
		var took, perThousand samples
		listed := 0
		for end := time.Now().Add(r.Duration); time.Now().Before(end); {
			of, reader := r.hourOf(r.traffic.tables[0], 1+random.IntN(historyHours)), r.readers[random.IntN(len(r.readers))]
			began := time.Now()
			files, index, err := reader.List(ctx, of, 0)
			if err != nil {
				return err
			}
			elapsed := time.Since(began)
			r.ledger.listed(reader.Name(), of, 0, index, files)
			took.add(elapsed)
			perThousand.add(elapsed * 1000 / time.Duration(max(1, len(files))))
			listed += len(files)
		}
		row := Row{Scenario: "listing"}
		row.count("listings", int64(took.count()))
		row.count("files_each", int64(listed/took.count()))
		row.latency("listing", &took)
		row.latency("per_1000_files", &perThousand)
		r.publish(row)
		return nil
	})
}

// swap replaces a great many files with one, in one change. Its "saved" is that change's own.
func (r *run) swap(ctx context.Context) error {
	return r.trials(ctx, "swap", func(l *load, g *gapTrials, trial int, _ Node, _ uint64) (*tally, error) {
		return l.swapTable(ctx, fmt.Sprintf("%s_swap%d", r.prefix, trial), trial, &g.saved)
	})
}

// swapTable fills a table, and tallies the load while all its files are swapped.
func (l *load) swapTable(ctx context.Context, table string, turn int, took *samples) (*tally, error) {
	if err := l.fill(ctx, map[string]int{table: swapFiles}); err != nil {
		return nil, err
	}
	whole, reader := model.Selection{Table: table, Span: model.AllTime()}, l.readers[turn%len(l.readers)]
	files, err := l.list(ctx, reader, whole, l.ledger.newestIndex())
	if err != nil {
		return nil, err
	}
	merged := historyFile(rand.New(rand.NewPCG(l.Seed, 3)), table, 0, 1, l.began)
	machine.Sleep(ctx, l.Pause)
	return l.during(func() error {
		leadIn(ctx)
		began := time.Now()
		at, _, err := l.commit(ctx, model.Change{ID: newID(), Add: []model.File{merged}, Remove: files}, turn, bulkPatience)
		if err != nil {
			return err
		}
		took.add(time.Since(began))
		_, err = l.list(ctx, reader, whole, at.Index)
		machine.Sleep(ctx, aftermath)
		return err
	})
}

// expiry shortens a retention so that a whole table falls due at once.
func (r *run) expiry(ctx context.Context) error {
	if r.canaries == nil {
		return ErrUnsupported
	}
	table := r.prefix + "_expiring"
	if err := r.fill(ctx, map[string]int{table: r.Expire}); err != nil {
		return err
	}
	if err := r.catchUp(ctx, r.readers...); err != nil {
		return err
	}
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		row := Row{"expiry", []Figure{{"files", float64(r.Expire)}}}
		s, err := l.observe(ctx, func() error {
			began := time.Now()
			if err := r.setRetention(ctx, time.Second, table); err != nil {
				return err
			}
			// The newest hour goes last and is cheap to list; then the whole table must be empty.
			for _, of := range []model.Selection{r.hourOf(table, 1), {Table: table, Span: model.AllTime()}} {
				if err := r.awaitEmpty(ctx, of); err != nil {
					return err
				}
			}
			row.ms("expired_in", time.Since(began))
			machine.Sleep(ctx, r.Duration)
			return nil
		})
		if err == nil {
			r.publish(s.fullRow(row))
		}
		return err
	})
}

func (r *run) awaitEmpty(ctx context.Context, of model.Selection) error {
	return await(ctx, "the files to expire", func(ctx context.Context) error {
		files, _, err := r.readers[0].List(ctx, of, 0)
		if err == nil && len(files) > 0 {
			machine.Sleep(ctx, 100*time.Millisecond)
			return errors.New("some are still listed")
		}
		return err
	})
}

// restart kills a follower and times its return: it answers as current, and is ready to vote.
func (r *run) restart(ctx context.Context) error {
	return r.underLoad(ctx, r.Pace, func(*load) error {
		var took samples
		for trial := range r.Trials {
			leader, _, err := r.leader(ctx)
			if err != nil {
				return err
			}
			followers := slices.DeleteFunc(slices.Clone(r.writers), func(n Node) bool { return n == leader })
			if len(followers) == 0 {
				return fmt.Errorf("%w: there is only one writer", ErrUnsupported)
			}
			if err := r.restartWriter(ctx, followers[trial%len(followers)], &took); err != nil {
				return err
			}
		}
		row := Row{"restart", []Figure{{"trials", float64(r.Trials)}}}
		row.spread("voting", &took)
		r.publish(row)
		return nil
	})
}

func (r *run) restartWriter(ctx context.Context, writer Node, took *samples) error {
	start, err := r.cluster.Inject(ctx, Crash, writer)
	if err != nil {
		return err
	}
	machine.Sleep(ctx, r.Pause)
	began := time.Now()
	if err := start(); err != nil {
		return err
	}
	if err := r.catchUp(ctx, writer); err != nil {
		return err
	}
	_, _, err = r.leader(ctx)
	took.add(time.Since(began))
	return err
}
