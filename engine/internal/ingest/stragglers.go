package ingest

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// A body straggles once it has been arriving for straggleTime. One that has not advanced for stallTime is slower than
// 50 kbit/s, and an agent would have given it up.
const straggleTime, stallTime = 500 * time.Millisecond, 5 * time.Second

var errStraggled = errors.New("nothing was written: this sender has bodies that arrive slowly, and another needed their memory")

// stragglers knows the bodies that are still arriving. Each holds memory for as long as its link stalls, and the room does not
// count it. They may have all that is idle. But once a write lacks memory, they get half: a writer could otherwise
// refuse everyone while it has nothing to do. The zero value is ready.
type stragglers struct {
	mu sync.Mutex
	// arriving is in order of age, the oldest first.
	arriving []*arrival
}

type arrival struct {
	from  sender
	began time.Time
	held  *account
	// cut makes the reading of the body fail.
	cut    func()
	wasCut bool
}

// watch follows a body until arrived is called, which reports whether it was cut.
func (s *stragglers) watch(from sender, held *account, cut func()) (arrived func() (wasCut bool)) {
	a := &arrival{from: from, began: time.Now(), held: held, cut: cut}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arriving = append(s.arriving, a)
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.arriving = slices.DeleteFunc(s.arriving, func(other *arrival) bool { return other == a })
		return a.wasCut
	}
}

// makeWay cuts stragglers until the rest hold at most so many bytes. It takes the youngest of whichever other sender holds the most.
// Each sender keeps its oldest, so that a slow link gets on, unless that one has stalled with over a quarter of those bytes.
// After stallTime no body is spared, whoever sent it.
func (s *stragglers) makeWay(needy sender, most int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var total int64
	bodies, bytes := map[sender][]*arrival{}, map[sender]int64{}
	for _, a := range s.arriving {
		if !a.wasCut && time.Since(a.began) >= straggleTime {
			used := a.held.inUse()
			bodies[a.from], bytes[a.from], total = append(bodies[a.from], a), bytes[a.from]+used, total+used
		}
	}
	mayLose := func(from sender) bool {
		own := bodies[from]
		if len(own) == 0 {
			return false
		}
		youngest := own[len(own)-1].held
		return youngest.hoards(0, stallTime) || from != needy && (len(own) > 1 || youngest.hoards(most/4, straggleTime))
	}
	for total > most {
		heaviest, found := needy, false
		for from := range bodies {
			if mayLose(from) && (!found || bytes[from] > bytes[heaviest]) {
				heaviest, found = from, true
			}
		}
		if !found {
			return
		}
		last := len(bodies[heaviest]) - 1
		youngest := bodies[heaviest][last]
		used := youngest.held.inUse()
		bodies[heaviest], bytes[heaviest], total = bodies[heaviest][:last], bytes[heaviest]-used, total-used
		youngest.wasCut = true
		youngest.cut()
	}
}
