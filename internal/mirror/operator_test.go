package mirror_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

var operators = flag.Uint64("operators", 200, "how many seeds TestOperators runs")

// TestOperators takes an operator's steps in random order, right and wrong ones alike. It holds what each promotion says against
// a record of what the production cluster has confirmed, and in the end demands that the cluster can still be moved.
func TestOperators(t *testing.T) {
	need.Long(t)
	for seed := range *operators {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			atSite(t, func(s *site) {
				o := &operator{site: s, dice: rand.New(rand.NewPCG(seed, 0)), home: s.south(), listed: map[string]bool{}, wasKept: map[string]bool{}}
				o.buckets = map[string]place{o.home.location(): o.home}
				steps := []func(){
					o.write, o.write, o.merge, o.adoptOne, o.add, o.add, o.remove, o.runMirror, o.runMirror, o.runMirror, o.runStrayMirror,
					o.copyOnce, o.drill, o.damage, o.restoreInPlace, o.promoteAny, o.promoteAny,
				}
				for range 40 {
					pick(o, steps)()
				}
				o.moveAtLast()
			})
		})
	}
}

// operator has a production cluster, and a record of it that the product does not see.
type operator struct {
	*site
	dice *rand.Rand
	// home is the production cluster's bucket, and files are those that it has confirmed.
	home  place
	files []model.File
	// spare are the places that may be standbys or copies. The maps go by their names.
	spare           []place
	listed, wasKept map[string]bool
	// buckets holds every place by its location, and strays those of the clusters that are not production.
	buckets map[string]place
	strays  []place
}

func pick[T any](o *operator, among []T) T { return among[o.dice.IntN(len(among))] }

func (p place) location() string { return p.side().Place.Location.String() }

func (o *operator) newPlace() place {
	p := newPlace(fmt.Sprint("place-", len(o.buckets)))
	o.buckets[p.location()] = p
	return p
}

func (o *operator) anySpare() place {
	for len(o.spare) < 2 {
		o.spare = append(o.spare, o.newPlace())
	}
	return pick(o, o.spare)
}

func (o *operator) write() { o.files = append(o.files, o.save(rows)) }

func (o *operator) adoptOne() {
	o.files = append(o.files, o.adopt(fmt.Sprint("old/", o.State.Position().Index, ".parquet")))
}

// merge also deletes its input, as the cluster does after the grace.
func (o *operator) merge() {
	if len(o.files) > 0 {
		i := o.dice.IntN(len(o.files))
		input := o.files[i]
		o.files[i] = o.save(rows, input)
		o.lose(o.from, model.ObjectKey(input.Key), bucket.CarriedKey(input.Key))
	}
}

func (o *operator) add() {
	if p := o.anySpare(); !o.listed[p.name] {
		o.t.Log("add", p.name)
		o.list(p)
		o.listed[p.name] = true
	}
}

func (o *operator) remove() {
	if p := o.anySpare(); o.listed[p.name] {
		o.t.Log("remove", p.name)
		o.unlist(p)
		delete(o.listed, p.name)
	}
}

// runMirror sometimes hides an object meanwhile, as a sync job does.
func (o *operator) runMirror() {
	p := o.anySpare()
	cfg, isHiding := o.home.to(p), len(o.files) > 0 && o.dice.IntN(4) == 0
	if isHiding {
		away := model.ObjectKey(pick(o, o.files).Key)
		cfg.Primary.Store = watching(cfg.Primary.Store, func(r bucket.Request) error {
			if strings.Contains(r.Key, away) {
				return bucket.ErrNotFound
			}
			return nil
		})
	}
	err := o.mirrorFor(cfg, pick(o, []time.Duration{500 * time.Millisecond, 7 * time.Second}))
	o.t.Log("mirror to", p.name, "hiding:", isHiding, err)
	if listed := o.State.View().Jobs().StandbyAt(p.location()); listed != nil && err == nil && !isHiding {
		report := o.report(p.name)
		o.wasKept[p.name] = o.wasKept[p.name] || report.Added == listed.Index && report.Index > 0
	}
}

// runStrayMirror starts one on a bucket that production has left, or on a drill's.
func (o *operator) runStrayMirror() {
	if p := o.anySpare(); len(o.strays) > 0 && o.wasKept[p.name] {
		stray := pick(o, o.strays)
		o.t.Log("mirror from", stray.name, "to", p.name, o.mirrorFor(stray.to(p), 7*time.Second))
	}
}

func (o *operator) copyOnce() {
	p := o.anySpare()
	_, err := mirror.Once(o.t.Context(), o.home.to(p))
	o.t.Log("copy to", p.name, err)
}

