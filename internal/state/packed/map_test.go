package packed

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// naive is the model: a key's label and value.
type naive map[string][2]string

func (n naive) within(r Range) (lines []string) {
	for _, key := range slices.Sorted(maps.Keys(n)) {
		if key >= string(r.From) && (r.To == nil || key < string(r.To)) {
			lines = append(lines, key+" "+n[key][0]+" "+n[key][1])
		}
	}
	return lines
}

func lines(v View, r Range) (lines []string) {
	for record := range v.Records(r) {
		lines = append(lines, string(record.Key)+" "+string(record.Label)+" "+string(record.Value))
	}
	return lines
}

func keyOf(n int) []byte { return fmt.Appendf(nil, "k%06d%s", n, strings.Repeat("-", n%3)) }

func reload(t rapid.TB, v View) *Map {
	var runs []Run
	for outline := range v.Outlines() {
		stored := outline.Stored()
		run, err := Load(stored)
		if err != nil {
			t.Fatal(err)
		}
		runs = append(runs, run)
	}
	m, err := Assemble(runs, 0)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func digests(v View) (all []Digest) {
	for outline := range v.Outlines() {
		stored := outline.Stored()
		all = append(all, stored.Block.Digest, stored.Edits.Digest)
	}
	return all
}

// The twin gets the same operations, but is frozen and reloaded at other moments.
func TestMapMatchesNaiveModel(t *testing.T) {
	need.Long(t)
	const keys = 60_000
	rapid.Check(t, func(t *rapid.T) {
		m, twin, model := &Map{}, &Map{}, naive{}
		frozen, frozenModel := m.Freeze(), naive{}
		// stretch draws many keys at once, so that blocks split and the tree grows.
		stretch := func(t *rapid.T, each func(key []byte, random *rand.Rand)) {
			random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
			start, stride := rapid.IntRange(0, keys).Draw(t, "start"), rapid.SampledFrom([]int{1, keys - 1, 7919}).Draw(t, "stride")
			for i := range rapid.SampledFrom([]int{1, 50, 700, 4000}).Draw(t, "count") {
				each(keyOf((start+i*stride)%keys), random)
			}
		}
		drawKey := func(t *rapid.T) []byte { return keyOf(rapid.IntRange(0, keys).Draw(t, "key")) }
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				longest := rapid.SampledFrom([]int{1, 20, 2000}).Draw(t, "longest")
				stretch(t, func(key []byte, random *rand.Rand) {
					label, value := strings.Repeat("l", random.IntN(4)), strings.Repeat("v", random.IntN(longest))
					model[string(key)] = [2]string{label, value}
					m.Put(Record{key, []byte(label), []byte(value)})
					twin.Put(Record{key, []byte(label), []byte(value)})
				})
			},
			"delete": func(t *rapid.T) {
				stretch(t, func(key []byte, _ *rand.Rand) {
					want, exists := model[string(key)]
					delete(model, string(key))
					twin.Delete(key)
					found, _ := m.Get(key)
					if gone, ok := m.Delete(key); ok != exists || string(gone.Label) != want[0] || string(found.Value) != want[1] {
						t.Fatalf("Delete(%s) = %q, %v; want %q, %v", key, gone, ok, want, exists)
					}
				})
			},
			"trim": func(t *rapid.T) {
				limit := drawKey(t)
				maps.DeleteFunc(model, func(key string, _ [2]string) bool { return key < string(limit) })
				m.Trim(limit, keys)
				twin.Trim(limit, keys)
			},
			"read": func(t *rapid.T) {
				r := Range{From: drawKey(t), To: drawKey(t)}
				if !slices.Equal(lines(m.View, r), model.within(r)) {
					t.Fatalf("wrong records in %s..%s", r.From, r.To)
				}
				last, ok := m.Before(r.To)
				if below := model.within(Range{To: r.To}); ok != (len(below) > 0) || ok && !strings.HasPrefix(below[len(below)-1], string(last.Key)+" ") {
					t.Fatalf("Before(%s) = %s, %v", r.To, last.Key, ok)
				}
			},
			"freeze": func(t *rapid.T) {
				if !slices.Equal(lines(frozen, Range{}), frozenModel.within(Range{})) {
					t.Fatal("a frozen view has changed")
				}
				frozen, frozenModel = m.Freeze(), maps.Clone(model)
			},
			"reload": func(t *rapid.T) { twin = reload(t, twin.Freeze()) },
		})
		if m.Len() != len(model) || !slices.Equal(lines(m.View, Range{}), model.within(Range{})) {
			t.Fatalf("the map's %d records differ from the model's %d", m.Len(), len(model))
		}
		if m.Hash() != twin.Hash() || !slices.Equal(digests(m.Freeze()), digests(twin.Freeze())) {
			t.Fatal("freezing or reloading changed the hash or the layout")
		}
	})
}

