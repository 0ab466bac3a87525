// Package query answers aggregate queries and lists names, from the files that the catalog lists.
package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// The limits of queries.
const (
	queryPatience = 5 * time.Second
	maxQueryFiles = 200_000
	maxQueryRows  = 200_000
)

// The memory of queries. Each is first tried as a small one, so that hundreds can wait for the bucket at once.
const (
	smallQueryBytes = 3 << 20 // which holds 25,000 series
	// A large one has a fifth of the queries' memory, and on a small node up to half, to reach ampleQueryBytes.
	ampleQueryBytes = 192 << 20
	// A node that can give a query roomyQueryBytes also has room for its answer, since few such queries run at once.
	roomyQueryBytes = 64 << 20
	// A scan of a rollup keeps nothing for a series, so it needs only the start of its answer.
	scanBytes = answerStep
	// A point takes up to 48 bytes while it is gathered, so a part takes up to a sixteenth of the queries' memory.
	memoryPerPartPoint = 768
	// A small query is sure of leastAheadBytes for what it fetches ahead, and takes more as it goes, if there is room.
	leastAheadBytes, queryAheadBytes = 1 << 20, 32 << 20
)

// The reasons for which a query fails whole rather than give part of an answer.
const (
	// ObjectGone says that a listed file is not in the bucket, as on a reader that is staler than
	// the delete grace.
	ObjectGone model.Reason = "object_gone"
	// ForeignFile says that the range holds a file that the engine did not write and cannot read.
	ForeignFile model.Reason = "foreign_file"
)

// Service is the QueryService. This file has what its calls share: admission, memory and the label.
type Service struct {
	catalog host.Catalog
	objects model.Objects
	cache   *reading.Cache
	// tidied is when the cache last looked for replaced files.
	tidied atomic.Pointer[time.Time]
	memory model.Memory
	lanes
	// connections is of the requests that large queries have under way.
	connections share
	// reads is the part of the memory that all reads together may have. The rest is left for answers, which cannot wait for it.
	// Scans and large reads have only the part of it that is scanReads.
	reads, scanReads share
	// streams counts the answers of any length that run or wait, and streamMemory what those that run are expected to take.
	streams, streamMemory share
	// encoding is the memory that the streams hold.
	encoding atomic.Int64
	// small is the memory of a small query. large, if set, takes the place of a large one's share.
	small, large int64
	habits       habits
	// PartPoints is the most points that one of some Parts may hold.
	PartPoints int
}

// New returns a service with an empty cache.
func New(c host.Catalog, objects model.Objects) *Service {
	resources := c.Resources()
	s := &Service{
		catalog: c, objects: objects, cache: reading.NewCache(objects, resources),
		lanes: newLanes(resources), memory: resources.Memory(model.QueryMemory),
		connections: newShare(int64(keelson.UploadsAtOnce())), small: smallQueryBytes,
		streams: newShare(mostStreams), streamMemory: newShare(resources.Memory(model.QueryMemory).Size() * 3 / 4),
		reads: newShare(resources.Memory(model.QueryMemory).Size() * 5 / 8), PartPoints: int(resources.Memory(model.QueryMemory).Size() / memoryPerPartPoint),
	}
	s.scanReads = s.reads.part(s.memory.Size() / 2)
	s.tidied.Store(new(time.Now()))
	return s
}

// question says which points a call is about.
type question struct {
	Selector
	freshness model.Freshness
}

type questionRequest interface {
	api.ReadOptions
	GetTable() string
	GetTags() map[string]string
	GetMinTime() *timestamppb.Timestamp
	GetMaxTime() *timestamppb.Timestamp
}

func parseQuestion(request questionRequest) (q question, err error) {
	q.Table, q.Tags = request.GetTable(), reading.Exactly(request.GetTags())
	if err := model.ValidateTable(q.Table); err != nil {
		return q, err
	}
	if q.Span, err = api.ParseSpan(request.GetMinTime(), request.GetMaxTime()); err != nil {
		return q, err
	}
	q.freshness, err = api.ParseFreshness(request)
	return q, err
}

// listed is the files that bear on a question, and the means to read them.
type listed struct {
	files     []*model.File
	selection reading.Selection
	reader    reading.Reader
	memory    int64
	large     bool
	// held grows with the answer. It is nil for a query of roomyQueryBytes or more.
	held model.Reservation
}

func (l *listed) stored() (bytes int64) {
	for _, file := range l.files {
		bytes += int64(file.Bytes)
	}
	return bytes
}

