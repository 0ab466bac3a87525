package mirror_test

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/archive/archivetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// place is a bucket with a name.
type place struct {
	*bucket.Memory
	name string
}

func newPlace(name string) place { return place{bucket.NewMemory(time.Now), name} }

func (p place) side() mirror.Side {
	client := bucket.ClientOf(p.Memory)
	store := bucket.Methods{Client: findsCopies{client, &bucket.Copies{Send: client.Do}}}
	return mirror.Side{Store: store, Place: bucket.Place{Location: bucket.Location{Bucket: p.name}}}
}

// findsCopies reads an adopted file where a mirror has put it, as the client of a real store does.
type findsCopies struct {
	bucket.Client
	copies *bucket.Copies
}

func (c findsCopies) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	return c.copies.Do(ctx, r)
}

func (p place) to(standby place) mirror.Config {
	return mirror.Config{Runtime: machine.System(), Logger: slog.New(slog.DiscardHandler), Primary: p.side(), Standby: standby.side()}
}

func (s *site) south() place { return place{s.from, "south"} }
func (s *site) north() place { return place{s.to, "north"} }

func (s *site) list(p place) {
	s.order(&logpb.Order{Action: &logpb.Order_AddStandby{AddStandby: &logpb.Standby{Name: p.name, Location: p.side().Place.Location.String()}}})
}

func (s *site) unlist(p place) {
	s.order(&logpb.Order{Action: &logpb.Order_RemoveStandby{RemoveStandby: p.name}})
}

// mirrorFor runs a mirror for a while. It returns nil unless that has ended by itself.
func (s *site) mirrorFor(cfg mirror.Config, d time.Duration) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), d)
	defer cancel()
	if err := mirror.Run(ctx, cfg); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// keep lists a standby, and brings it up to date.
func (s *site) keep(from, standby place) mirror.Config {
	s.t.Helper()
	s.list(standby)
	s.check(s.mirrorFor(from.to(standby), 3*time.Second))
	return from.to(standby)
}

func (s *site) promote(cfg mirror.Config, loseTheRest bool) (mirror.Outcome, error) {
	promotion, err := mirror.Prepare(s.t.Context(), cfg)
	if err != nil {
		return mirror.Outcome{}, err
	}
	return promotion.Apply(s.t.Context(), loseTheRest, restore.Options{})
}

// moves demands a lossless promotion that has some files, and returns the cluster that goes on from it.
func (s *site) moves(cfg mirror.Config, to place, files ...model.File) *site {
	s.t.Helper()
	outcome, err := s.promote(cfg, false)
	if s.check(err); !outcome.Lossless {
		s.t.Fatal("the promotion is not lossless")
	}
	next := s.startOn(to)
	for _, file := range files {
		if !next.serves(file) {
			s.t.Errorf("the promoted cluster lacks %s", file.Key)
		}
	}
	return next
}

// startOn returns the cluster that a restore or a promotion has begun in a place.
func (s *site) startOn(p place) *site {
	ctx := s.t.Context()
	next := &site{Log: statetest.New(s.t), t: s.t, recorder: new(archivetest.Recorder), from: p.Memory}
	next.State = must(checkpoint.LoadKey(ctx, machine.System(), p, must(discovery.ReadClaim(ctx, p)).Seed))
	next.Term, next.Now = next.State.Position().Term, s.Now.Add(time.Second)
	return next.begin()
}

func (s *site) restore(p place, request restore.Request) *site {
	s.t.Helper()
	plan, err := restore.Plan(s.t.Context(), restore.Config{Runtime: machine.System(), Store: p.side().Store}, request)
	s.check(err)
	s.check(plan.Apply(s.t.Context(), restore.Options{}))
	return s.startOn(p)
}

// serves reports whether a file is live, and has its object.
func (s *site) serves(file model.File) bool {
	_, live := s.State.View().Catalog().Lookup(file.Table, file.ID, file.Span)
	return live && has(s.from, file)
}

func has(store *bucket.Memory, file model.File) bool {
	_, _, err := store.Get(context.Background(), bucket.CarriedKey(file.Key))
	return err == nil
}

// confirms reports whether the cluster can still archive an entry.
func (s *site) confirms() bool {
	s.Pass(time.Millisecond)
	return s.recorder.Flush(s.t.Context(), s.from, s.State.View()) == nil
}

func (s *site) report(name string) discovery.StandbyReport {
	report, _, err := discovery.ReadStandbyReport(s.t.Context(), s.from, name)
	s.check(err)
	return report
}

// watched is a way to a bucket on which a function sees each request first, and may fail it.
type watched struct {
	bucket.Client
	see func(bucket.Request) error
}

func watching(store bucket.Store, see func(bucket.Request) error) bucket.Store {
	return bucket.Methods{Client: watched{bucket.ClientOf(store), see}}
}

func (w watched) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	if err := w.see(r); err != nil {
		return bucket.Reply{}, err
	}
	return w.Client.Do(ctx, r)
}
