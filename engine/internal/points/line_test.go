package points

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"pgregory.net/rapid"
)

// ours spells the first entry of a text, or is empty if that is malformed, flawed or absent.
func ours(text []byte) (spelled string) {
	var l line
	if s := (&scanner{text: text}); !s.nextEntry() || l.read(s, time.Nanosecond, time.Unix(0, 7)) != nil || s.flaw != nil {
		return ""
	}
	for _, t := range l.tags {
		spelled += fmt.Sprintf("%q=%q ", t.name, t.value)
	}
	for _, v := range l.values {
		value := map[Kind]any{Float: math.Float64frombits(v.bits), Integer: int64(v.bits), Unsigned: v.bits, Boolean: v.bits == 1, Text: string(v.text)}[v.kind]
		spelled += fmt.Sprintf("%q:%T:%#v ", v.name, value, value)
	}
	return fmt.Sprintf("%q %s%d", l.table, spelled, l.time)
}

// theirs is the same by InfluxData's decoder, with the limits that it leaves to a database.
func theirs(text []byte) string {
	d := lineprotocol.NewDecoderWithBytes(text)
	if !d.Next() {
		return ""
	}
	table, err := d.Measurement()
	spelled := fmt.Sprintf("%q ", table)
	var tags []tag
	for err == nil {
		var t tag
		if t.name, t.value, err = d.NextTag(); t.name == nil {
			break
		}
		if string(t.name) == "time" || slices.ContainsFunc(tags, func(o tag) bool { return bytes.Equal(o.name, t.name) }) {
			return ""
		}
		tags = append(tags, tag{bytes.Clone(t.name), bytes.Clone(t.value)})
	}
	for _, t := range slices.SortedFunc(slices.Values(tags), func(a, b tag) int { return bytes.Compare(a.name, b.name) }) {
		spelled += fmt.Sprintf("%q=%q ", t.name, t.value)
	}
	for err == nil {
		name, kind, word, malformed := d.NextFieldBytes()
		if err = malformed; name == nil {
			break
		}
		value, malformed := lineprotocol.NewValueFromBytes(kind, word)
		if malformed != nil || string(name) == "time" || kind == lineprotocol.Float && bytes.ContainsAny(word, "_xX") {
			return ""
		}
		spelled += fmt.Sprintf("%q:%T:%#v ", name, value.Interface(), value.Interface())
	}
	if err != nil {
		return ""
	}
	at, err := d.Time(lineprotocol.Nanosecond, time.Unix(0, 7))
	if err != nil || at.UnixNano() < minTime || at.UnixNano() > maxTime {
		return ""
	}
	return spelled + fmt.Sprint(at.UnixNano())
}

var (
	anyName  = rapid.SampledFrom([]string{"a", "b", "ab", "é", `a\ b`, `a\,\=`, `a\\`, `\a`, `"`, "#", "time"})
	anyValue = rapid.OneOf(
		rapid.StringMatching(`-?[0-9]{0,17}(\.[0-9]{0,17})?(e-?[0-9]{1,3})?[iu]?`),
		rapid.StringMatching(`-?[0-9]{1,8}\.[0-9]{1,8}`),
		rapid.SampledFrom([]string{"t", "FALSE", "tRUE", "-inf", "0x1p4", "-0", "-0i", `""`, `"a\"\\\n\x b,"`, "\"\n\"", "9223372036854775808i", "18446744073709551615u"}))
	anyStamp = rapid.OneOf(rapid.StringMatching(`( -?[0-9]{0,21})?`), rapid.SampledFrom([]string{" 9223372036854775806", " 9223372036854775808", " +1"}))
	anyJunk  = rapid.SampledFrom([]string{"", " ", ",", "=", `\`, `"`, "\t", "\x7f", "\xff", "\r", "\n", "\r\n", "#", "-", ".", ":", "\xb0"})
)

func TestLinesAreReadAsInfluxDataReadsThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := anyName.Draw(t, "table")
		for range rapid.IntRange(0, 3).Draw(t, "tags") {
			text += "," + anyName.Draw(t, "tag") + "=" + anyName.Draw(t, "value")
		}
		var fields []string
		for range rapid.IntRange(1, 3).Draw(t, "fields") {
			fields = append(fields, anyName.Draw(t, "field")+"="+anyValue.Draw(t, "value"))
		}
		text += " " + strings.Join(fields, ",") + anyStamp.Draw(t, "time") + rapid.SampledFrom([]string{"", "\n", " \r\n", "\nm f=1"}).Draw(t, "end")
		for range rapid.IntRange(0, 2).Draw(t, "spoilings") {
			at := rapid.IntRange(0, len(text)).Draw(t, "at")
			text = text[:at] + anyJunk.Draw(t, "junk") + text[min(at+rapid.IntRange(0, 1).Draw(t, "cut"), len(text)):]
		}
		if got, want := ours([]byte(text)), theirs([]byte(text)); got != want {
			t.Fatalf("%q:\n got %s\nwant %s", text, got, want)
		}
	})
}

func FuzzLine(f *testing.F) {
	f.Add([]byte("# note\nm,b=1,a=\\ é f=1.25,g=-3i,h=\"x\\\"\",i=t 1800000000000000000\r\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if got, want := ours(text), theirs(text); got != want && len(text) < MaxColumns {
			t.Fatalf("%q:\n got %s\nwant %s", text, got, want)
		}
	})
}

func TestABodyInAnotherEncodingIsNamedAsSuch(t *testing.T) {
	for text, cause := range map[string]string{"\xff\xfem\x00\r\x00\n": "UTF-16", "m\x00 \x00\r\x00\n": "UTF-16", "\x1f\x8b\x08\r\x00": "gzip"} {
		if named := new(Parser).Parse([]byte(text)).Named; !strings.Contains(named[0].Cause, cause) {
			t.Errorf("%q: %v", text, named)
		}
	}
}
