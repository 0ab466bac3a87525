package roster

import (
	"maps"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Status is what one node knows of the cluster at this moment, beyond the replicated roster.
type Status struct {
	Self Member
	Term uint64
	// Leader is the name of the leader, or empty when this node knows of none.
	Leader  string
	Leading bool
	// Waiting says why the node cannot yet play its part. It is empty once a writer votes and has
	// caught up, or a learner has joined and caught up.
	Waiting string
	// Tolerance is how many more voters can fail with a majority left; negative with no majority.
	Tolerance int
	// Near holds what is known of each writer and of this node, by id. Fleet, on a writer, holds the
	// same of the readers and compactors. Neither may be changed.
	Near, Fleet map[uint64]Report
	// Census, on a writer, sums Fleet up by role. It may not be changed either.
	Census map[model.Role]Census
	// Archive is set on a writer, from level 5.
	Archive *Archive
}

// Archive is what a writer knows of the copy of the log in the bucket.
type Archive struct {
	// Index is that up to which a restore would replay, or zero if the archive has not begun.
	Index uint64
	// The archive has every entry that the writer had applied Lag ago.
	Lag time.Duration
	// Failure says why the writer cannot extend the archive, if it has found that since the archive last grew.
	Failure string
}

// Reports returns the latest news of every member that this node knows of.
func (s Status) Reports() map[uint64]Report {
	all := map[uint64]Report{}
	maps.Copy(all, s.Fleet)
	maps.Copy(all, s.Near)
	return all
}

// Report is the latest news of one member.
type Report struct {
	// Live is set if the member was heard from just now and takes its full part.
	Live bool
	// Silence is how long ago it was last heard from.
	Silence time.Duration
	Applied uint64
	// Staleness is the member's own bound when it last reported, or model.UnknownStaleness.
	Staleness time.Duration
	// Health and Settings are known of writers only.
	Health   Health
	Settings Settings
	Build    Build
	// Zone is empty unless the member was started with one. It is reported and not replicated, since a member may restart in another.
	Zone string
	// Condition is known of readers and compactors only.
	Condition Condition

	// The rest is known of writers only. Leaving is set once it has been told to stop.
	Leaving bool
	// Uptime is for how long its process has run.
	Uptime time.Duration
	// Unheard holds the other voters that it does not count as live. CutFor is for how long one of those has
	// been live as this node sees it.
	Unheard []uint64
	CutFor  time.Duration
	Faults  Faults
	// EpochInDoubt is set while it cannot tell that no restore has ended the cluster.
	EpochInDoubt bool
	// Full is set while the catalog fills its memory.
	Full bool
	// FoldLag is the worst that its running sums have lately lagged for want of cores.
	FoldLag time.Duration
	// Intake is told only to the other writers.
	Intake Intake
}

// Faults is what fails on a writer that may be healthy by every strain.
type Faults struct {
	// Uploads and Ledger are set while the bucket fails its uploads of data, and its writes of the ledger.
	Uploads, Ledger bool
	// Throttled is set while the bucket refuses enough of its requests, as too many, to hold work up.
	Throttled bool
	// Holdup is what has long kept all of a leader's maintenance waiting.
	Holdup string
	// Loss says why a saved change may have been lost as the writer started.
	Loss string
	// Chore is work of a leader that is no job, and keeps failing.
	Chore string
}

// Build is the program that a member runs. The first release reports none, which leaves it zero.
type Build struct {
	Version string
	// Level is the newest level that it supports.
	Level uint32
}

// Health is the strain on each thing that a leader needs. A strain of 1 or more is sickness.
type Health struct{ CPU, Disk, Bucket, Load float64 }

// Worst returns the highest strain and the name of its source.
func (h Health) Worst() (strain float64, source string) {
	switch strain = max(h.CPU, h.Disk, h.Bucket, h.Load); strain {
	case h.CPU:
		return strain, "cpu"
	case h.Disk:
		return strain, "disk"
	case h.Bucket:
		return strain, "bucket"
	}
	return strain, "load"
}

// Strain returns the highest strain.
func (h Health) Strain() float64 {
	strain, _ := h.Worst()
	return strain
}

// TakesPoints reports whether nothing of a writer's own makes it refuse every point.
func (r Report) TakesPoints() bool { return !r.Full && !r.Faults.Uploads }

// Sick reports whether the writer should not lead while a healthy one could.
func (h Health) Sick() bool { return h.Strain() >= 1 }
