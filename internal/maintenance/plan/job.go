package plan

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Job is a piece of work that lands by itself.
type Job struct {
	// Record lacks what the leader adds: an id, its own name and the keys.
	Record *logpb.Job
	// Outputs says for which files keys are to be reserved.
	Outputs []Place
	// Budget is for a rollup's call to the executor. Its Memory is charged for any job, unless it is AsUsed.
	Budget model.Budget
	// Fold, if set, has summed the rollup's window. The job may be opened early, and reads from NotBefore on.
	Fold      Fold
	NotBefore time.Duration
	// Late is set if a folded window has never been made, and was due before its job was planned.
	Late bool
	// Follows, if set, makes the last window below a folded one. It has not landed yet.
	Follows *Job
	// AddsTo is set on a rollup that sums only the files which came after that index.
	AddsTo uint64
	// MostLate, if set, is the number of rows in those beyond which it is cheaper to make the window again.
	MostLate uint64
	// Live is set on the jobs of a window that has just closed, and that has no fold.
	Live bool

	// Tidies is set on an expiry whose rows an earlier one has hidden.
	Tidies bool

	// Drop holds the files to remove with no copy, and Rewrite those to copy, each to as many outputs as Parts says.
	Drop, Rewrite []model.File
	Parts         []int
	// Passes names the deletes that touch no other file, of those that were live at ListedAt.
	Passes   []*logpb.JobResult_Pass
	ListedAt uint64

	// first is set if it makes a folded window that has never been made.
	first bool
	kind  *kind
	lane  string
	// charged is what it holds of its pool: the memory of its Budget, and that of the files which it drops. With
	// AsUsed it is only the least that the job needs.
	charged int64
	// began is when it was offered, and suspect is that of its lane then.
	began   time.Duration
	suspect bool
	// rest is how long the lane rests once the job has landed.
	rest time.Duration
	// ended tells the lane what it should learn from the outcome.
	ended func(outcome Outcome, now time.Duration)
}

// Has reports whether the job drops or rewrites a file.
func (j *Job) Has(id model.ID) bool {
	is := func(file model.File) bool { return file.ID == id }
	return slices.ContainsFunc(j.Rewrite, is) || slices.ContainsFunc(j.Drop, is)
}

// Place is where a file belongs.
type Place struct{ Table, Shard string }

const (
	// AmpleMemory holds the sums of a million series.
	AmpleMemory = 128 << 20
	// A call to the executor is given leastMemory, and expansion times the stored size of its inputs.
	leastMemory = 512 << 10
	expansion   = 16
	// firstReads is the most that a job reads before it has summed anything.
	firstReads = 8 << 20
	// A file that is dropped is held twice until its job has landed, in the plan and in the result.
	droppedFileBytes = 256

	// jobBytes is the size of inputs beyond which a job takes on no more.
	jobBytes = 64 << 20
	// laneJobs bounds the running jobs of one lane.
	laneJobs = 32
)

// Pool is the memory, in bytes, that the running jobs of one kind may use together.
type Pool int64

// jobMemory is what one of them may use: a quarter, or of a small pool up to half.
func (p Pool) jobMemory() int64 { return max(int64(p)/4, min(int64(p)/2, AmpleMemory), leastMemory) }

// windowMemory is what a single window may use once that has proved too little. Each part of it might read all of its files.
func (p Pool) windowMemory() int64 { return max(int64(p)/2, leastMemory) }

// outputsInPasses returns how many outputs a window may have that gets no more memory, for inputs of a size. Each
// output is held until it is whole, and the summary of a lone point is many times as large as the point.
func (p Pool) outputsInPasses(bytes uint64) int {
	const growth, most = 32, 1024
	each := uint64(min(p.windowMemory()/4, AmpleMemory))
	return int(min(max(growth*bytes/each, maxOutputs), most))
}

// MemoryFor returns what a call to the executor may use for inputs of a size.
func (p Pool) MemoryFor(bytes uint64) int64 {
	return min(leastMemory+expansion*int64(min(bytes, uint64(p))), p.jobMemory())
}

// leastFor returns what a job that takes memory as it uses it needs from the start, which is for its first reads.
func (p Pool) leastFor(bytes uint64) int64 {
	return min(leastMemory+int64(min(bytes, firstReads)), p.jobMemory())
}

// frugalFor returns so little that half of laneJobs fit in a backlog's half of the pool, if that holds their first reads.
func (p Pool) frugalFor(bytes uint64) int64 { return max(p.leastFor(bytes), int64(p)/laneJobs) }

// share is what some running jobs hold.
type share struct {
	jobs   int
	memory int64
}

func (s share) with(job *Job) share    { return share{s.jobs + 1, s.memory + job.charged} }
func (s share) without(job *Job) share { return share{s.jobs - 1, s.memory - job.charged} }
func (s share) overHalf(maxOpen int, memory Pool) bool {
	return s.jobs > maxOpen/2 || s.memory > int64(memory)/2
}

// pool is what the running jobs of one kind hold.
type pool struct {
	// The jobs of suspect lanes get half of it together, since any of them may hang for as long as it is allowed.
	all, suspects share
	// exhausted is set while a lane waits to start its first job. Those behind it wait too, or a
	// stream of small jobs would keep a large one out for ever.
	exhausted bool
}

// admit takes a job's share, unless that is too much for a lane that has so many running.
func (p *pool) admit(job *Job, running, maxOpen int, memory Pool) bool {
	if !job.Budget.AsUsed {
		job.charged = max(job.Budget.Memory, min(job.Budget.Memory+droppedFileBytes*int64(len(job.Drop)), memory.jobMemory()))
	}
	all := p.all.with(job)
	switch {
	case job.suspect && p.suspects.with(job).overHalf(maxOpen, memory):
		return false
	case running == 0 && (all.jobs > maxOpen || all.memory > int64(memory)):
		p.exhausted = true
		return false
	case running > 0 && job.Live: // A backlog stops at half, which leaves a quarter for these.
		if all.jobs > maxOpen/4*3 || all.memory > int64(memory)/4*3 || running >= 2*laneJobs {
			return false
		}
	case running > 0 && (all.overHalf(maxOpen, memory) || running >= laneJobs):
		return false
	}
	if p.all = all; job.suspect {
		p.suspects = p.suspects.with(job)
	}
	return true
}

func (p *pool) release(job *Job) {
	if p.all, p.exhausted = p.all.without(job), false; job.suspect {
		p.suspects = p.suspects.without(job)
	}
}
