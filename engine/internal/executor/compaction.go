package executor

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Compaction merges small files within slots of time that widen as they end, and shares their series
// out over as many files as they can fill. A busy table is split into all of its stripes by its first
// merge, and each stripe reaches full size in its second. A quiet table stays in one file a slot.

const (
	// The most that one merge reads. A file with a quarter of the bytes or rows is of full size.
	mergeBytes = 128 << 20
	mergeRows  = 32 << 20
	mergeFiles = 1000
	// partBytes is the least that a merge splits off. One request reads such a file whole.
	partBytes = 512 << 10
	// A panel reads one field of a rollup's file, which is a small part of it. If that takes one request, a part has
	// 1/byFieldParts of a merge, and up to twice that. So the six that make up the next wider slot still fit one merge.
	byFieldParts = 13
	// denseGain is about how many times smaller a dense file is than plain flushes of its points.
	denseGain = 4
	// A dense flush has about flushPercent of a plain one's bytes. The same points are to be split as finely.
	flushPercent = 60

	// quietPeriod without a new file suggests that a slot has all it will get.
	quietPeriod = 2 * time.Second
	// A slot of up to an hour that has not ended is merged when it has several files and is quiet, or is crowded.
	severalFiles = 8
	crowdedFiles = mergeFiles / 2
	// A table with busyBytes in a slot cannot wait that long for its first merge.
	busyBytes = 8 * partBytes
	// Files that were split off are large enough to wait, so that they are rewritten only once more: until
	// settlePeriod after the end of a slot of at least partWidth.
	partWidth    = 10 * time.Minute
	settlePeriod = time.Minute
	// A file of up to trivialBytes is cheap to rewrite for the sake of a far smaller one.
	trivialBytes = 1 << 20
	// Late data replaces a rollup's own file more cheaply than a merged one. So a rollup's slot waits for revisionPeriod
	// after its end, and until it has had no new file for rollupQuietPeriod. Until then, each window costs a query requests.
	revisionPeriod    = 2 * time.Minute
	rollupQuietPeriod = 30 * time.Second
)

// picker chooses the next merge.
type picker struct {
	model.Offer
	cutoff int64
	// plain rules out stripes, and slots of over an hour.
	plain bool
	// mostBytes, if set, is the most that a merge has the memory to read.
	mostBytes uint64
	// byField is set if the merged files of a rollup are laid out field by field.
	byField bool
}

func (p picker) mergeBytes() uint64 { return min(cmp.Or(p.mostBytes, mergeBytes), mergeBytes) }

func (p picker) partBytes() uint64 {
	if p.byField && p.rollup() {
		return max(p.mergeBytes()/byFieldParts, partBytes)
	}
	return partBytes
}

func (p picker) pick() model.Merge {
	files := slices.DeleteFunc(slices.Clone(p.Files), func(f model.File) bool {
		return f.Bytes >= p.mergeBytes()/4 || f.Rows >= mergeRows/4 || f.Span.Max < p.cutoff
	})
	widths := p.widths()
	// Sparse history goes straight to its widest slot.
	for _, width := range slices.Backward(widths) {
		for _, slot := range slots(files, width) {
			if len(slot) > 1 && len(slot) <= mergeFiles && p.weight(slot...) < p.partBytes() && p.ended(slot, width, 0) && p.quiet(slot) {
				return model.Merge{Inputs: slot}
			}
		}
	}
	if p.rollup() { // Its slots are merged only when they have ended, so a backfill can skip the narrow ones.
		slices.Reverse(widths)
	}
	for _, width := range widths {
		for _, slot := range slots(files, width) {
			if merge := p.within(allStripes, slot, width); len(merge.Inputs) > 0 {
				return merge
			}
		}
	}
	return model.Merge{}
}

// rollup reports whether the files are a rollup's.
func (p picker) rollup() bool { return len(p.Files) > 0 && p.Files[0].Shard == model.RollupShard }

func (p picker) widths() []time.Duration {
	widths := host.SlotWidths(p.Now, p.cutoff)
	if p.rollup() {
		widths = host.WithinRetention(host.RollupSlotWidths, p.Now, p.cutoff)
	}
	if wide := slices.IndexFunc(widths, func(width time.Duration) bool { return width > time.Hour }); p.plain && wide >= 0 {
		return widths[:wide]
	}
	return widths
}

// slots groups the files that are no longer than the width by the slot in which they begin.
func slots(files []model.File, width time.Duration) (groups [][]model.File) {
	var current int64
	for _, file := range files {
		if uint64(file.Span.Max-file.Span.Min) > uint64(width) {
			continue
		}
		if start := points.WindowStart(file.Span.Min, width); len(groups) == 0 || start != current {
			groups, current = append(groups, nil), start
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], file)
	}
	return groups
}

