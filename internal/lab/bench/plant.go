package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// Committing 100 million files takes many minutes. So this file plants them in the snapshots of stopped writers.

// plantedIndex is the index at which the planted files claim to have been added.
const plantedIndex = 1

// plantedTable names a table by its rank. Such names sort behind all others of a run.
func (r *run) plantedTable(rank int) string { return fmt.Sprintf("planted_%s_%04d", r.prefix, rank) }

// grow returns the blocks of a catalog of about so many files of history, as uneven as the traffic. The ledger learns of them.
func (r *run) grow(ctx context.Context, files int) ([]packed.Run, error) {
	const pieceFiles = 250_000
	var weights float64
	for rank := range tableCount {
		weights += math.Pow(float64(rank+1), -tableSkew)
	}
	var pieces []*[]packed.Run
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for rank := range tableCount {
		hourly := int(math.Ceil(float64(files) * math.Pow(float64(rank+1), -tableSkew) / weights / historyHours))
		for from, step := 0, max(1, pieceFiles/hourly); from < historyHours && ctx.Err() == nil; from += step {
			piece := new([]packed.Run)
			pieces = append(pieces, piece)
			group.Go(func() (err error) {
				*piece, err = r.growHours(rank, hourly, from, min(from+step, historyHours))
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var runs []packed.Run
	for _, piece := range pieces {
		runs = append(runs, *piece...)
	}
	return runs, nil
}

// growHours returns the blocks of some hours of one table.
func (r *run) growHours(rank, hourly, from, end int) ([]packed.Run, error) {
	random, files := rand.New(rand.NewPCG(r.Seed, uint64(rank*historyHours+from))), catalog.New(&packed.Map{})
	change := model.Change{Add: make([]model.File, hourly)}
	for hour := from; hour < end; hour++ {
		for i := range change.Add {
			file := historyFile(random, r.plantedTable(rank), hour, historyHours, r.began)
			// All last 20 minutes or more. The catalog then keeps them in one order, by time, and the pieces can be joined.
			middle := spanAround(file.Span.Min, time.Hour).Min + int64(30*time.Minute)
			file.Span = model.Span{Min: middle - (middle-file.Span.Min)*2/3 - int64(10*time.Minute), Max: middle + (file.Span.Max-middle)*2/3 + int64(10*time.Minute)}
			change.Add[i] = file
		}
		if hour == from { // A run that follows another must begin with its least key.
			slices.SortFunc(change.Add, func(a, b model.File) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
		}
		files.Begin(plantedIndex)
		files.Swap(change.Add, nil)
		known := r.ledger.sending(change)
		known.floor = 0
		r.ledger.saved(known, plantedIndex)
	}
	return runsOf(files.Freeze().Records())
}

func runsOf(records packed.View) (runs []packed.Run, _ error) {
	for outline := range records.Outlines() {
		run, err := packed.Load(outline.Stored())
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	return runs, nil
}

// plant adds blocks to the snapshot in each of some data directories. They share the files on disk.
func plant(runs []packed.Run, directories []string) error {
	var first snapshot.Dir
	for i, directory := range directories {
		dir := snapshot.Dir{FS: disk.OS{}, Path: filepath.Join(directory, "snapshot")}
		planted, err := withRuns(dir, runs)
		if i == 0 {
			first = dir
		} else if err == nil {
			err = linkAll(first.Path, dir.Path)
		}
		if err == nil {
			err = dir.Save(planted.View())
		}
		if err != nil {
			return fmt.Errorf("plant files in %s: %w", directory, err)
		}
	}
	return nil
}

func withRuns(dir snapshot.Dir, runs []packed.Run) (*state.State, error) {
	stored, err := dir.Load()
	if err != nil {
		return nil, err
	}
	view := stored.View()
	var maps []*packed.Map
	for _, records := range view.Maps() {
		own, err := runsOf(records)
		if err != nil {
			return nil, err
		}
		m, err := packed.Assemble(slices.Concat(own, runs), view.Position().Index)
		if err != nil {
			return nil, err
		}
		maps, runs = append(maps, m), nil // The first is the catalog.
	}
	var jobs [][]byte
	for _, part := range view.JobParts() {
		jobs = append(jobs, part.Data)
	}
	return state.Load(view.Summary(), maps, jobs)
}

// linkAll replaces a directory with one that has the same files as another.
func linkAll(from, to string) error {
	entries, err := os.ReadDir(from)
	err = errors.Join(err, os.RemoveAll(to), os.Mkdir(to, 0o700))
	for _, entry := range entries {
		err = errors.Join(err, os.Link(filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())))
	}
	return err
}
