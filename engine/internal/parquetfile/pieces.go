package parquetfile

import (
	"fmt"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// The third release merged row groups with gigabytes of strings. Those are decoded in pieces, so that no more is
// held than one piece and one page.
const pieceTextBytes = 32 << 20

// Pieces cuts a fetched group's rows into runs whose text is small enough. It returns nil if the group is.
func (g *Group) Pieces() (pieces []points.Run, err error) {
	if !g.needsPieces() {
		return nil, nil
	}
	bytes, p := make([]int, g.rows), pages.Get().(*page)
	defer pages.Put(p)
	measure := func(firstRow int, p *page) {
		p.eachText(func(row int, text []byte) { bytes[firstRow+row] += len(text) })
	}
	for i, position := range g.wanted {
		if c := g.file.columns[position]; c.holdsTexts() {
			if err := g.decodeChunk(p, position, g.extents[i], measure); err != nil {
				return nil, fmt.Errorf("column %q: %w", c.Name, err)
			}
		}
	}
	for piece := range cutByBytes(bytes, pieceTextBytes) {
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

// needsPieces is false for an adopted file, whose groups are cut to size.
func (g *Group) needsPieces() bool { return g.adopted == nil && g.storedTextBytes() > 2*pieceTextBytes }

// storedTextBytes returns the size of the strings that are to be decoded.
func (g *Group) storedTextBytes() (bytes int64) {
	for _, position := range g.wanted {
		if c := g.file.columns[position]; c.holdsTexts() && g.only.spells(c.Name, c.kind()) {
			bytes += g.chunks[position].unpacked
		}
	}
	return bytes
}

func (c column) holdsTexts() bool { return c == cellsColumn || c.kind().HasText() }

// DecodePiece is DecodeCells, in place of the cells that are there. Those of other rows may be missing.
func (g *Group) DecodePiece(vectors *points.Vectors, piece points.Run) error {
	part := *g
	part.piece, vectors.Columns = piece, vectors.Columns[:0]
	return part.DecodeCells(vectors)
}

// textsOfPiece copies only the texts of a piece's rows, and leaves a page that has none of them compressed.
func textsOfPiece(piece points.Run, take func(row uint32, text []byte)) pageSink {
	return func(firstRow int, p *page) {
		if firstRow >= int(piece.To) || firstRow+p.rows <= int(piece.From) {
			return
		}
		p.eachText(func(row int, text []byte) {
			if row := uint32(firstRow + row); piece.From <= row && row < piece.To {
				take(row, text)
			}
		})
	}
}
