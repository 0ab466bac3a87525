package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

// Snapshot answers all parts of one request from one index of the catalog. It is safe for concurrent use.
type Snapshot struct {
	service   *Service
	state     model.State
	scope     model.Scope
	freshness model.Freshness
	taken     time.Time
	cache     *reading.Access
	seat      *seat
	// share bounds the memory of the reads that it has under way, so that they never wait in line behind each other.
	share share

	// turn is a lock. It guards the size of the files that it has read, and the end of its turn if it has taken one.
	turn    share
	stored  int64
	endTurn func()

	// streams is set once it has begun a stream.
	streams atomic.Bool

	mu sync.Mutex
	// kept counts the memory that the request holds until it ends.
	kept answerSize
	// marked is what it held at the Marks that are open.
	marked int64
}

// Selector picks the points of a table.
type Selector struct {
	Table  string
	Span   model.Span
	Fields []string
	// Tags, TagTests and Match are as in a reading.Selection.
	Tags     map[string][]string
	TagTests []reading.TagTest
	Match    func(context.Context, points.Series) bool
	// MatchKey stands for Match in the cache, so two functions with one key must agree. Without it no result is cached.
	MatchKey string
	// Filter, if set, must accept a point's row too. Fields must then be in order.
	Filter *Filter
	// rehearses and unveiled are as in a reading.Selection.
	rehearses, unveiled bool
}

// Selects reports whether it takes the points of a series.
func (s *Selector) Selects(ctx context.Context, series points.Series) bool {
	for name, values := range s.Tags {
		if !slices.Contains(values, series.Tag(name)) {
			return false
		}
	}
	return s.Match == nil || s.Match(ctx, series)
}

func (s *Selector) within(span model.Span) reading.Selection {
	return reading.Selection{
		Span: span, Tags: s.Tags, TagTests: s.TagTests, Match: s.Match, Rehearses: s.rehearses, Unveiled: s.unveiled,
		Projection: parquetfile.Projection{Fields: s.fieldsToRead()},
	}
}

// Snapshot admits a request, and holds a state that is as fresh as demanded. It is confined to the scope of the context.
// The caller must close it.
//
// The state is that of the request's arrival. Most ranges end about then, and would cut the files of a later one, whose results
// no other query could use. A query that had waited would then cost more, and make the next wait longer.
func (s *Service) Snapshot(ctx context.Context, freshness model.Freshness) (*Snapshot, error) {
	asked := time.Now()
	state, err := s.catalog.State(ctx, freshness)
	if err != nil {
		return nil, err
	}
	taken := time.Now()
	seat, err := s.admit(ctx)
	if err != nil {
		return nil, err
	}
	s.tidyCache(state, asked)
	scope, cache := model.ScopeOf(ctx), s.cache.Access()
	cache.Confine(scope)
	cache.Aside = seat.aside
	return &Snapshot{
		service: s, state: literalState{stateWithin(scope, state)}, scope: scope, freshness: freshness, taken: taken,
		cache: cache, seat: seat, turn: newShare(1), share: newShare(s.memory.Size() / 4), kept: answerSize{held: s.memory.Empty()},
	}, nil
}

// tidyCache has the cache forget the files that were replaced, every few seconds for as long as queries come.
func (s *Service) tidyCache(state model.State, now time.Time) {
	const every = 5 * time.Second
	if last := s.tidied.Load(); now.Sub(*last) >= every && s.tidied.CompareAndSwap(last, &now) {
		tasks.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), every)
			defer cancel()
			_ = s.cache.ForgetReplaced(ctx, state, now) // What stays is dropped as it ages.
		})
	}
}

// Now returns the cluster's time in the node's newest state.
func (s *Service) Now() time.Time { return s.catalog.Now() }

// Close gives back the request's place and memory.
func (s *Snapshot) Close() {
	s.EndTurn()
	s.kept.held.Release()
	s.seat.quit()
}

// Cores returns the request's share of the cores, which depends on what it has proved to cost.
func (s *Snapshot) Cores() model.Cores { return s.seat }

// AwaitClient is told before a wait that may last as long as the client likes. A scan then leaves its place to the next, since
// there are only a few. Nothing else may use the snapshot meanwhile.
func (s *Snapshot) AwaitClient() {
	if s.seat.in != s.service.places {
		s.seat.quit()
	}
}

// EndTurn lets other large queries have the connections until it reads again. Nothing else may use the snapshot meanwhile.
func (s *Snapshot) EndTurn() {
	if s.endTurn != nil {
		s.endTurn()
	}
	s.endTurn = nil
}

// Mark returns a function that gives back all memory that is counted from now on. It is for results that are soon
// dropped, and nothing else may use the snapshot meanwhile.
func (s *Snapshot) Mark() (release func()) {
	earlier := s.kept
	s.kept, s.marked = answerSize{held: s.service.memory.Empty()}, s.marked+earlier.held.Bytes()
	return func() {
		s.kept.held.Release()
		s.kept, s.marked = earlier, s.marked-earlier.held.Bytes()
	}
}

// Unveil has it read all rows that a rollup may yet count. It is for the node's own work, and must come before any other call.
func (s *Snapshot) Unveil() { s.state = Unveiled(s.state) }

// State returns the catalog that it reads.
func (s *Snapshot) State() model.State { return s.state }

// Reader returns the means to read files through the node's cache.
func (s *Snapshot) Reader() reading.Reader { return s.service.reader(s.cache) }

// Grow counts memory against the node's budget until Close, or refuses the request.
func (s *Snapshot) Grow(bytes int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept.grow(int(bytes), 0, "") != nil {
		return errNoRoom
	}
	return nil
}

// reserve waits for the memory of a read. If the request's own answer is in the way, only a shorter one can help.
// A stream can go on in shorter parts, so it is told that at once. Any other first gives short queries the time to end.
func (s *Snapshot) reserve(waiting context.Context, bytes int64) (model.Reservation, error) {
	if s.isInItsOwnWay(bytes) {
		moment := 500 * time.Millisecond
		if s.streams.Load() {
			moment = 10 * time.Millisecond
		}
		brief, cancel := cores.Patience(waiting, moment)
		defer cancel()
		waiting = brief
	}
	held, err := s.service.memory.Reserve(waiting, "", bytes)
	if errors.Is(err, cores.ErrBusy) && s.isInItsOwnWay(bytes) {
		return nil, errNoRoom
	}
	return held, err
}

// Held returns the memory that it has counted.
func (s *Snapshot) Held() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.marked + s.kept.held.Bytes()
}

func (s *Snapshot) isInItsOwnWay(bytes int64) bool {
	own := s.Held()
	return own > 0 && own+bytes > s.service.memoryForReads()
}

// Label returns the label of an answer that is given now. The time spent reading adds to its staleness,
// and the answer is refused if that makes it staler than was demanded.
func (s *Snapshot) Label() (model.Read, error) {
	return aged(s.state.Read(), time.Since(s.taken), s.freshness)
}

func aged(label model.Read, spent time.Duration, demand model.Freshness) (model.Read, error) {
	if label.Staleness == model.UnknownStaleness {
		return label, nil
	}
	label.Staleness += spent
	if demand.MaxStaleness != nil && label.Staleness > *demand.MaxStaleness {
		return label, model.Refuse(model.Stale, "after %v of reading the answer is up to %v stale, and maxStaleness is %v", spent, label.Staleness, *demand.MaxStaleness)
	}
	return label, nil
}