// within chooses among files of a slot that lie in a block. It merges those that lie in neither half, and
// otherwise looks into each. So stripes that were split apart stay apart, unless they are too small.
func (p picker) within(b block, files []model.File, width time.Duration) model.Merge {
	var own []model.File
	var halves [2][]model.File
	small := p.weight(files...) < p.partBytes()
	// A rollup's file that lies across the halves joins them if they fit one merge. By itself it would stay apart for good.
	joins := p.rollup() && bytesOf(files) <= p.mergeBytes() && slices.ContainsFunc(files, func(f model.File) bool { return p.blockOf(&f) == b })
	for _, file := range files {
		if inner := p.blockOf(&file); inner == b || small || joins {
			own = append(own, file)
		} else {
			half := b.share(inner.first, 2)
			halves[half] = append(halves[half], file)
		}
	}
	if merge := p.among(b, own, width); len(merge.Inputs) > 0 {
		return merge
	}
	for i, half := range halves {
		if len(half) == 0 {
			continue
		}
		if merge := p.within(b.half(i), half, width); len(merge.Inputs) > 0 {
			return merge
		}
	}
	return model.Merge{}
}

func (p picker) among(b block, files []model.File, width time.Duration) model.Merge {
	if b != allStripes && len(files) > 0 && (width < partWidth || !p.ended(files, width, settlePeriod)) {
		files = slices.DeleteFunc(files, func(f model.File) bool { return p.weight(f) >= p.partBytes()/2 })
	}
	if len(files) == 0 || !p.ripe(files, width) {
		return model.Merge{}
	}
	merge := model.Merge{Inputs: p.worthMerging(files)}
	// A file by itself must be well over the size at which parts are joined again.
	if largest := slices.MaxFunc(files, bySize); len(merge.Inputs) == 0 && p.StripeTag != "" && b.count > 1 && largest.Bytes >= 4*p.partBytes() {
		merge.Inputs = []model.File{largest}
	}
	bytes := bytesOf(merge.Inputs)
	if b == allStripes && files[0].Shard != model.RollupShard {
		bytes = bytes * 100 / flushPercent
	}
	if parts := bytes / p.partBytes(); parts > 0 && !p.plain {
		merge.Files = min(1<<(bits.Len64(parts)-1), b.count)
	}
	return merge
}

// weight returns the bytes by which files are judged too small to stay apart. A merge splits by the size of its inputs,
// so parts that have shrunk since count as they did then. Otherwise the next merge would join them at once.
func (p picker) weight(files ...model.File) (bytes uint64) {
	for i := range files {
		if f := &files[i]; !f.Striping.All() && f.Shard != model.RollupShard {
			bytes += denseGain * f.Bytes
		} else {
			bytes += f.Bytes
		}
	}
	return bytes
}

func (p picker) blockOf(file *model.File) block {
	if p.plain {
		return allStripes
	}
	return blockOf(stripesOf(file, p.StripeTag))
}

func (p picker) ripe(slot []model.File, width time.Duration) bool {
	if width > time.Hour || p.rollup() {
		return p.quiet(slot) && p.ended(slot, width, 0)
	}
	return p.quiet(slot) && (p.ended(slot, width, 0) || len(slot) >= severalFiles) || len(slot) >= crowdedFiles || p.awaitsTag(slot)
}

// awaitsTag reports whether a busy table has no stripe tag, which only a merge chooses. Until then one core sums each of its windows.
func (p picker) awaitsTag(slot []model.File) bool {
	return !p.plain && p.StripeTag == "" && len(slot) >= severalFiles && bytesOf(slot) >= busyBytes
}

func (p picker) quiet(slot []model.File) bool {
	period := quietPeriod
	if p.rollup() {
		period = rollupQuietPeriod
	}
	return !slices.ContainsFunc(slot, func(f model.File) bool { return p.age(f) < period })
}

func (p picker) ended(slot []model.File, width, since time.Duration) bool {
	if p.rollup() { // A wider slot waits longer, so that its last part has been merged.
		since = revisionPeriod * time.Duration(1+slices.Index(host.RollupSlotWidths, width))
	}
	return points.WindowEnd(slot[0].Span.Min, width) < p.Now.Add(-since).UnixNano()
}

// age takes a file that is dated ahead for as old, since the clocks that dated it have been set back.
func (p picker) age(file model.File) time.Duration { return p.Now.Sub(file.ID.Timestamp()).Abs() }

// worthMerging returns the first files that fit one merge, less any that dwarf the rest, unless that leaves
// no two. Otherwise a trickle of late data would rewrite a large file once for each arrival.
func (p picker) worthMerging(slot []model.File) []model.File {
	dwarfing := uint64(3)
	if p.rollup() { // Late data replaces a rollup's files, and seldom adds one.
		dwarfing = 100
	}
	for len(slot) > 1 {
		var merge []model.File
		var bytes, rows uint64
		for ; len(slot) > 0 && len(merge) < mergeFiles && bytes+slot[0].Bytes <= p.mergeBytes() && rows+slot[0].Rows <= mergeRows; slot = slot[1:] {
			merge, bytes, rows = append(merge, slot[0]), bytes+slot[0].Bytes, rows+slot[0].Rows
		}
		slices.SortStableFunc(merge, func(a, b model.File) int { return bySize(b, a) })
		for len(merge) > 0 && merge[0].Bytes > max(trivialBytes, dwarfing*(bytes-merge[0].Bytes)) {
			merge, bytes = merge[1:], bytes-merge[0].Bytes
		}
		if len(merge) > 1 {
			return merge
		}
	}
	return nil
}

func bySize(a, b model.File) int { return cmp.Compare(a.Bytes, b.Bytes) }

func bytesOf(files []model.File) (bytes uint64) {
	for i := range files {
		bytes += files[i].Bytes
	}
	return bytes
}