func TestFingersDoNotOutliveTheirRun(t *testing.T) {
	const keys = 3000
	for name, disturb := range map[string]func(*Map){
		"copied":  func(m *Map) { m.Freeze(); m.Delete(keyOf(102)) },
		"dropped": func(m *Map) { m.Trim(keyOf(keys), 1) },
	} {
		var m Map
		for n := range keys {
			m.Insert(Record{Key: keyOf(n)})
		}
		m.Get(keyOf(100))
		disturb(&m)
		m.Get(keyOf(101))
		if _, ok := m.Get(keyOf(102)); ok {
			t.Errorf("a deleted record is found in a run that was %s", name)
		}
	}
}

func TestHashFollowsContentAlone(t *testing.T) {
	var up, down Map
	for i := range 5000 {
		up.Put(Record{Key: keyOf(i), Value: []byte("a")})
		down.Put(Record{Key: keyOf(9999 - i), Value: []byte("a")})
	}
	for i := range 5000 {
		down.Put(Record{Key: keyOf(4999 - i), Value: []byte("a")})
		down.Delete(keyOf(9999 - i))
	}
	if up.Hash() != down.Hash() {
		t.Fatal("equal contents have different hashes")
	}
	if down.Put(Record{Key: keyOf(7), Label: []byte("a")}); up.Hash() == down.Hash() {
		t.Fatal("different contents have one hash")
	}
}

func TestTrimIsBounded(t *testing.T) {
	var m Map
	for i := range 100_000 {
		m.Insert(Record{Key: keyOf(i)})
	}
	m.Trim(keyOf(90_000), 10)
	if gone := 100_000 - m.Len(); gone == 0 || gone > 10*maxBlockRecords {
		t.Fatalf("trimming 10 blocks removed %d records", gone)
	}
}

func TestSinceSkipsOldBlocks(t *testing.T) {
	m := Map{Stamp: 1}
	for i := range 100_000 {
		m.Insert(Record{Key: keyOf(i)})
	}
	m.Stamp = 2
	m.Put(Record{Key: keyOf(500), Value: []byte("new")})
	got := lines(m.View, Range{Since: 2})
	if len(got) > maxBlockRecords+maxTailRecords || !slices.Contains(got, string(keyOf(500))+"  new") {
		t.Fatalf("got %d records, which must be few and include the new one", len(got))
	}
}

func FuzzLoad(f *testing.F) {
	var m Map
	for i := range 230 {
		m.Put(Record{keyOf(i % 200), []byte{byte(i % 2)}, []byte("v")})
		for outline := range m.Freeze().Outlines() {
			stored := outline.Stored()
			if i%25 == 0 {
				f.Add(stored.Block.Data, stored.Edits.Data)
			}
		}
	}
	f.Fuzz(func(t *testing.T, block, edits []byte) {
		run, err := Load(Stored{Part{Data: block}, Part{Data: edits}})
		if err != nil {
			return
		}
		m, err := Assemble([]Run{run}, 0)
		if err != nil {
			t.Fatal(err)
		}
		for i := range maxTailRecords + 1 {
			m.Put(Record{Key: keyOf(i)})
		}
		var previous []byte
		for record := range m.Freeze().Records(Range{}) {
			if _, ok := m.Delete(record.Key); !ok || previous != nil && bytes.Compare(previous, record.Key) >= 0 {
				t.Fatalf("key %q is out of order or cannot be found", record.Key)
			}
			previous = append([]byte{}, record.Key...)
		}
		if m.Len() != 0 || m.Hash() != 0 {
			t.Fatalf("emptied, the map has %d records and hash %x", m.Len(), m.Hash())
		}
	})
}
