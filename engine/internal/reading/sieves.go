package reading

import (
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// sieves holds those of the raw files that have been read. The last minute of a table has over a thousand flushes,
// most of which lack any one series. Every alert asks about each, so they lie apart from the cache's lock and its orders of use.
type sieves struct {
	mu sync.RWMutex
	// bySecond goes by the time in a file's id. A listing meets those of one second together, and then finds them in the
	// processor's cache. To fetch each from memory took a tenth of an alert's time.
	bySecond map[int64]*sieveRack
}

// sieveRack has the words of some sieves one behind another. Its files are in order of id.
type sieveRack struct {
	files []rackedSieve
	words []uint64
}

type rackedSieve struct {
	file     model.ID
	from, to int
}

// find needs the lock. The rack may be nil.
func (s *sieves) find(file model.ID) (rack *sieveRack, position int, found bool) {
	if rack = s.bySecond[file.Timestamp().Unix()]; rack != nil {
		position, found = slices.BinarySearchFunc(rack.files, file, func(r rackedSieve, id model.ID) int { return r.file.Compare(id) })
	}
	return rack, position, found
}

func (s *sieves) has(file model.ID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, _, found := s.find(file)
	return found
}

// mayHold is true of a file that has no sieve.
func (s *sieves) mayHold(file model.ID, sought parquetfile.Sought) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	rack, i, found := s.find(file)
	return !found || parquetfile.Sieve(rack.words[rack.files[i].from:rack.files[i].to]).MayHold(sought)
}

// add is for a file that has none.
func (s *sieves) add(file model.ID, sieve parquetfile.Sieve) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rack, position, _ := s.find(file)
	if rack == nil {
		rack = new(sieveRack)
		s.bySecond[file.Timestamp().Unix()] = rack
	}
	rack.files = slices.Insert(rack.files, position, rackedSieve{file, len(rack.words), len(rack.words) + len(sieve)})
	rack.words = append(rack.words, sieve...)
}

func (s *sieves) drop(file model.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rack, position, found := s.find(file)
	if !found {
		return
	}
	gone := rack.files[position]
	rack.files = slices.Concat(rack.files[:position], rack.files[position+1:]) // They are copied, so that the memory is free.
	rack.words = slices.Concat(rack.words[:gone.from], rack.words[gone.to:])
	for i := range rack.files {
		if later := &rack.files[i]; later.from > gone.from {
			later.from, later.to = later.from-(gone.to-gone.from), later.to-(gone.to-gone.from)
		}
	}
	if len(rack.files) == 0 {
		delete(s.bySecond, file.Timestamp().Unix())
	}
}

// keepSieve keeps it apart from the footer. A flush that it always stops is never opened, so that footer is soon dropped.
func (c *Cache) keepSieve(file *model.File, sieve parquetfile.Sieve) {
	const slack = 2
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.sieves.has(file.ID) {
		c.sieves.add(file.ID, sieve)
		c.add(&cached{entryKey: entryKey{file: file.ID, offset: sieveOffset}, bytes: slack * sieve.Size()}, &c.sieved)
	}
}

// noteTags makes the sieve of an open raw file, once reads have left enough to make it from. Its stripes say little: a flush of
// one gateway's hundred series has four fifths of them. A rollup's file has most series of its stripes.
func (a *Access) noteTags(file *model.File, open *parquetfile.Reader) {
	if file.Shard == model.RollupShard || a.cache.sieves.has(file.ID) {
		return
	}
	if sieve := open.Sieve(); sieve != nil {
		a.cache.keepSieve(file, sieve)
	}
}

// screen implements model.Screen, for one listing at a time.
type screen struct {
	tags map[string][]string
	// striping holds the stripes that the tags allow, by the last stripe tag that it met.
	striping model.Striping
	// sieves is nil if only the catalog is to count.
	sieves *sieves
	sought parquetfile.Sought
}

// ScreenOf stops the files whose stripes have no series with some Tags of a selection. It is nil if there are no tags.
func ScreenOf(tags map[string][]string) model.Screen {
	if len(tags) == 0 {
		return nil
	}
	return &screen{tags: tags}
}

// Screen is ScreenOf, but also stops the flushes that the cache knows to have no such series.
func (a *Access) Screen(tags map[string][]string) model.Screen {
	if len(tags) == 0 {
		return nil
	}
	return &screen{tags: tags, sieves: &a.cache.sieves, sought: parquetfile.Seek(tags)}
}

func (s *screen) Passes(file model.ID, striping model.Striping) bool {
	if !striping.All() && s.striping.Tag != striping.Tag {
		s.striping = model.Striping{Tag: striping.Tag}
		for _, value := range s.tags[striping.Tag] {
			s.striping.Stripes |= model.StripeOf(value)
		}
	}
	return s.striping.Overlaps(striping) && (s.sieves == nil || s.sieves.mayHold(file, s.sought))
}
