package reading

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

func TestEachFileKeepsItsOwnSieveWhileOthersComeAndGo(t *testing.T) {
	random, racks := rand.New(rand.NewPCG(1, 1)), sieves{bySecond: map[int64]*sieveRack{}}
	files, want := make([]model.ID, 60), map[model.ID]parquetfile.Sieve{}
	for i := range files {
		files[i] = model.NewIDAt(time.Unix(int64(i%3), 0))
	}
	for range 2000 {
		if file := files[random.IntN(len(files))]; want[file] == nil {
			want[file] = slices.Repeat(parquetfile.Sieve{random.Uint64()}, 1+random.IntN(5))
			racks.add(file, want[file])
		} else {
			delete(want, file)
			racks.drop(file)
		}
		for _, file := range files {
			rack, i, found := racks.find(file)
			if found != (want[file] != nil) || found && !slices.Equal(rack.words[rack.files[i].from:rack.files[i].to], want[file]) {
				t.Fatalf("%v has lost its sieve, or has another's", file)
			}
		}
	}
	for file := range want {
		racks.drop(file)
	}
	if len(racks.bySecond) > 0 {
		t.Errorf("%d racks are left", len(racks.bySecond))
	}
}

func TestASieveOutlivesItsFooter(t *testing.T) {
	cache, file := NewCache(nil, budget.New(budget.Config{Heap: 2_560_000})), &model.File{ID: model.NewID()}
	cache.put(&cached{entryKey: footerKey(file), value: new(parquetfile.Reader)})
	cache.keepSieve(file, parquetfile.Sieve{0})
	for offset := range int64(100) {
		cache.put(&cached{entryKey: entryKey{offset: offset, length: 1}, value: []byte{}, bytes: 10_000})
	}
	if cache.get(footerKey(file)) != nil || !cache.sieves.has(file.ID) {
		t.Error("the footer has stayed, or the sieve has gone")
	}
	if cache.Forget(file.ID); cache.sieves.has(file.ID) {
		t.Error("the sieve has outlived its file")
	}
}