// hasWindows reports whether a rollup wrote any of the files. A table that is none may have such files, as a copy of one does.
func hasWindows(files []*model.File) bool {
	return slices.ContainsFunc(files, func(file *model.File) bool { return file.Shard == model.RollupShard })
}

// answerer may be called again. Unless it is large, it asks for more memory with model.ErrTooLarge.
type answerer func(context.Context, listed) error

var errNoRoom = model.Refuse(model.Overloaded, "this node has too little memory free for the answer: ask for fewer rows, or give it more")

// serve answers a call from one snapshot, and returns its label.
func (s *Service) serve(ctx context.Context, q question, answer func(*Snapshot) error) (model.Read, error) {
	label, err := s.attempt(ctx, q, answer)
	if model.ReasonOf(err) == ObjectGone {
		return s.attempt(ctx, q, answer) // A newer listing may name the file's successor.
	}
	return label, err
}

func (s *Service) attempt(ctx context.Context, q question, answer func(*Snapshot) error) (model.Read, error) {
	snapshot, err := s.Snapshot(ctx, q.freshness)
	if err != nil {
		return model.Read{}, err
	}
	defer snapshot.Close()
	if err := answer(snapshot); err != nil {
		return model.Read{}, err
	}
	label, err := snapshot.Label()
	q.Span.Min = points.WindowStart(q.Span.Min, snapshot.tier(q.Table).Grain)
	label.WholeUntil = snapshot.state.Coverage(q.Table, q.Span).WholeUntil
	return label, err
}

// readTable gives an answerer all of a table's files that bear on a selection.
func (s *Snapshot) readTable(ctx context.Context, table string, selection reading.Selection, answer answerer) error {
	files, release, err := s.list(ctx, table, &selection, s.cache.Screen(selection.Tags))
	if err != nil {
		return err
	}
	defer release()
	l := listed{files: files, selection: selection, memory: s.service.small}
	if err := s.seat.spend(ctx, s.costOfAll(l)); err != nil {
		return err
	}
	if err := s.takeTurn(ctx, l.stored(), queryPatience); err != nil {
		return err
	}
	return s.read(ctx, l, answer)
}

// read gives files to an answerer. It begins with the listed memory, and takes more if the answerer needs it.
func (s *Snapshot) read(ctx context.Context, l listed, answer answerer) error {
	err := s.reserveAndAnswer(ctx, l, answer)
	if errors.Is(err, model.ErrTooLarge) {
		size := s.service.memoryForReads()
		l.memory, l.large = cmp.Or(s.service.large, max(size/5, min(size/2, ampleQueryBytes))), true
		err = s.reserveAndAnswer(ctx, l, answer)
	}
	switch {
	case errors.Is(err, model.ErrTooLarge):
		return errNoRoom
	case errors.Is(err, model.ErrNoObject):
		return model.Refuse(ObjectGone, "an object is gone from the bucket, so the query has no whole answer: %v", err)
	}
	return err
}

func (s *Service) reader(objects model.Objects) reading.Reader {
	return reading.NewReader(s.catalog.Resources(), model.QueryWork, objects, min(queryAheadBytes, s.memoryForReads()/4))
}

func (s *Snapshot) reserveAndAnswer(ctx context.Context, l listed, answer answerer) error {
	l.reader = s.Reader()
	l.reader.Cores = s.seat
	mostAhead := l.reader.Ahead
	if !l.large {
		l.reader.Ahead = min(mostAhead, leastAheadBytes)
	}
	memory := l.memory + l.memory/4 + min(l.stored(), l.reader.Ahead)
	var lists model.DeleteLists
	for _, file := range l.files[:min(len(l.files), fewFiles)] { // A long list has a reservation of its own.
		memory += listedBytes(new(*file), &lists)
	}
	release, err := s.share.take(ctx, memory)
	if err != nil {
		return err
	}
	defer release()
	reads := s.service.reads
	if l.large || s.seat.scans.Load() {
		reads = s.service.scanReads
	}
	waiting, cancel := cores.Patience(ctx, queryPatience)
	defer cancel()
	leave, err := reads.take(waiting, memory)
	if err != nil {
		return err
	}
	defer leave()
	held, err := s.reserve(waiting, memory)
	if err != nil {
		return err
	}
	defer held.Release()
	further := widening{reads: reads, held: s.service.memory.Empty(), most: mostAhead - l.reader.Ahead}
	defer further.release()
	l.reader.Widen = further.allow
	if l.memory < roomyQueryBytes {
		l.held = beyond{held, held.Bytes()}
	}
	return answer(ctx, l)
}
