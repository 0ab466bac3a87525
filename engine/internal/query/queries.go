// Package query answers aggregate queries and lists names, from the files that the catalog lists.
package query

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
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
	maxQueries    = 256 // running or waiting on one node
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
	queryAheadBytes = 32 << 20
	// A file takes listedFileBytes in a query, and more for what it hides. One that has no reservation yet keeps only a few.
	listedFileBytes    = 768
	pendingDeleteBytes = 128
	expiredSpanBytes   = 32
	fewFiles           = 1024
	maxListedBytes     = 640 << 20
)

// The reasons for which a query fails whole rather than give part of an answer.
const (
	// ObjectGone says that a listed file is not in the bucket, as on a reader that is staler than
	// the delete grace.
	ObjectGone model.Reason = "object_gone"
	// ForeignFile says that the range holds a file that the engine did not write and cannot read.
	ForeignFile model.Reason = "foreign_file"
)

// Service is the QueryService. This file has what its calls share: admission, the listing and its label.
type Service struct {
	catalog  host.Catalog
	objects  model.Objects
	cache    *reading.Cache
	cores    model.Cores
	memory   model.Memory
	admitted *semaphore.Weighted
	// connections is of the requests that large queries have under way.
	connections share
	flights     flights
	// small is the memory of a small query. large, if set, takes the place of a large one's share.
	small, large int64
}

// New returns a service with an empty cache.
func New(c host.Catalog, objects model.Objects) *Service {
	resources := c.Resources()
	return &Service{
		catalog: c, objects: objects, cache: reading.NewCache(objects, resources),
		cores: resources.Cores(model.QueryWork), memory: resources.Memory(model.QueryMemory),
		admitted: semaphore.NewWeighted(maxQueries), connections: newShare(int64(keelson.UploadsAtOnce())), small: smallQueryBytes,
	}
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

// read lists the files of a selection, and gives them to an answerer with the memory that it needs.
func (s *Snapshot) read(ctx context.Context, table string, selection reading.Selection, answer answerer) error {
	listing, err := s.state.Files(ctx, model.Selection{Table: table, Span: selection.Span})
	if err != nil {
		return err
	}
	l := listed{selection: selection, reader: s.Reader(), memory: s.service.small}
	waiting, cancel := cores.Patience(ctx, queryPatience)
	defer cancel()
	found, err := cores.Do(waiting, s.service.cores, func() (readable, error) { return collectReadable(listing, &l.selection, fewFiles*listedFileBytes) })
	if err != nil {
		return err
	}
	if err := s.takeTurn(waiting, found.stored); err != nil {
		return err
	}
	if err = s.reserveAndAnswer(ctx, l, found, answer); errors.Is(err, model.ErrTooLarge) {
		size := s.service.memory.Size()
		l.memory, l.large = cmp.Or(s.service.large, max(size/5, min(size/2, ampleQueryBytes))), true
		err = s.reserveAndAnswer(ctx, l, found, answer)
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
	return reading.NewReader(s.catalog.Resources(), model.QueryWork, objects, min(queryAheadBytes, s.memory.Size()/4))
}

func (s *Snapshot) reserveAndAnswer(ctx context.Context, l listed, found readable, answer answerer) error {
	memory := l.memory + l.memory/4 + min(found.stored, l.reader.Ahead) + found.memory
	release, err := s.share.take(ctx, memory)
	if err != nil {
		return err
	}
	defer release()
	waiting, cancel := cores.Patience(ctx, queryPatience)
	defer cancel()
	held, err := s.service.memory.Reserve(waiting, "", memory)
	if err != nil {
		return err
	}
	defer held.Release()
	if len(found.files) < found.count {
		if found, err = cores.Do(ctx, s.service.cores, func() (readable, error) { return collectReadable(found.listing, &l.selection, math.MaxInt64) }); err != nil {
			return err
		}
	}
	l.files = found.files
	if l.memory < roomyQueryBytes {
		l.held = beyond{held, held.Bytes()}
	}
	err = answer(ctx, l)
	if unread := new(reading.FileError); errors.As(err, &unread) && ctx.Err() == nil {
		s.service.cache.Forget(unread.Key) // It may have been damaged on the way.
	}
	return err
}

// readable is the files of a listing that bear on a selection.
type readable struct {
	listing iter.Seq[model.File]
	// files holds the first of so many, which have so many bytes in the bucket and in memory.
	files          []*model.File
	count          int
	stored, memory int64
}

func collectReadable(listing iter.Seq[model.File], selection *reading.Selection, memory int64) (readable, error) {
	found := readable{listing: listing}
	var lists model.DeleteLists
	for file := range listing {
		switch bears, err := bearsOn(&file, selection, found.count); {
		case err != nil:
			return found, err
		case !bears:
		case found.memory > maxListedBytes:
			return found, model.Refuse(model.Invalid, "the query's files have too many pending deletes: narrow its time range, or ask again when they have finished")
		default:
			found.memory += int64(listedFileBytes + lists.Share(&file)*pendingDeleteBytes + len(file.Expired)*expiredSpanBytes)
			if found.count, found.stored = found.count+1, found.stored+int64(file.Bytes); found.memory <= memory {
				found.files = append(found.files, new(file))
			}
		}
	}
	return found, nil
}

// bearsOn reports whether a query that has so many files already must read another. It refuses one that it cannot.
func bearsOn(file *model.File, selection *reading.Selection, already int) (bool, error) {
	switch {
	case allHidden(file):
		return false, nil
	case !host.Owns(*file):
		return false, model.Refuse(ForeignFile, "the query's range holds %s, which the built-in engine did not write and cannot read", file.Key)
	case !selection.MayPick(file):
		return false, nil
	case already == maxQueryFiles:
		return false, model.Refuse(model.Invalid, "the query reads over %d files: narrow its time range or query a rollup", maxQueryFiles)
	}
	return true, nil
}

// allHidden reports whether one delete or expiry has taken every row of a file, whoever wrote it.
func allHidden(file *model.File) bool {
	covers := func(span model.Span) bool { return span.Covers(file.Span) }
	return slices.ContainsFunc(file.Expired, covers) || slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool {
		return len(d.Tags) == 0 && d.Striping.All() && covers(d.Span)
	})
}
