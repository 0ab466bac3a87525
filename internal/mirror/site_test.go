package mirror_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/archive/archivetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// site is a cluster with no nodes, whose log a test writes, and the bucket to which it is copied.
type site struct {
	*statetest.Log
	t        testing.TB
	recorder *archivetest.Recorder
	from, to *bucket.Memory
}

func newSite(t testing.TB) *site { return newSiteAt(t, level.Newest) }

func newSiteAt(t testing.TB, at level.Level) *site {
	s := &site{Log: statetest.NewAt(t, at), t: t, recorder: new(archivetest.Recorder), from: bucket.NewMemory(time.Now), to: bucket.NewMemory(time.Now)}
	claim := discovery.Claim{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Founder: 1, ExpectWriters: 1, Level: s.State.Level()}
	must(discovery.Stake(t.Context(), s.from, claim, func(discovery.Claim) error { return nil }))
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// begin writes a checkpoint, and begins the archive there.
func (s *site) begin() *site {
	draft := checkpoint.Plan(s.State.View(), nil, model.NewID)
	for _, pack := range draft.Packs {
		must(s.from.Create(s.t.Context(), pack.Name(), pack.Bytes()))
	}
	must(s.from.Create(s.t.Context(), checkpoint.ManifestKey(s.State.View(), model.NewID()), must(draft.Manifest.Encode())))
	s.Observe = func(e state.Entry) { s.recorder.Note(e, s.State.Level()) }
	s.archive()
	return s
}

func (s *site) archive() {
	s.Pass(10 * time.Millisecond)
	s.check(s.recorder.Flush(s.t.Context(), s.from, s.State.View()))
}

// own returns a new file in the cluster's folder, which has no object yet.
func (s *site) own(bytes int) model.File {
	file := s.File("wind", "", model.Span{Min: 1, Max: 2})
	file.Key, file.Bytes = "test/wind/"+file.ID.String(), uint64(bytes)
	return file
}

// save uploads an object, and archives a commit of its file in place of some others.
func (s *site) save(object []byte, inputs ...model.File) model.File {
	file := s.own(len(object))
	must(s.from.Create(s.t.Context(), file.Key, object))
	s.Commit([]model.File{file}, inputs)
	s.archive()
	return file
}

func (s *site) addStandby(place bucket.Place) {
	standby := &logpb.Standby{Name: "north", Location: place.Location.String()}
	s.order(&logpb.Order{Action: &logpb.Order_AddStandby{AddStandby: standby}})
}

func (s *site) order(order *logpb.Order) {
	s.check(s.Apply(must(state.EncodeJobs(s.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}}))).Err())
	s.archive()
}

func (s *site) lose(store bucket.Store, keys ...string) { s.check(store.Delete(s.t.Context(), keys)) }

func between(from, to bucket.Store) mirror.Config {
	at := func(name string) bucket.Place { return bucket.Place{Location: bucket.Location{Bucket: name}} }
	return mirror.Config{
		Runtime: machine.System(), Logger: slog.New(slog.DiscardHandler),
		Primary: mirror.Side{Store: from, Place: at("south")}, Standby: mirror.Side{Store: to, Place: at("north")},
	}
}

func (s *site) copy() (mirror.Copy, error) { return mirror.Once(s.t.Context(), between(s.from, s.to)) }

func (s *site) mustCopy() {
	s.t.Helper()
	_, err := s.copy()
	s.check(err)
}

// promotes demands that a promotion of a copy of the standby has just these files, each with its object.
func (s *site) promotes(files ...model.File) {
	s.t.Helper()
	ctx, drill := context.WithoutCancel(s.t.Context()), s.to.Clone()
	promotion, err := mirror.Prepare(ctx, between(bucket.NewMemory(time.Now), drill))
	s.check(err)
	outcome, err := promotion.Apply(ctx, false, restore.Options{})
	s.check(err)
	view := must(checkpoint.LoadKey(ctx, machine.System(), drill, must(discovery.ReadClaim(ctx, drill)).Seed)).View()
	if len(outcome.Missing) > 0 || view.Catalog().Len() != len(files) {
		s.t.Fatalf("the promotion has %d files, and not %d; it misses %v", view.Catalog().Len(), len(files), outcome.Missing)
	}
	for _, file := range files {
		if _, live := view.Catalog().Lookup(file.Table, file.ID, file.Span); !live {
			s.t.Errorf("the promotion lacks %s", file.Key)
		}
	}
}
