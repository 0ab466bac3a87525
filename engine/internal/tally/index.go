package tally

import (
	"encoding/binary"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Two columns of an index stand for no tag. No tag can have their names.
const (
	// restName is that of the spelling of all tags that have no column.
	restName = ""
	// windowName is that of the start of a slot's window, in eight bytes.
	windowName = "\x00"
)

// A column costs four bytes in every slot. So an index has at most mostColumns, and makes only a few for tags that are sparse.
const mostColumns, mostSparseColumns = 64, 8

// index numbers the slots of a partition as they are first seen. A slot is the number of its value in each column, so two
// are never taken for one.
//
// Files are sorted, so series that report together get consecutive slots, whatever the order of their lines was. One
// look-up then finds the first of them, and the rest are only compared.
type index struct {
	// The count and the size can be read while the lock is held for a row group.
	count, bytes atomic.Int64

	mu      sync.RWMutex
	columns []column
	slots   table
	length  uint32
}

// column has a value for each slot.
type column struct {
	name string
	dictionary
	of []uint32
}

func (c *column) at(slot uint32) string { return c.value(c.of[slot]) }

func (x *index) len() uint32 { return uint32(x.count.Load()) }

// position returns that of a column, or -1.
func (x *index) position(name string) int {
	for i := range x.columns {
		if x.columns[i].name == name {
			return i
		}
	}
	return -1
}

// admit returns the position of a tag's column, which it makes if there are fewer than so many. Otherwise the tag belongs
// to the rest. Once one does, no tag gets a column, since some slots may have it in their rest.
func (x *index) admit(name string, most int) int {
	if i := x.position(name); i >= 0 {
		return i
	}
	if name != windowName && name != restName && (len(x.columns) >= most || x.position(restName) >= 0) {
		return x.admit(restName, most)
	}
	c := column{name: strings.Clone(name), of: make([]uint32, x.length)}
	c.number("")
	x.columns = append(x.columns, c)
	return len(x.columns) - 1
}

// publish sets the count and the size, and reports whether the index has taken more memory.
func (x *index) publish() (grown bool) {
	bytes := 8 * len(x.slots)
	for i := range x.columns {
		c := &x.columns[i]
		bytes += len(c.name) + c.size() + 4*cap(c.of)
	}
	x.count.Store(int64(x.length))
	return x.bytes.Swap(int64(bytes)) != int64(bytes)
}

// guess gives some blocks the slots that their hashes probably have, and loads what a comparison with those will need.
// Each step needs the last, but its own misses of the cache overlap.
func (x *index) guess(blocks []block, hashes []uint64) {
	const slotsInLine, cachedValues = 16, 128
	if x.length == 0 {
		return
	}
	var all uint64
	for _, hash := range hashes {
		all += *x.slots.at(hash >> 32)
	}
	for i, hash := range hashes {
		blocks[i].slot, _ = x.slots.find(hash, func(uint32) bool { return true })
	}
	for i := range x.columns {
		c := &x.columns[i]
		for _, b := range blocks {
			for slot := b.slot; slot < min(b.slot+min(b.count, 16*slotsInLine), x.length); slot += slotsInLine {
				all += uint64(c.of[slot])
			}
		}
		if len(c.extents) < cachedValues {
			continue
		}
		for _, b := range blocks {
			all += uint64(c.extents[c.of[b.slot]].length)
		}
		for _, b := range blocks {
			if value := c.at(b.slot); value != "" {
				all += uint64(value[0])
			}
		}
	}
	runtime.KeepAlive(all)
}

func windowValue(start int64) string {
	return string(binary.LittleEndian.AppendUint64(nil, uint64(start)))
}

// slotNames tells what the slots that a partition had at one moment stand for, however its index has grown since.
type slotNames struct {
	length uint32
	// tags are in order of name.
	tags []column
	// rest and windows are nil if no slot has such a value. All slots then have the same window.
	rest, windows *column
	window        int64
}

func (x *index) names(window int64) *slotNames {
	x.mu.RLock()
	defer x.mu.RUnlock()
	n := &slotNames{length: x.length, window: window}
	for _, c := range x.columns {
		switch c.name {
		case restName:
			n.rest = new(c)
		case windowName:
			n.windows = new(c)
		default:
			n.tags = append(n.tags, c)
		}
	}
	slices.SortFunc(n.tags, func(a, b column) int { return strings.Compare(a.name, b.name) })
	return n
}

// appendSeries appends the spelling of a slot's.
func (n *slotNames) appendSeries(series []byte, slot uint32) []byte {
	tags := n.tags
	if n.rest != nil {
		for name, value := range points.Series(n.rest.at(slot)).Tags() {
			for ; len(tags) > 0 && tags[0].name < name; tags = tags[1:] {
				series = appendTag(series, tags[0].name, tags[0].at(slot))
			}
			series = appendTag(series, name, value)
		}
	}
	for i := range tags {
		series = appendTag(series, tags[i].name, tags[i].at(slot))
	}
	return series
}

func appendTag(series []byte, name, value string) []byte {
	return (&points.Tag{Name: name}).AppendSpelling(series, value)
}

// tag returns the value that a slot has for one.
func (n *slotNames) tag(slot uint32, name string) string {
	for i := range n.tags {
		if n.tags[i].name == name {
			return n.tags[i].at(slot)
		}
	}
	if n.rest == nil {
		return ""
	}
	return points.Series(n.rest.at(slot)).Tag(name)
}

// start returns that of a slot's window.
func (n *slotNames) start(slot uint32) int64 {
	if n.windows == nil {
		return n.window
	}
	return int64(binary.LittleEndian.Uint64([]byte(n.windows.at(slot))))
}

// RichestTag returns the allowed tag that has had the most values, of a tally that is not striped. It is empty if none has had two.
func (t *Tally) RichestTag(allowed func(name string) bool) (name string) {
	most := 2 // with the empty one
	for p := range t.partitions() {
		for _, c := range p.index.columns {
			if c.name != restName && c.name != windowName && len(c.extents) > most && allowed(c.name) {
				name, most = c.name, len(c.extents)
			}
		}
	}
	return name
}
