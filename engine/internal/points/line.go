package points

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

// The limits of one line. Those of a key, a string and a time are InfluxDB's.
const (
	maxKeyBytes  = 65535 // a field's name with its series
	maxTextBytes = 64 << 10
	minTime      = math.MinInt64 + 2
	maxTime      = math.MaxInt64 - 1
)

// Guessed is the precision that takes each timestamp's unit from its size, as InfluxDB 3 does.
const Guessed time.Duration = 0

// line is one entry of line protocol, as far as it can be judged by itself. Its memory is reused,
// and holds copies, since the decoder reuses its own.
type line struct {
	table  []byte
	tags   []tag
	series []byte
	values []value
	time   int64
}

type tag struct{ name, value []byte }

type value struct {
	name []byte
	kind Kind
	bits uint64
	text string
	// field is where the value belongs, once that is known.
	field *Field
}

var errTooManyColumns = fmt.Errorf("a line may have at most %d tags and fields", MaxColumns)

func (l *line) read(decoder *lineprotocol.Decoder, precision time.Duration, now time.Time) error {
	table, err := decoder.Measurement()
	if err != nil {
		return err
	}
	l.table = append(l.table[:0], table...)
	if err := l.readTags(decoder); err != nil {
		return err
	}
	if err := l.readValues(decoder); err != nil {
		return err
	}
	l.time, err = readTime(decoder, precision, now)
	return err
}

func (l *line) readTags(decoder *lineprotocol.Decoder) error {
	for l.tags = l.tags[:0]; ; {
		name, value, err := decoder.NextTag()
		if err != nil {
			return err
		}
		if name == nil {
			return l.spellSeries()
		}
		if len(l.tags) == MaxColumns {
			return errTooManyColumns
		}
		t := extend(&l.tags)
		*t = tag{append(t.name[:0], name...), append(t.value[:0], value...)}
	}
}

func (l *line) spellSeries() error {
	slices.SortFunc(l.tags, func(a, b tag) int { return bytes.Compare(a.name, b.name) })
	l.series = l.series[:0]
	for i, tag := range l.tags {
		if string(tag.name) == "time" {
			return errors.New(`a tag may not be named "time"`)
		}
		if i > 0 && bytes.Equal(tag.name, l.tags[i-1].name) {
			return fmt.Errorf("the tag %q appears twice", tag.name)
		}
		l.series = AppendTag(l.series, tag.name, tag.value)
	}
	return nil
}

func (l *line) readValues(decoder *lineprotocol.Decoder) error {
	for l.values = l.values[:0]; ; {
		name, read, err := decoder.NextField()
		switch {
		case err != nil || name == nil:
			return err
		case len(l.tags)+len(l.values) == MaxColumns:
			return errTooManyColumns
		case len(l.series)+len(name) > maxKeyBytes:
			return fmt.Errorf("the tags and a field's name may take at most %d bytes", maxKeyBytes)
		case string(name) == "time":
			return errors.New(`a field may not be named "time"`)
		}
		v := extend(&l.values)
		*v = value{name: append(v.name[:0], name...)}
		if v.set(read); len(v.text) > maxTextBytes {
			return fmt.Errorf("field %q: a string may take at most %d bytes", name, maxTextBytes)
		}
	}
}

func (v *value) set(read lineprotocol.Value) {
	switch read.Kind() {
	case lineprotocol.Float:
		v.kind, v.bits = Float, math.Float64bits(read.FloatV())
	case lineprotocol.Int:
		v.kind, v.bits = Integer, uint64(read.IntV())
	case lineprotocol.Uint:
		v.kind, v.bits = Unsigned, read.UintV()
	case lineprotocol.Bool:
		if v.kind = Boolean; read.BoolV() {
			v.bits = 1
		}
	default:
		v.kind, v.text = Text, read.StringV()
	}
}

func readTime(decoder *lineprotocol.Decoder, unit time.Duration, now time.Time) (int64, error) {
	digits, err := decoder.TimeBytes()
	if err != nil || digits == nil {
		return now.Truncate(unit).UnixNano(), err
	}
	stamp, err := strconv.ParseInt(string(digits), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("invalid timestamp: %w", errors.Unwrap(err))
	}
	if unit == Guessed {
		unit = guessUnit(stamp)
	}
	if stamp < minTime/int64(unit) || stamp > maxTime/int64(unit) {
		return 0, fmt.Errorf("the timestamp is outside %d to %d ns (the precision is %v)", minTime, maxTime, unit)
	}
	return stamp * int64(unit), nil
}

// guessUnit takes the coarsest unit in which the time is within 158 years of 1970.
func guessUnit(stamp int64) time.Duration {
	unit := time.Second
	for limit := int64(5e9); unit > time.Nanosecond && (stamp >= limit || stamp <= -limit); limit *= 1000 {
		unit /= 1000
	}
	return unit
}

// extend lengthens a slice by one element, which keeps what its memory held.
func extend[T any](s *[]T) *T {
	*s = slices.Grow(*s, 1)[:len(*s)+1]
	return &(*s)[len(*s)-1]
}
