package foreign

import "io"

// limitFetch leaves about partBytes to be fetched ahead, if a stored row group has over twice as many. Nothing says where
// the pages of one part of it lie, so each part reads its columns from their start.
func (g *Group) limitFetch(partBytes int64) {
	const piecesPerPart = 16
	var stored int64
	for _, c := range g.Chunks {
		stored += c.End - c.Start
	}
	if stored <= 2*partBytes {
		return
	}
	share := max(partBytes/int64(len(g.Chunks)), 1)
	for i := range g.Chunks {
		c := &g.Chunks[i]
		c.rest = max(c.End-c.Start-share, 0)
		c.End -= c.rest
		c.piece = partBytes / piecesPerPart
	}
}

// window reads all of a chunk, and holds one piece of it at a time.
type window struct {
	source          Source
	end, pieceBytes int64
	piece           Chunk
	held            io.ReaderAt
	// failure is the source's, which must not pass for damage.
	failure error
}

func openWindow(source Source, c Chunk) *window {
	w := &window{source: source, end: c.End + c.rest, pieceBytes: c.piece, piece: c}
	w.held, w.failure = source(c)
	return w
}

func (w *window) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) && w.failure == nil {
		at := offset + int64(n)
		switch {
		case at >= w.end:
			return n, io.EOF
		case at < w.piece.Start || at >= w.piece.End:
			w.piece = Chunk{Start: at, End: min(at+w.pieceBytes, w.end)}
			w.held, w.failure = w.source(w.piece)
		default:
			read, err := w.held.ReadAt(p[n:min(int64(len(p)), w.piece.End-offset)], at)
			n += read
			if read == 0 {
				return n, err
			}
		}
	}
	return n, w.failure
}
