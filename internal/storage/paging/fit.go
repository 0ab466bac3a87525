package paging

import (
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// weighings is how often a catalog is weighed while as many bytes of edits arrive as the cache has room for.
const weighings = 32

// layersRoom is what the layers, and the tombstones that came with them, may take beside a cache with some room. It is at least a block.
func layersRoom(room int64) int64 { return max(room/2, 32<<10) }

// outgrown reports whether a whole catalog is to be paged again. The room is what the catalog leaves, so it falls by two
// fifths when one that just fits is made whole. The margin beyond that keeps a catalog from going back and forth.
func outgrown(bytes, room int64) bool { return bytes > 3*room }

// fit holds the files and the tombstones to their room as edits arrive. It waits for nothing, so the bound does not depend on the bucket,
// the leader or the reader's own upkeep.
func (p *Pager) fit(s *state.State, editBytes int) {
	if p.untilWeighed -= int64(editBytes); p.untilWeighed > 0 {
		return
	}
	room, files := p.room(), s.Catalog()
	p.untilWeighed = room / weighings
	if whole := files.Current(); !whole.Paged() {
		if outgrown(whole.Bytes()+s.TombstoneBytes(), room) || s.HasStubs() {
			p.Logger.Info("the catalog has outgrown this reader's memory, and will be paged from the next checkpoint", "files", whole.Len())
			files.PageOut()
		}
		return
	}
	if files.Shed(layersRoom(room) - s.TombstoneBytes()) {
		p.Logger.Warn("the changes since the last checkpoint have outgrown this reader's memory, so writers serve its listings until the next")
	}
	if now := files.Current(); now.Base() != nil && !manifestOf(now).HasIndex() { // No backup needs them while there is no base.
		s.ExchangeTombstones(func(digest packed.Digest) []byte { return state.Stub(digest).Data })
	}
}

// KeepChunk returns what a reader keeps of a chunk of tombstones that has come ahead of its patch, beside so many bytes of others.
func (p *Pager) KeepChunk(chunk []byte, held int64) []byte {
	if held+int64(len(chunk)) > layersRoom(p.room())/2 {
		return state.StubOf(chunk)
	}
	return chunk
}
