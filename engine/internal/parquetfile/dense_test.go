package parquetfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// denseFile has the words as its times, its floats and its integers. spoil may change the writer before it ends.
func denseFile(words []uint64, digits Digits, spoil func(*Writer)) ([]byte, error) {
	v := &points.Vectors{Times: cast[int64](words), Columns: []points.Column{
		{Field: "f", Kind: points.Float, Bits: words}, {Field: "i", Kind: points.Integer, Bits: words},
	}}
	schema := NewSchema()
	schema.Add(v)
	w := must(NewDenseWriter("m", schema, map[string]Digits{"f": digits}))
	if err := w.Write(v); err != nil {
		return nil, err
	}
	spoil(w)
	output, err := w.Finish()
	return output.Body, err
}

func readFirstGroup(body []byte) (v points.Vectors, _ error) {
	fetch := func(_ context.Context, offset, length int64) ([]byte, error) { return body[offset:][:length], nil }
	r, err := Open(context.Background(), fetch, int64(len(body)))
	if err == nil {
		err = r.Group(0, Projection{}).Read(context.Background(), &v)
	}
	return v, err
}

func mustReturnBitForBit(t rapid.TB, words []uint64) Digits {
	half := len(words) / 2
	digits := Digits{}.With(words[:half]).Union(Digits{}.With(words[half:]))
	body, err := denseFile(words, digits, func(*Writer) {})
	if err != nil {
		t.Fatalf("with %+v: %v", digits, err)
	}
	v, err := readFirstGroup(body)
	if err != nil || !slices.Equal(cast[uint64](v.Times), words) || !slices.Equal(v.Columns[0].Bits, words) || !slices.Equal(v.Columns[1].Bits, words) {
		t.Fatalf("with %+v, %x came back as %+v: %v", digits, words, v, err)
	}
	return digits
}

func parsed(mantissa int64, exponent int) uint64 {
	return math.Float64bits(must(strconv.ParseFloat(fmt.Sprintf("%de%d", mantissa, exponent), 64)))
}

func TestDecimalsOfAnyDigitsReturnBitForBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		most := int64(math.Pow10(rapid.IntRange(1, 18).Draw(t, "digits"))) - 1
		scale, mixed := rapid.IntRange(0, 18).Draw(t, "scale"), rapid.IntRange(0, 3).Draw(t, "mixed")
		words := make([]uint64, rapid.IntRange(1, 3*deltaBlock).Draw(t, "count"))
		for i := range words {
			words[i] = parsed(rapid.Int64Range(-most, most).Draw(t, "mantissa"), rapid.IntRange(0, mixed).Draw(t, "shift")-scale)
		}
		if digits := mustReturnBitForBit(t, words); mixed == 0 && most < 1e15 && scale <= maxDigits && !digits.Exact() {
			t.Fatalf("they stayed doubles: %+v", digits)
		}
	})
}

func TestAFloatThatNoDecimalHoldsKeepsItsColumnInDoubles(t *testing.T) {
	const negativeZero, nanWithPayload, infinity, leastSubnormal = 1 << 63, 0xFFF0_0000_DEAD_BEEF, 0x7FF << 52, 1
	for _, odd := range []uint64{negativeZero, nanWithPayload, infinity, leastSubnormal, parsed(1, 308), parsed(1, 14), parsed(1, -15), parsed(3, -1) + 1} {
		if mustReturnBitForBit(t, []uint64{parsed(15, -1), odd, 0}).Exact() {
			t.Errorf("%x was taken for a decimal", odd)
		}
	}
}

func FuzzDenseColumns(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 250, 7, 0x80, 0xFF, 0}, 200), uint8(50), int8(-2))
	f.Add(bytes.Repeat([]byte{0xFF, 0x7F, 0x80}, 99), uint8(0), int8(0))
	f.Fuzz(func(t *testing.T, data []byte, shift uint8, exponent int8) {
		words, decimals := []uint64{0}, []uint64{0}
		for ; len(data) >= 8; data = data[8:] {
			number := int64(binary.LittleEndian.Uint64(data)) >> (shift % 64)
			words, decimals = append(words, uint64(number)), append(decimals, parsed(number, int(exponent%20)))
		}
		mustReturnBitForBit(t, words)
		mustReturnBitForBit(t, decimals)
	})
}

func TestWrongDigitsAreAnErrorAndNeverAWrongValue(t *testing.T) {
	words := []uint64{parsed(1234, -2)}
	for _, digits := range []Digits{{2, 1}, {1, 2}} {
		if _, err := denseFile(words, digits, func(*Writer) {}); err == nil {
			t.Errorf("12.34 was written with %+v", digits)
		}
	}
	for _, forged := range []string{`"whole":1`, `"whole":-1`, `"whole":99`} {
		body := must(denseFile(words, Digits{2, 2}, func(w *Writer) {
			text := &w.footer.KeyValueMetadata[0].Value
			*text = string(bytes.Replace([]byte(*text), []byte(`"whole":2`), []byte(forged), 1))
		}))
		if _, err := readFirstGroup(body); err == nil {
			t.Errorf("12.34 was read with %s", forged)
		}
	}
}

func TestDenseFilesKeepSparseColumnsOfEveryKind(t *testing.T) {
	for seed := range uint64(24) {
		v, schema := sample(seed)
		for i, word := range v.Columns[0].Bits {
			v.Columns[0].Bits[i] = math.Float64bits(float64(word%1e6) / 100)
		}
		w := must(NewDenseWriter("m", schema, map[string]Digits{v.Columns[0].Field: {4, 2}}))
		must(0, w.Write(v))
		got, err := readFirstGroup(must(w.Finish()).Body)
		if err != nil || !slices.EqualFunc(libraryRows(&got), libraryRows(v), parquet.Row.Equal) {
			t.Errorf("sample %d came back otherwise: %v", seed, err)
		}
	}
}
