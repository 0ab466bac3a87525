package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// Write writes a whole snapshot: its manifest, and then its packs in order.
func Write(w io.Writer, view *state.View) error {
	manifest, packs := Plan(view, nil)
	return write(w, manifest, packs)
}

// WriteWithoutFiles writes a reader's state whose catalog is paged, and has a base that is stored nowhere.
func WriteWithoutFiles(w io.Writer, view *state.View) error {
	files := view.Catalog()
	m := &Manifest{summary: view.Summary(), hash: view.Hash(), omitted: &logpb.MapIndex{Records: uint64(files.Len()), Hash: files.Hash()}}
	kept := state.ReadersIDs(m.summary)
	ids := slices.DeleteFunc(slices.Collect(view.Maps()[idsMap].Outlines()), func(run *packed.Outline) bool { return !kept.Overlaps(run.Low, run.High) })
	jobs := view.JobParts()
	for i, tombstones := range tombstoneParts(jobs) {
		if tombstones {
			jobs[i] = state.Stub(jobs[i].Digest)
		}
	}
	p := newPlanner(m, nil, nil)
	m.sections = p.place([]section{idsMap: sectionOfRuns(ids), mapCount: sectionOfParts(jobs)})
	return write(w, m, p.fresh)
}

// WritePaged is Write for a view whose catalog is paged, and is read back whole. It passes on the packs of the base one at
// a time, so it needs no room for the files.
func WritePaged(ctx context.Context, w io.Writer, view *state.View, on machine.Runtime, fetch Fetch) error {
	layers, held := view.Catalog().Layers()
	m := &Manifest{summary: view.Summary(), hash: hashOf(view), layers: uint32(len(layers))}
	jobs := view.JobParts()
	stored := make([]Location, len(jobs)) // Those of the stubs are followed by those of the files.
	if base, ok := view.Catalog().Base().(*Manifest); ok {
		stubs, err := base.LocateStubs(jobs)
		if err != nil {
			return err
		}
		files, err := base.expand(ctx, on, 1, fetch, filesMap)
		if err != nil {
			return err
		}
		stored = slices.Concat(stubs, files)
		m.packs = renumber(stored, base.packs)
	}
	var sections []section
	for _, records := range slices.Concat([]packed.View{held}, view.VerdictMaps(), layers) {
		sections = append(sections, sectionOfRuns(slices.Collect(records.Outlines())))
	}
	passed, p := m.packs, newPlanner(m, nil, nil)
	m.sections = p.place(append(sections, sectionOfParts(jobs)))
	m.sections[filesMap] = append(m.sections[filesMap], stored[len(jobs):]...)
	for i, part := range jobs {
		if state.IsStub(part) {
			m.sections[len(sections)][i] = stored[i]
		}
	}

	err := write(w, m, nil)
	for i := 0; i < len(passed) && err == nil; i++ {
		var data []byte
		if data, err = fetch(ctx, passed[i], nil); err == nil {
			err = CheckPack(passed[i], data)
		}
		if err == nil {
			_, err = w.Write(data)
		}
	}
	if err != nil {
		return err
	}
	return writePacks(w, p.fresh)
}

// renumber returns those of some packs that hold any of the parts, and makes the parts refer to that list.
func renumber(parts []Location, packs []*logpb.Pack) (used []*logpb.Pack) {
	numbers := map[uint32]uint32{}
	for i, at := range parts {
		if at.Length == 0 {
			continue
		}
		if _, seen := numbers[at.pack]; !seen {
			numbers[at.pack], used = uint32(len(used)), append(used, packs[at.pack])
		}
		parts[i].pack = numbers[at.pack]
	}
	return used
}

func write(w io.Writer, manifest *Manifest, packs []*Pack) error {
	data, err := manifest.Encode()
	if err != nil {
		return err
	}
	if _, err := w.Write(data); err != nil {
		return err
	}
	return writePacks(w, packs)
}

func writePacks(w io.Writer, packs []*Pack) error {
	for _, pack := range packs {
		if _, err := pack.buffers().WriteTo(w); err != nil {
			return err
		}
	}
	return nil
}

// Read reads what Write wrote, and nothing beyond it.
func Read(r io.Reader) (*state.State, error) { return ReadBeside(r, nil, math.MaxUint64) }

// ErrTooDifferent says that a snapshot shares too little with the state that is held for both to fit in memory.
var ErrTooDifferent = errors.New("there is no room for the snapshot beside the state that is held")

// ReadBeside is Read for a node that holds a state, and has room for so many more bytes of files and jobs. See Manifest.Beside.
func ReadBeside(r io.Reader, held *state.View, room uint64) (*state.State, error) {
	// The buffer grows with what arrives, not with what the header claims.
	var data bytes.Buffer
	if _, err := io.CopyN(&data, r, int64(headerBytes)); err != nil {
		return nil, readError("the manifest", err)
	}
	h, err := parseHeader(data.Bytes())
	if err != nil {
		return nil, err
	}
	if _, err := io.CopyN(&data, r, int64(h.length)); err != nil {
		return nil, readError("the manifest", err)
	}
	manifest, err := ParseManifest(data.Bytes())
	if err != nil {
		return nil, err
	}
	if manifest.Beside(held).lacking(manifest.sections[filesMap]) > room {
		return nil, ErrTooDifferent
	}
	// The packs that Load does without are in the stream too.
	unread := manifest.packs
	readUpTo := func(_ context.Context, wanted *logpb.Pack, buffer []byte) (_ []byte, err error) {
		for found := false; len(unread) > 0 && !found && err == nil; unread = unread[1:] {
			found = unread[0] == wanted
			buffer, err = readPack(r, unread[0], buffer)
		}
		return buffer, err
	}
	s, err := manifest.Beside(held).Load(context.Background(), machine.System(), 1, readUpTo)
	if err == nil {
		_, err = readUpTo(context.Background(), nil, nil)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

func readPack(r io.Reader, pack *logpb.Pack, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(pack.Bytes))[:pack.Bytes]
	if _, err := io.ReadFull(r, buffer); err != nil {
		return nil, readError(fmt.Sprintf("pack %q", pack.Name), err)
	}
	return buffer, nil
}

func readError(what string, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return damaged("it ends within %s", what)
	}
	return fmt.Errorf("read %s: %w", what, err)
}
