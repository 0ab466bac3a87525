package points

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// forms are lines that a template can take. Each takes four numbers.
var forms = []string{
	"m,a=%d,b=x%d f=%d.5 %d\n",
	"m,a=%d,b=a-rather-long-value-%d f=-%d.25,g=-3i %d\n",
	"m,b=%d,a=%d f=%d %d\r\n",
	"m,0=%d,a=%d g=%di %d\n",
	"m f=0.%d%d1234567890123,on=true,n=%du %d000000000\n",
	"m,a=%d,b=%d f=%d 1800000000%09d\n",
	"a_long_name_of_a_table,with_a_long_tag=%d,z=%d and_a_field_as_long=%de3 %d\n",
}

// checkTemplates parses a text with templates and without, and fails unless the results are the same.
func checkTemplates(t *testing.T, text []byte, precision time.Duration) {
	t.Helper()
	type held struct {
		Vectors
		tagCells, textBytes int
	}
	parse := func(general bool) (Batch, map[string]held) {
		p := Parser{general: general, Precision: precision, Now: time.Unix(1, 0), Door: func(string) func(int64) error {
			return func(at int64) error { return map[bool]error{true: ErrClosed}[at%97 == 0] }
		}, SectionDoor: func(s Section) error { return map[bool]error{true: errors.New("another")}[s != Section{}] }}
		batch, tables := p.Parse(text), map[string]held{}
		for name, pile := range batch.Tables {
			tables[name] = held{pile.Vectors, pile.tagCells, pile.textBytes}
		}
		batch.Tables = nil
		return batch, tables
	}
	got, gotTables := parse(false)
	if want, wantTables := parse(true); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotTables, wantTables) {
		t.Fatalf("templates change the result; with them %d lines are taken, and without %d", got.Taken, want.Taken)
	}
}

func TestTemplatesChangeNoResult(t *testing.T) {
	need.Long(t)
	all := append(slices.Clone(forms), "m f=%d,g=%di,f=%d %d\n", "m,a=\\=%d,b=é%d f=%d,s=\"x\" %d\n", "m,a=%d,t%d=1 f=%d %d\n", "m,t%d=%d f=%d %d\n",
		"m,a=%d,b=%d f=%d 9223372036%09d\n")
	damage := []string{
		",", " ", "=", "\\", "\n", "\r", "\x00", "\x7f", "\"", "#", "é", "\xff", "i", "u", "-", "+", "1e3", "t", ".", "99999999999999999", "\t", "",
		strings.Repeat("x", maxKeyBytes),
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var text []byte
		form, values := all[random.IntN(len(all))], 1+random.IntN(2000)
		for range 1000 {
			if random.IntN(200) == 0 {
				form = all[random.IntN(len(all))]
			}
			if random.IntN(10_000) == 0 {
				text = append(text, "# DML\n# CONTEXT-DATABASE:other\n"...)
			}
			line := fmt.Appendf(nil, form, random.IntN(values), random.IntN(9), random.IntN(1e6)>>random.IntN(20), random.IntN(1e9))
			if at := random.IntN(len(line)); random.IntN(20) == 0 {
				line = slices.Replace(line, at, at+random.IntN(2), []byte(damage[random.IntN(len(damage))])...)
			}
			text = append(text, line...)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			checkTemplates(t, text, []time.Duration{Guessed, time.Nanosecond, time.Second}[seed%3])
		})
	}
}

func TestATemplateTakesTheLinesOfItsForm(t *testing.T) {
	need.Long(t)
	const lines = 2 * mostSlots
	for _, form := range forms {
		spell := func(n int) (text []byte) {
			for i := range n {
				text = fmt.Appendf(text, form, i, i%7, i, i)
			}
			return text
		}
		p := Parser{Precision: time.Nanosecond, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
		p.Parse(spell(templateRows))
		p.last.follow(&scanner{text: spell(lines)}, p.Precision)
		// The last lines are too near the end to be read by words.
		if taken := len(p.last.Times) - templateRows; taken < lines-2 {
			t.Errorf("the template took %d of %d lines like %q", taken, lines, form)
		}
		checkTemplates(t, spell(lines), time.Nanosecond)
	}
}

func TestValuesWithOneKeyStayApart(t *testing.T) {
	const first = "the-first-value"
	key := func(value []byte) uint64 {
		_, key := keyOf(append(value, " and more"...))
		return key
	}
	// The last seven bytes enter a key as they are, so they can make up for any beginning.
	var twin []byte
	for !isPlainValue(twin) {
		twin = fmt.Appendf(nil, "%08x", rand.Uint32())
		twin = binary.LittleEndian.AppendUint64(twin, key([]byte(first))^key(twin))[:len(first)]
	}
	if key(twin) != key([]byte(first)) {
		t.Fatalf("%q has another key than %q", twin, first)
	}
	checkTemplates(t, bytes.Repeat(fmt.Appendf(nil, "m,a=%s f=1 1\nm,a=%s f=1 1\n", first, twin), templateRows), time.Nanosecond)
}

func TestATemplateTakesNoKeyThatIsTooLong(t *testing.T) {
	const form = "m,a=%[1]s,b=%[1]s,c=%[1]s,d=%[1]s,e=%[1]s f=1 1\n"
	usual := bytes.Repeat(fmt.Appendf(nil, form, "x"), 2*templateRows)
	checkTemplates(t, slices.Concat(usual, fmt.Appendf(nil, form, strings.Repeat("x", maxKeyBytes/5)), usual), time.Nanosecond)
}

func FuzzTemplate(f *testing.F) {
	for _, form := range forms {
		f.Add(fmt.Appendf(nil, form, 1, 2, 3, 4), fmt.Appendf(nil, form, 5, 6, 7, 8))
	}
	f.Fuzz(func(t *testing.T, usual, other []byte) {
		checkTemplates(t, slices.Concat(bytes.Repeat(usual, templateRows+2), other, usual, other, usual), time.Nanosecond)
	})
}
