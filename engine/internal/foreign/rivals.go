package foreign

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A group's rivals are the later groups that may repeat one of its rows. In a sorted file the footer leaves few. In one
// that is shuffled, or has no statistics, it leaves all, and reading each group's would be quadratic. So such a file is
// surveyed once, by the hashes of its rows. Equal hashes only make rivals, whose rows are then compared exactly.

const (
	// fewRivals for each group cost less to read than a survey.
	fewRivals = 2
	// surveyBatchBytes are fetched together.
	surveyBatchBytes = 16 << 20
)

// surveySlots bounds the table of hashes. A file with more rows takes several passes, each for a share of the hashes.
var surveySlots = 16 << 20

func (f *File) rivalsOf(group int) (rivals []int) {
	if surveyed := f.rivals.Load(); surveyed != nil {
		return (*surveyed)[group]
	}
	for later := group + 1; later < len(f.Groups); later++ {
		if f.mayShareRows(group, later) {
			rivals = append(rivals, later)
		}
	}
	return rivals
}

// mayShareRows goes by as much of the footer as is known to be true.
func (f *File) mayShareRows(a, b int) bool {
	if !f.Groups[a].Span.Overlaps(f.Groups[b].Span) {
		return false
	}
	return !f.BoundsHold(a) || !f.BoundsHold(b) || !f.statedApart(a, b)
}

// statedApart reports whether the footer says that two groups share no series.
func (f *File) statedApart(a, b int) bool {
	return slices.ContainsFunc(f.Columns[1:f.keys], func(tag Column) bool {
		return tag.leaf >= 0 && apart(f.Groups[a].chunk(&tag), f.Groups[b].chunk(&tag))
	})
}

// apart reports whether two chunks of a tag certainly share no value. A null is the same as an empty string.
func apart(a, b *parquet.FileColumnChunk) bool {
	leastA, mostA, boundsA := a.Bounds()
	leastB, mostB, boundsB := b.Bounds()
	return boundsA && boundsB && leastA.Kind() != parquet.Int96 && a.NullCount()+b.NullCount() == 0 &&
		(a.Type().Compare(mostA, leastB) < 0 || a.Type().Compare(mostB, leastA) < 0)
}

// chunksOf returns those of the times, the tags and some fields of some groups.
func (f *File) chunksOf(groups, fields []int) (chunks []Chunk) {
	for _, group := range groups {
		chunks = append(chunks, f.Groups[group].Chunks[:f.keys]...)
		for _, field := range fields {
			chunks = append(chunks, f.Groups[group].Chunks[field])
		}
	}
	return chunks
}

// haveManyRivals reports whether reading those of some groups would cost more than a pass over the file.
func (f *File) haveManyRivals(groups []int) bool {
	pairs := 0
	for _, group := range groups {
		if pairs += len(f.rivalsOf(group)); pairs > fewRivals*len(f.Groups) {
			return true
		}
	}
	return false
}

// Survey narrows the rivals of a file's groups, for a read of some groups and fields.
type Survey struct {
	file           *File
	groups, fields []int
	numbering      *numbering
	seed           maphash.Seed
	// A slot holds the upper bits of a row's hash, and in its lower groupBits a group that has it, plus one.
	slots        []uint64
	groupBits    int
	size, passes int
	rivals       [][]int
	// suspects marks, in each group, the rows that may repeat one of an earlier group. suspected counts them.
	suspects  []points.Bitmap
	suspected int
}

// rowKey is a row's series and time.
type rowKey struct{ series, time int64 }

// Step must fetch the chunks, and then do the work.
type Step func(chunks []Chunk, work func(Source) error) error

// Survey returns nil unless one would pay, for a read of some groups and Columns.
func (f *File) Survey(groups, columns []int) *Survey {
	fields := f.unresolved(columns)
	if len(fields) == 0 || !f.haveManyRivals(groups) {
		return nil
	}
	rows := int(f.footer.NumRows())
	wanted := rows + rows/3 + 1
	passes := (wanted + surveySlots - 1) / surveySlots
	return &Survey{
		file: f, groups: groups, fields: fields, numbering: newNumbering(f), seed: maphash.MakeSeed(),
		groupBits: bits.Len(uint(len(f.Groups))), size: wanted/passes + 1, passes: passes,
	}
}

