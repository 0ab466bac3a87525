package mirror

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// leastWidth is how many keys are asked for while the archive stands still.
	leastWidth = 2
	// The archive stands still once no segment has come for stillTime.
	stillTime = 500 * time.Millisecond
	// Until then each of the next eagerKeys is asked for every eagerInterval, with at most eagerRequests under way.
	// That stops at a segment of over eagerBytes, since it may be sent once for each of those.
	eagerKeys, eagerRequests = 3, 3
	eagerInterval            = 60 * time.Millisecond
	eagerBytes               = 128 << 10
)

// lookout follows a growing chain from far away. It keeps a request under way for each of the next few keys, and asks again
// for each as soon as it has been refused. So a segment waits for no request but its own, and those for the segments before it.
//
// For the very next keys it does not even wait for the refusal, which takes a round trip to arrive.
type lookout struct {
	chain   archive.Chain
	tasks   machine.Group
	answers *machine.Queue[answer]

	// after is the last segment that has been passed on. The keys that are asked for are the width that follow it.
	after archive.Cursor
	width int
	// sought holds by number the keys behind after that have been asked for.
	sought     map[uint64]*search
	eagerUntil time.Time
}

// search is that for one segment.
type search struct {
	underWay int
	askedAt  time.Time
	// found is nil until the segment has come.
	found *archive.Segment
}

// answer is the end of one request.
type answer struct {
	number  uint64
	segment *archive.Segment
	err     error
}

// newLookout returns one whose requests run among some tasks, and end with the context of the call that has sent them.
func newLookout(chain archive.Chain, tasks machine.Group, after archive.Cursor, width int) *lookout {
	return &lookout{
		chain: chain, tasks: tasks, answers: machine.NewQueue[answer](chain.Runtime, math.MaxInt),
		after: after, width: width, sought: map[uint64]*search{},
	}
}

// next waits for the segments that follow, of which the last may be a stopper. Like [archive.Chain.Next], it returns none both
// at the chain's end and where the chain has been trimmed, damaged or written again. It does so once in a stillTime.
func (l *lookout) next(ctx context.Context) ([]*archive.Segment, error) {
	runtime := l.chain.Runtime
	for began := runtime.Now(); ; {
		if err := l.answers.WaitUntil(ctx, l.ask(ctx)); err != nil {
			return nil, err
		}
		var refusal error
		for _, a := range l.answers.Take() {
			l.note(a, runtime.Now())
			if a.number == l.after.Number+1 {
				refusal = a.err
			}
		}
		switch following, isForked := l.takeFollowing(); {
		case len(following) > 0:
			return following, nil
		case isForked:
			return nil, runtime.Sleep(ctx, stillTime)
		case refusal != nil && !errors.Is(refusal, bucket.ErrNotFound) && !errors.Is(refusal, archive.ErrDamaged):
			return nil, refusal
		case refusal != nil && runtime.Now().Sub(began) >= stillTime:
			return nil, nil
		}
	}
}

// ask sends the requests that are due. It returns when another may be, even if no answer has come by then.
func (l *lookout) ask(ctx context.Context) (again time.Time) {
	now := l.chain.Runtime.Now()
	again = now.Add(time.Hour)
	for ahead := range uint64(l.width) {
		number := l.after.Number + 1 + ahead
		if l.sought[number] == nil {
			l.sought[number] = &search{}
		}
		s := l.sought[number]
		if s.found != nil {
			continue
		}
		isEager := ahead < eagerKeys && now.Before(l.eagerUntil) && s.underWay < eagerRequests
		if s.underWay == 0 || isEager && now.Sub(s.askedAt) >= eagerInterval {
			s.underWay++
			s.askedAt = now
			l.tasks.Go(func() { l.answers.Offer(l.read(ctx, number)) })
		}
		if due := s.askedAt.Add(eagerInterval); isEager && due.Before(again) {
			again = due
		}
	}
	return again
}

// read takes at least roundTime to fail, so that a bucket which is near is asked no more often than one far away.
func (l *lookout) read(ctx context.Context, number uint64) answer {
	runtime := l.chain.Runtime
	began := runtime.Now()
	segment, err := l.chain.Read(ctx, number)
	if rest := roundTime - runtime.Now().Sub(began); err != nil && rest > 0 {
		_ = runtime.Sleep(ctx, rest) // The answer is the same.
	}
	return answer{number, segment, err}
}

// note widens the look by two keys for each segment, and narrows it by one for each refusal. So it trebles in each round trip
// while the lookout is behind, and shrinks again once it has reached the end.
func (l *lookout) note(a answer, now time.Time) {
	s := l.sought[a.number]
	if s == nil {
		return
	}
	s.underWay--
	switch {
	case s.found != nil:
	case a.err != nil:
		l.width = max(l.width-1, leastWidth)
	default:
		s.found = a.segment
		l.width = min(l.width+2, widestFor(a.segment))
		l.eagerUntil = now
		if bytesIn(a.segment) <= eagerBytes {
			l.eagerUntil = now.Add(stillTime)
		}
	}
}

// takeFollowing returns the segments whose turn has come. It also reports whether it has stopped at one of another history.
func (l *lookout) takeFollowing() (following []*archive.Segment, isForked bool) {
	for {
		number := l.after.Number + 1
		s := l.sought[number]
		if s == nil || s.found == nil {
			return following, false
		}
		segment := s.found
		if !segment.Stopper && segment.After != l.after {
			s.found = nil
			return following, true
		}
		delete(l.sought, number)
		following, l.after = append(following, segment), segment.Cursor
		if segment.Stopper {
			return following, false
		}
	}
}
