package plan

import (
	"math/bits"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Sums that outgrow largeMemory are of very many series.
	largeMemory = 64 << 20
	// lessonLife is how long a lane remembers that a job was too large.
	lessonLife = time.Hour
	// A job reads at least pieceBytes of a file, however little of its time it needs.
	pieceBytes = 2 << 20
	// Jobs that share out the stripes may together read this percentage of what one job would.
	rereadPercent = 115
)

// lesson is what jobs that were too large have shown. It is blank if none was.
type lesson struct {
	// Until then each job gets at least so much memory, and at most so many stripes, unless that is zero.
	until   time.Duration
	memory  int64
	stripes int
	// doubled counts how often the little that a backlog's jobs are first tried with has proved too little.
	doubled int
}

// memoryFor returns what a rollup may use for inputs of a size.
func (l lesson) memoryFor(bytes uint64, pool Pool) int64 {
	return max(pool.MemoryFor(bytes), min(l.memory, pool.windowMemory()))
}

// outgrew records that a job's memory was too little. Small amounts grow faster, since each attempt reads the inputs.
func (l *lesson) outgrew(memory, most int64) {
	l.memory = max(l.memory, min(max(2*memory, min(8*memory, largeMemory)), most))
}

// inputs is what sizing needs to know of a job's files.
type inputs struct {
	files []input
	bytes uint64
}

type input struct {
	striping model.Striping
	bytes    uint64
}

func (in *inputs) add(striping model.Striping, bytes uint64) {
	in.files, in.bytes = append(in.files, input{striping, bytes}), in.bytes+bytes
}

// bytesWithin estimates what a job for a span reads of a file.
func bytesWithin(file *model.File, span model.Span) uint64 {
	length := func(s model.Span) float64 { return float64(uint64(s.Max-s.Min)) + 1 }
	bytes := min(file.Bytes, 1<<40) // so that no sum overflows
	return min(bytes, pieceBytes+uint64(float64(bytes)*length(spans.Clip(file.Span, span))/length(file.Span)))
}

// bytesOf returns what a job for some of the series has to read.
func (in *inputs) bytesOf(series model.Striping) uint64 {
	bytes := in.bytes
	for _, file := range in.files {
		if !file.striping.Overlaps(series) {
			bytes -= file.bytes
		}
	}
	return bytes
}

// narrow halves a set of stripes until it has at most the given number, and then for as long as a job for it would be
// large. It stops before the files that hold several of the parts would be read too often.
func (in *inputs) narrow(series model.Striping, most int) model.Striping {
	allowed := float64(in.bytesOf(series)) * rereadPercent / 100
	for all := series; stripesIn(series) > 1; series = firstHalf(series) {
		if stripesIn(series) <= most && (in.bytesOf(series) <= jobBytes || in.readInParts(all, stripesIn(series)/2) > allowed) {
			break
		}
	}
	return series
}

// readInParts returns what jobs of so many stripes each would read together.
func (in *inputs) readInParts(series model.Striping, stripes int) (bytes float64) {
	for more := true; more; {
		part := firstStripes(series, stripes)
		bytes += float64(in.bytesOf(part))
		series, more = series.Without(part)
	}
	return bytes
}

// stripesIn returns the number of parts into which a set of series can be split.
func stripesIn(series model.Striping) int {
	if series.Tag == "" {
		return 1
	}
	return bits.OnesCount64(series.Stripes.Bits())
}

func firstHalf(series model.Striping) model.Striping {
	return firstStripes(series, stripesIn(series)/2)
}

func firstStripes(series model.Striping, count int) model.Striping {
	rest := series.Stripes.Bits()
	for range count {
		rest &= rest - 1
	}
	return model.Striping{Tag: series.Tag, Stripes: model.Stripes(series.Stripes.Bits() &^ rest)}
}
