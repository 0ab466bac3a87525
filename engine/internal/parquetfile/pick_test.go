package parquetfile

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// mapShelf keeps everything or nothing, and counts the memory that it is asked for.
type mapShelf struct {
	strips map[int64]*Strip
	full   bool
	bytes  int64
}

func (s *mapShelf) Strip(offset int64) *Strip { return s.strips[offset] }

func (s *mapShelf) Keep(strip *Strip) {
	if offset, bytes, _ := strip.Place(); s.GrowFooter(bytes) {
		s.strips[offset] = strip
	}
}

func (s *mapShelf) IsRoomy() bool { return !s.full }

func (s *mapShelf) GrowStrip(_ *Strip, bytes int64) bool { return s.GrowFooter(bytes) }

func (s *mapShelf) GrowFooter(bytes int64) bool {
	s.bytes += bytes
	return !s.full
}

// shelved opens a file through a new shelf, and counts the requests that follow.
func shelved(t *testing.T, body []byte, full bool) (_ *Reader, _ *mapShelf, requests *int) {
	requests = new(int)
	fetch := func(_ context.Context, offset, length int64) ([]byte, error) {
		return body[offset : offset+length], nil
	}
	shelf := &mapShelf{strips: map[int64]*Strip{}, full: full}
	r := must(open(t.Context(), object{fetch: fetch, gap: 1 << 30}, int64(len(body))))
	return r.Through(func(ctx context.Context, offset, length int64) ([]byte, error) {
		*requests++
		return fetch(ctx, offset, length)
	}, shelf), shelf, requests
}

// rowsCarrying returns the rows that have, for each of some tags, one of its values.
func rowsCarrying(v *points.Vectors, tags map[string][]string) (rows []string) {
	for row, values := range libraryRows(v) {
		carries := true
		for name, wanted := range tags {
			carries = carries && slices.Contains(wanted, v.TagOf(uint32(row), name))
		}
		if carries {
			rows = append(rows, spell(values))
		}
	}
	return rows
}

// spell leaves out the nulls and the positions, since a column with no cell is left out of the vectors.
func spell(row parquet.Row) (text string) {
	for _, value := range row {
		if !value.IsNull() {
			text += strconv.Quote(string(value.Bytes()))
		}
	}
	return text
}

func TestPickedRowsAreThoseOfTheWholeGroup(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		v, schema := sample(seed)
		random := rand.New(rand.NewPCG(seed, 1))
		for row := range v.Times { // Some times rise evenly, and some repeat.
			v.Times[row] = []int64{v.Times[row], int64(row%500) * 60e9, int64(row / 40)}[seed/6%3]
		}
		w := must(NewWriter("m", schema))
		if seed >= 12 {
			w = must(NewDenseWriter("m", schema, nil))
		}
		must(0, w.Write(v))
		r, _, _ := shelved(t, must(w.Finish()).Body, seed%5 == 0)
		for range 4 {
			valueOf := func(name string) string { return v.TagOf(random.Uint32N(uint32(len(v.Times))), name) }
			tags := map[string][]string{"a": {valueOf("a"), valueOf("a"), "none"}, "b": {valueOf("b"), "3", "4"}}
			delete(tags, []string{"a", "b", "c"}[random.IntN(3)])
			var got points.Vectors
			g, want := r.Group(0, Projection{}), rowsCarrying(v, tags)
			g.Pick(Seek(tags))
			if err := g.Read(t.Context(), &got); err != nil || !slices.Equal(rowsCarrying(&got, tags), want) {
				t.Fatalf("seed %d: the rows of %v differ: %v", seed, tags, err)
			}
			if len(want) > 0 && !r.MayHold(0, Seek(tags)) {
				t.Fatalf("seed %d: the directory rules out %v", seed, tags)
			}
		}
	}
}

func TestAnotherSeriesOfAGroupTakesNoRequestAndOnlyItsOwnPages(t *testing.T) {
	const series, windows = 100, 1000
	v, schema := new(points.Vectors), NewSchema()
	tag, sums := v.AddTag("turbine"), v.AddColumn("power", points.Float)
	for row := range series * windows {
		tag.Add(strconv.Itoa(row / windows))
		v.Times = append(v.Times, int64(row%windows)*60e9)
		sums.Add(uint32(row), rand.Uint64()>>2)
	}
	schema.Add(v)
	r, shelf, requests := shelved(t, must(Encode("m", schema, v)).Body, false)
	read := func(turbine string) (rows int, grown int64) {
		var got points.Vectors
		before, g := shelf.bytes, r.Group(0, Projection{})
		g.Pick(Seek(map[string][]string{"turbine": {turbine}}))
		must(0, g.Read(t.Context(), &got))
		if from := must(strconv.Atoi(turbine)) * windows; !slices.Equal(got.Columns[0].Bits, sums.Bits[from:from+windows]) {
			t.Errorf("turbine %s has other values", turbine)
		}
		return len(got.Times), shelf.bytes - before
	}
	read("8") // It lies in two pages.
	*requests = 0
	// The times take next to nothing, so that is about one page of floats.
	if rows, grown := read("50"); rows != windows || *requests != 0 || grown < 8*pageRows || grown > 9*pageRows {
		t.Errorf("%d rows took %d requests, and %d bytes more", rows, *requests, grown)
	}
	if _, grown := read("50"); grown != 0 || r.MayHold(0, Seek(map[string][]string{"turbine": {"100"}})) {
		t.Errorf("they took %d bytes again, or the directory allows a turbine that it lacks", grown)
	}
}
