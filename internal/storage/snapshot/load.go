package snapshot

import (
	"bytes"
	"context"
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// Fetch returns the content of a pack. It may use the buffer, which holds an earlier pack or is nil.
type Fetch func(ctx context.Context, pack *logpb.Pack, buffer []byte) ([]byte, error)

// Beside returns a manifest whose state will share the memory of every part that a view also has. A node that has fallen behind
// serves its old state while it loads the new, and so needs room only for what has changed. The view may be nil.
func (m *Manifest) Beside(held *state.View) *Manifest {
	sharing := *m
	sharing.held = held
	return &sharing
}

// heldParts returns those that need no copy, by their digests.
func (m *Manifest) heldParts() map[packed.Digest][]byte {
	if m.held == nil {
		return nil
	}
	parts := map[packed.Digest][]byte{}
	for _, section := range m.held.Maps() {
		for run := range section.Parts() {
			parts[run.Block.Digest] = run.Block.Data
		}
	}
	return parts
}

// Load rebuilds the state that a manifest describes, fetching up to width packs at once. With a
// width of one, it fetches them in order.
func (m *Manifest) Load(ctx context.Context, on machine.Runtime, width int, fetch Fetch) (*state.State, error) {
	sections, err := m.gather(ctx, on, width, fetch)
	if err != nil {
		return nil, err
	}
	maps := make([]*packed.Map, len(sections)-1)
	for i := range maps {
		if maps[i], err = loadMap(sections[i], m.Position().Index); err != nil {
			return nil, damaged("section %d: %v", i, err)
		}
	}
	var jobParts [][]byte
	for _, part := range sections[len(maps)] {
		jobParts = append(jobParts, part.Data)
	}
	s, err := state.Load(m.summary, maps, jobParts)
	if err != nil {
		return nil, damaged("%v", err)
	}
	if hash := hashOf(s.View()); hash != m.hash {
		return nil, damaged("the state has hash %016x, but was saved with %016x", hash, m.hash)
	}
	return s, nil
}

// gather copies the parts out of their packs. Were they slices of the packs, one block that
// outlived its neighbours would keep a whole pack in memory.
func (m *Manifest) gather(ctx context.Context, on machine.Runtime, width int, fetch Fetch) ([][]packed.Part, error) {
	type wanted struct {
		location
		into *packed.Part
	}
	sections := make([][]packed.Part, len(m.sections))
	byPack, held := make([][]wanted, len(m.packs)), m.heldParts()
	for i, parts := range m.sections {
		sections[i] = make([]packed.Part, len(parts))
		for j, at := range parts {
			if data := held[at.digest]; data != nil {
				sections[i][j] = packed.Part{Digest: at.digest, Data: data}
			} else if at.length > 0 {
				byPack[at.pack] = append(byPack[at.pack], wanted{at, &sections[i][j]})
			}
		}
	}

	err := m.eachPack(ctx, on, width, fetch, func(i int, data []byte) {
		for _, w := range byPack[i] {
			*w.into = packed.Part{Digest: w.digest, Data: bytes.Clone(data[w.offset:][:w.length])}
		}
	})
	return sections, err
}

// eachPack fetches and checks every pack, and returns the first failure. The caller is one of the
// workers, so a width of one starts nothing.
func (m *Manifest) eachPack(ctx context.Context, on machine.Runtime, width int, fetch Fetch, use func(i int, data []byte)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var taken atomic.Int64
	work := func() {
		var data []byte
		for i := int(taken.Add(1) - 1); i < len(m.packs) && ctx.Err() == nil; i = int(taken.Add(1) - 1) {
			var err error
			if data, err = fetch(ctx, m.packs[i], data); err != nil {
				fail(err)
			} else if err := CheckPack(m.packs[i], data); err != nil {
				fail(err)
			} else {
				use(i, data)
			}
		}
	}
	others := on.NewGroup()
	for range min(width, len(m.packs)) - 1 {
		others.Go(work)
	}
	work()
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
