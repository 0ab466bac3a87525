package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Write writes a whole snapshot: its manifest, and then its packs in order.
func Write(w io.Writer, view *state.View) error {
	manifest, packs := Plan(view, nil)
	data, err := manifest.Encode()
	if err != nil {
		return err
	}
	if _, err := w.Write(data); err != nil {
		return err
	}
	for _, pack := range packs {
		if _, err := pack.buffers().WriteTo(w); err != nil {
			return err
		}
	}
	return nil
}

// Read reads what Write wrote, and nothing beyond it.
func Read(r io.Reader) (*state.State, error) { return ReadBeside(r, nil) }

// ReadBeside is Read for a node that holds a state. See Manifest.Beside.
func ReadBeside(r io.Reader, held *state.View) (*state.State, error) {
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
	return manifest.Beside(held).Load(context.Background(), machine.System(), 1, func(_ context.Context, pack *logpb.Pack, buffer []byte) ([]byte, error) {
		return readPack(r, pack, buffer)
	})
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