// drill promotes a copy, and then lists there what production lists.
func (o *operator) drill() {
	from, to := pick(o, []place{o.home, o.anySpare()}), o.newPlace()
	if _, err := mirror.Once(o.t.Context(), from.to(to)); err != nil {
		return
	}
	o.t.Log("drill from", from.name, "in", to.name)
	must(o.promote(from.to(to), false))
	drill := o.startOn(to)
	if len(drill.State.View().Jobs().Standbys()) > 0 || !o.confirms() {
		o.t.Fatal("the drill has inherited a standby, or has stopped production")
	}
	for _, p := range o.spare {
		drill.list(p)
	}
	drill.save(rows)
	o.strays = append(o.strays, to)
}

func (o *operator) damage() {
	if p := o.anySpare(); len(o.files) > 0 {
		o.t.Log("an object is lost from", p.name)
		o.lose(p, bucket.CarriedKey(pick(o, o.files).Key))
	}
}

func (o *operator) restoreInPlace() {
	o.t.Log("restore")
	o.site = o.restore(o.home, restore.Request{})
}

// promoteAny gives no consent to a loss. The address may be wrong, and the promotion may be broken off before any write.
func (o *operator) promoteAny() {
	p := o.anySpare()
	mark, err := mirror.ReadMark(o.t.Context(), p.side())
	if err != nil {
		return
	}
	old := o.buckets[mark.Primary]
	isStandby := o.wasKept[p.name] || o.listed[p.name] && old == o.home
	cfg := old.to(p)
	switch o.dice.IntN(4) {
	case 0:
		if o.wasKept[p.name] {
			cfg.Primary.Store = cfg.Standby.Store
		}
	case 1:
		cfg = o.breakingOff(cfg, o.dice.Int64N(12))
	}
	outcome, err := o.promote(cfg, false)
	o.t.Log("promote", p.name, "from", old.name, err)
	_, isPromoted := mirror.ReadMark(o.t.Context(), p.side())
	if err != nil && isPromoted == nil && outcome.Fence != mirror.Unfenced && old == o.home {
		outcome, err = o.promote(old.to(p), false)
		o.check(err)
	}
	switch {
	case err == nil && outcome.Lossless:
		o.goOnIn(p)
	case err == nil && isStandby:
		o.t.Fatal("a standby has been promoted as a copy")
	case !o.confirms():
		o.t.Fatal("production has been stopped, and nothing has said so")
	case err == nil:
		o.retire(p)
	}
}

// breakingOff lets so many writes pass, and then fails every request.
func (o *operator) breakingOff(cfg mirror.Config, writes int64) mirror.Config {
	var made atomic.Int64
	see := func(r bucket.Request) error {
		if r.Op.Writes() && !strings.Contains(r.Key, "probe") && len(r.Keys) == 0 {
			made.Add(1)
		}
		if made.Load() > writes {
			return errors.Join(errors.New("broken off"), context.Canceled)
		}
		return nil
	}
	cfg.Primary.Store, cfg.Standby.Store = watching(cfg.Primary.Store, see), watching(cfg.Standby.Store, see)
	return cfg
}

func (o *operator) retire(p place) {
	o.spare = slices.DeleteFunc(o.spare, func(other place) bool { return other == p })
	if o.listed[p.name] {
		o.unlist(p)
		delete(o.listed, p.name)
	}
}

// goOnIn judges a promotion that has called itself lossless.
func (o *operator) goOnIn(p place) {
	if o.confirms() {
		o.t.Fatal("production runs on beside a lossless promotion")
	}
	delete(o.listed, p.name)
	o.retire(p)
	o.site, o.home, o.strays = o.startOn(p), p, append(o.strays, o.home)
	view := o.State.View()
	if view.Catalog().Len() != len(o.files) || slices.ContainsFunc(o.files, func(f model.File) bool { return !o.serves(f) }) {
		o.t.Fatalf("a lossless promotion has %d files, and not all of the %d that were confirmed", view.Catalog().Len(), len(o.files))
	}
	for _, name := range slices.Sorted(maps.Keys(o.listed)) {
		if view.Jobs().StandbyAt(newPlace(name).location()) == nil {
			o.t.Fatalf("the standby %s has been dropped", name)
		}
	}
}

// moveAtLast takes a listed standby that has been kept, or else a new one.
func (o *operator) moveAtLast() {
	p := o.anySpare()
	if !o.listed[p.name] || !o.wasKept[p.name] {
		p = o.newPlace()
		o.list(p)
	}
	o.t.Log("move to", p.name)
	o.check(o.mirrorFor(o.home.to(p), 10*time.Second))
	o.write()
	o.moves(o.home.to(p), p, o.files...)
}
