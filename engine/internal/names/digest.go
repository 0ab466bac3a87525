package names

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// periodBits makes a period about six and a half days.
	periodBits = 49
	// A digest is extended once minDigestFiles are outside it. A node reads fewer than that in a few round trips.
	minDigestFiles = 512
	// Nobody waits for a digest, and a thousand reads at once would hold up the leader's saves.
	digestFilesAtOnce = 16

	idBytes        = len(model.ID{})
	entryHeadBytes = 8 + 2
)

// digest spares a node from reading years of files that all have the same series. The files whose ids have an entry's hash
// hold no series but those of the samples in that entry and the ones before it. Files never change, so that stays true
// through every merge, delete and restore: the entry merely ceases to apply. It holds no name that would have to be erased.
type digest []digestEntry

type digestEntry struct {
	hash    uint64
	samples []model.ID
}

func (d digest) encode() string {
	var data []byte
	for _, entry := range d {
		data = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(data, entry.hash), uint16(len(entry.samples)))
		for _, id := range entry.samples {
			data = append(data, id[:]...)
		}
	}
	return string(data)
}

// digestOf decodes a table's digest as far as that is well formed.
func digestOf(schema *model.Schema) (d digest) {
	if schema == nil {
		return nil
	}
	for data := []byte(schema.Digest); len(data) >= entryHeadBytes; {
		entry, end := digestEntry{hash: binary.LittleEndian.Uint64(data)}, entryHeadBytes+idBytes*int(binary.LittleEndian.Uint16(data[8:]))
		if end > len(data) {
			break
		}
		for id := range slices.Chunk(data[entryHeadBytes:end], idBytes) {
			entry.samples = append(entry.samples, model.ID(id))
		}
		d, data = append(d, entry), data[end:]
	}
	return d
}

// period stands for the files of a table that begin within it.
type period struct {
	table  string
	number int64
}

func periodOf(file *model.File) period { return period{file.Table, file.Span.Min >> periodBits} }

// fileSet sums up some files, in any order.
type fileSet struct {
	hash  uint64
	count int
}

// census is what a digest says of the files that are listed now.
type census struct {
	// holds is the part of the digest that still applies.
	holds digest
	// samples holds the files that it names, by the span for which they answer.
	samples map[model.Span][]model.File
	// uncovered holds the periods of which it says nothing.
	uncovered map[period]fileSet
}

func (l *lookup) takeCensus(ctx context.Context, legs []query.Leg, d digest) (census, error) {
	type listed struct {
		file   model.File
		within model.Span
	}
	c, live := census{samples: map[model.Span][]model.File{}, uncovered: map[period]fileSet{}}, map[model.ID]*listed{}
	for _, entry := range d {
		for _, id := range entry.samples {
			live[id] = nil
		}
	}
	err := l.eachBatchOf(ctx, legs, func(files []model.File, within model.Span) error {
		for i := range files {
			file := &files[i]
			set := c.uncovered[periodOf(file)]
			c.uncovered[periodOf(file)] = fileSet{set.hash + xxhash.Sum64(file.ID[:]), set.count + 1}
			if _, isSample := live[file.ID]; isSample {
				live[file.ID] = &listed{*file, within}
			}
		}
		return nil
	})
	byHash := map[uint64]period{}
	for p, set := range c.uncovered {
		byHash[set.hash] = p
	}
	for _, entry := range d {
		if slices.ContainsFunc(entry.samples, func(id model.ID) bool { return live[id] == nil }) {
			break
		}
		for _, id := range entry.samples {
			c.samples[live[id].within] = append(c.samples[live[id].within], live[id].file)
		}
		if p, applies := byHash[entry.hash]; applies || len(entry.samples) > 0 {
			c.holds = append(c.holds, entry)
			delete(c.uncovered, p)
		}
	}
	return c, err
}

// readSamples adds the visible series of a census's samples, and returns all of their series.
func (s *seriesLookup) readSamples(ctx context.Context, c census) (all bitset, err error) {
	for within, files := range c.samples {
		if err := s.include(ctx, files, within); err != nil {
			return nil, err
		}
		s.pickSamples(files, &all)
	}
	return all, nil
}

// pickSamples adds the series of some files to a set, and returns those files that had a new one. They must be in the cache.
func (s *seriesLookup) pickSamples(files []model.File, set *bitset) (samples []model.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range files {
		if set.addAll(s.table.files[file.ID]) {
			samples = append(samples, file.ID)
		}
	}
	return samples
}

// extendDigest returns a table's digest with about a batch of files more, or nil if there is too little to add. It begins with
// the latest periods, whose files expire last, but leaves out the present one and the one before it, which are still being merged.
func (x *Index) extendDigest(ctx context.Context, snapshot *query.Snapshot, table string, now int64) (digest, error) {
	s := x.beginSeries(snapshot, table)
	legs, _, err := snapshot.Cover(ctx, table, model.AllTime())
	if err != nil {
		return nil, err
	}
	c, err := s.takeCensus(ctx, legs, digestOf(snapshot.State().Lineage(table).Schema))
	next := c.nextPeriods(now)
	if err != nil || len(next) == 0 {
		return nil, err
	}
	files := map[period][]model.File{}
	err = s.eachBatchOf(ctx, legs, func(batch []model.File, _ model.Span) error {
		batch = slices.DeleteFunc(batch, func(file model.File) bool { return !slices.Contains(next, periodOf(&file)) })
		for _, file := range batch {
			files[periodOf(&file)] = append(files[periodOf(&file)], file)
		}
		for few := range slices.Chunk(batch, digestFilesAtOnce) {
			if err := s.fill(ctx, few); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	sampled, err := s.readSamples(ctx, c)
	for _, p := range next {
		c.holds = append(c.holds, digestEntry{c.uncovered[p].hash, s.pickSamples(files[p], &sampled)})
	}
	return c.holds, err
}

// nextPeriods chooses only as many as the digest has room for if each of their files becomes a sample.
func (c census) nextPeriods(now int64) (next []period) {
	files, room := 0, model.MaxDigestBytes-len(c.holds.encode())
	for _, p := range slices.SortedFunc(maps.Keys(c.uncovered), func(a, b period) int { return cmp.Compare(b.number, a.number) }) {
		count := c.uncovered[p].count
		if bytes := entryHeadBytes + count*idBytes; p.number < now>>periodBits-1 && files < batchFiles && bytes <= room {
			next, files, room = append(next, p), files+count, room-bytes
		}
	}
	if files < minDigestFiles {
		return nil
	}
	return next
}