// Bytes estimates the memory that Run takes.
func (s *Survey) Bytes() int64 { return 8*int64(s.size) + min(surveyBatchBytes, s.file.footer.Size()) }

// Run calls step for each batch of groups.
func (s *Survey) Run(step Step) error {
	if err := s.findRivals(step); err != nil || !s.file.haveManyRivals(s.groups) {
		return err
	}
	for fields := range slices.Chunk(s.fields, fieldsPerWalk) {
		if err := s.resolve(step, fields); err != nil {
			return err
		}
	}
	return nil
}

func (s *Survey) findRivals(step Step) error {
	all := make([]int, len(s.file.Groups))
	for i := range all {
		all[i] = i
	}
	s.slots, s.rivals, s.suspects = make([]uint64, s.size), make([][]int, len(all)), make([]points.Bitmap, len(all))
	for pass := range s.passes {
		clear(s.slots)
		err := s.visit(step, all, nil, func(_ Source, group int, keys []rowKey) error {
			for row, key := range keys {
				if share, hash := bits.Mul64(s.hash(key), uint64(s.passes)); share == uint64(pass) && s.insert(hash, group) {
					mark(&s.suspects[group], row, len(keys))
					s.suspected++
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	s.slots = nil
	s.file.rivals.Store(new(s.rivals)) // A pointer into the survey would keep all of it.
	return nil
}

func (s *Survey) hash(key rowKey) uint64 { return maphash.Comparable(s.seed, key) }

// visit reads the keys of some groups in turn. The source also holds some of their fields.
func (s *Survey) visit(step Step, groups, fields []int, each func(source Source, group int, keys []rowKey) error) error {
	var keys []rowKey
	for _, batch := range s.batches(groups, fields) {
		err := step(s.file.chunksOf(batch, fields), func(source Source) (err error) {
			for i := 0; i < len(batch) && err == nil; i++ {
				if keys, err = s.appendKeys(keys[:0], source, batch[i]); err == nil {
					err = each(source, batch[i], keys)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Survey) batches(groups, fields []int) (batches [][]int) {
	var bytes int64
	for i, group := range groups {
		if i == 0 || bytes >= surveyBatchBytes {
			batches, bytes = append(batches, nil), 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], group)
		for _, c := range s.file.chunksOf([]int{group}, fields) {
			bytes += c.End - c.Start
		}
	}
	return batches
}

func (s *Survey) appendKeys(keys []rowKey, source Source, group int) ([]rowKey, error) {
	times, err := s.file.Times(source, group)
	if err != nil {
		return nil, err
	}
	series, err := s.numbering.seriesOf(source, &s.file.Groups[group])
	for row, number := range series {
		keys = append(keys, rowKey{int64(number), times[row]})
	}
	return keys, err
}

// insert makes a group the rival of each earlier one that has the hash, and reports whether there may be any. If the
// table is full, as only chance or many copies of a row can make it, the group gets every later one as a rival.
func (s *Survey) insert(hash uint64, group int) (repeats bool) {
	first, _ := bits.Mul64(hash, uint64(len(s.slots)))
	entry := hash>>s.groupBits<<s.groupBits | uint64(group+1)
	for _, slots := range [...][]uint64{s.slots[first:], s.slots[:first]} {
		for i, slot := range slots {
			switch {
			case slot == 0 || slot == entry:
				slots[i] = entry
				return repeats
			case (slot^entry)>>s.groupBits == 0:
				s.addRival(int(slot&(1<<s.groupBits-1))-1, group)
				repeats = true
			}
		}
	}
	for later := group + 1; later < len(s.rivals); later++ {
		s.addRival(group, later)
	}
	return true
}

func (s *Survey) addRival(group, later int) {
	if i, known := slices.BinarySearch(s.rivals[group], later); !known {
		s.rivals[group] = slices.Insert(s.rivals[group], i, later)
	}
}
