package snapshot

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// Fetch returns the content of a pack. It may use the buffer, which holds an earlier pack or is nil.
type Fetch func(ctx context.Context, pack *logpb.Pack, buffer []byte) ([]byte, error)

// Beside returns a manifest whose Load takes from a view every part that it also has. A node that has fallen behind serves
// its old state while it loads the new, and so fetches, and needs room for, only what has changed. The view may be nil.
func (m *Manifest) Beside(held *state.View) *Manifest {
	sharing := *m
	sharing.held = held
	return &sharing
}

// heldParts returns a way to find the data of those that need no fetch. It gives nil for any other.
func (m *Manifest) heldParts() func(packed.Digest) []byte {
	runs, jobs := map[packed.Digest]*packed.Outline{}, map[packed.Digest][]byte{}
	if m.held != nil && !m.held.Catalog().Paged() {
		for _, section := range m.held.Maps() {
			for run := range section.Outlines() {
				runs[run.Block.Digest], runs[run.Edits.Digest] = run, run
			}
		}
		for _, part := range m.held.JobParts() {
			jobs[part.Digest] = part.Data
		}
	}
	return func(digest packed.Digest) []byte {
		switch run := runs[digest]; {
		case run == nil:
			return jobs[digest]
		case run.Block.Digest == digest:
			return run.BlockData()
		default:
			return run.Stored().Edits.Data
		}
	}
}

// lacking returns the bytes that need a fetch, of the jobs and of some parts that hold files.
func (m *Manifest) lacking(files []Location) (bytes uint64) {
	held := m.heldParts()
	for _, at := range slices.Concat(files, m.sections[len(m.sections)-1]) {
		if held(at.Digest) == nil {
			bytes += uint64(at.Length)
		}
	}
	return bytes
}

// Load rebuilds the state that a manifest describes, fetching up to width packs at once. With a
// width of one, it fetches them in order. A manifest that has an index must have been expanded.
func (m *Manifest) Load(ctx context.Context, on machine.Runtime, width int, fetch Fetch) (*state.State, error) {
	sections, err := m.gather(ctx, on, width, fetch, m.sections)
	if err != nil {
		return nil, err
	}
	maps := make([]*packed.Map, len(sections)-1)
	for i := range maps {
		if maps[i], err = loadMap(sections[i], m.Position().Index); err != nil {
			return nil, damaged("section %d: %v", i, err)
		}
	}
	if m.omitted != nil && len(maps) == mapCount {
		return m.readersState(catalog.NewPaged(m, int(m.omitted.Records), m.omitted.Hash), sections[idsMap], sections[mapCount], 0)
	}
	if len(maps) == mapCount+int(m.layers) {
		for _, layer := range maps[mapCount:] {
			catalog.ApplyLayer(maps[filesMap], layer.View)
		}
		maps = maps[:mapCount]
	}
	s, err := state.Load(m.summary, maps, dataOf(sections[len(sections)-1]))
	if err != nil {
		return nil, damaged("%v", err)
	}
	return m.checked(s, s.View().VerdictHash())
}

// checked returns a state if it has the hash that it was saved with, given that of the verdicts.
func (m *Manifest) checked(s *state.State, verdicts uint64) (*state.State, error) {
	if hash := s.View().Hash() ^ verdicts; hash != m.hash {
		return nil, damaged("the state has hash %016x, but was saved with %016x", hash, m.hash)
	}
	return s, nil
}

func dataOf(parts []packed.Part) (data [][]byte) {
	for _, part := range parts {
		data = append(data, part.Data)
	}
	return data
}

// gather copies the parts out of their packs. Were they slices of the packs, one block that
// outlived its neighbours would keep a whole pack in memory.
func (m *Manifest) gather(ctx context.Context, on machine.Runtime, width int, fetch Fetch, locations [][]Location) ([][]packed.Part, error) {
	type wanted struct {
		Location
		into *packed.Part
	}
	sections := make([][]packed.Part, len(locations))
	byPack, held := make([][]wanted, len(m.packs)), m.heldParts()
	for i, parts := range locations {
		sections[i] = make([]packed.Part, len(parts))
		for j, at := range parts {
			if at.Length == 0 {
				continue
			}
			if sections[i][j] = (packed.Part{Digest: at.Digest, Data: held(at.Digest)}); sections[i][j].Data == nil {
				byPack[at.pack] = append(byPack[at.pack], wanted{at, &sections[i][j]})
			}
		}
	}

	buffers := make([][]byte, width)
	return sections, inParallel(ctx, on, width, len(m.packs), func(ctx context.Context, worker, i int) (err error) {
		if len(byPack[i]) == 0 {
			return nil
		}
		if buffers[worker], err = fetch(ctx, m.packs[i], buffers[worker]); err != nil {
			return err
		}
		if err := CheckPack(m.packs[i], buffers[worker]); err != nil {
			return err
		}
		for _, w := range byPack[i] {
			*w.into = packed.Part{Digest: w.Digest, Data: bytes.Clone(buffers[worker][w.offset:][:w.Length])}
		}
		return nil
	})
}

// inParallel does numbered tasks in order, up to width at once, and returns the first failure. The caller is one of the
// workers, so a width of one starts nothing.
func inParallel(ctx context.Context, on machine.Runtime, width, tasks int, do func(ctx context.Context, worker, task int) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var taken atomic.Int64
	work := func(worker int) {
		for i := int(taken.Add(1) - 1); i < tasks && ctx.Err() == nil; i = int(taken.Add(1) - 1) {
			if err := do(ctx, worker, i); err != nil {
				fail(err)
			}
		}
	}
	others := on.NewGroup()
	for worker := 1; worker < min(width, tasks); worker++ {
		others.Go(func() { work(worker) })
	}
	work(0)
	others.Wait()
	return context.Cause(ctx)
}

// CheckPack returns ErrDamaged unless the data is the pack's.
func CheckPack(pack *logpb.Pack, data []byte) error {
	if len(data) != int(pack.Bytes) || xxhash.Sum64(data) != pack.Checksum {
		return damaged("pack %q fails its checksum", pack.Name)
	}
	return nil
}

// loadMap checks the runs on every core, and joins them.
func loadMap(parts []packed.Part, index uint64) (*packed.Map, error) {
	if len(parts)%2 != 0 {
		return nil, packed.ErrMalformed
	}
	runs := make([]packed.Run, len(parts)/2)
	workers := runtime.GOMAXPROCS(0)
	var group errgroup.Group
	for worker := range min(workers, len(runs)) {
		group.Go(func() (err error) {
			for i := worker; i < len(runs) && err == nil; i += workers {
				runs[i], err = packed.Load(packed.Stored{Block: parts[2*i], Edits: parts[2*i+1]})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return packed.Assemble(runs, index)
}
