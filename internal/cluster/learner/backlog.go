package learner

import "time"

const (
	// The files of a minute become ready to merge together, so a backlog is judged by the least that it was in each.
	backlogPeriod = time.Minute
	// smallBacklog is what one merge can take.
	smallBacklog = 1000
)

// backlog follows the number of files that wait for a compactor.
type backlog struct {
	files uint64
	// least holds the minimum of each of the latest periods. The last is the one that began at since.
	least [4]uint64
	since time.Duration
}

func (b *backlog) note(now time.Duration, files uint64) {
	last := len(b.least) - 1
	if now-b.since >= backlogPeriod {
		copy(b.least[:], b.least[1:])
		b.least[last], b.since = files, now
	}
	b.files, b.least[last] = files, min(b.least[last], files)
}

// grows reports whether the backlog has not cleared for three whole periods, and is larger than in the first of them.
// Each may be no larger than the one before, since a compactor that is behind counts a table's files only in its turn.
func (b *backlog) grows() bool {
	first, second, third := b.least[0], b.least[1], b.least[2]
	return first > 0 && second >= first && third >= second && third > first && b.files >= smallBacklog
}

// NoteBacklog says how many files wait for this compactor.
func (c *Core) NoteBacklog(files int) { c.backlog.note(c.awake, uint64(files)) }
