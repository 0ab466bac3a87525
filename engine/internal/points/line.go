package points

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

// The limits of one line. Those of a key, a string and a time are InfluxDB's.
const (
	maxKeyBytes  = 65535 // a field's name with its series
	maxTextBytes = 64 << 10
	maxFields    = 1 << 16 // which bounds the memory for reading a line
	minTime      = math.MinInt64 + 2
	maxTime      = math.MaxInt64 - 1
)

// Guessed is the precision that takes each timestamp's unit from its size, as InfluxDB 3 does.
const Guessed time.Duration = 0

// line is one entry of line protocol, as far as it can be judged by itself. It points into its scanner's memory.
type line struct {
	table []byte
	// named is set if the table's name was read to its end, even though the rest may be malformed.
	named bool
	// tags are in order of name, and take seriesBytes to spell.
	tags        []tag
	seriesBytes int
	values      []value
	time        int64
	untimed     bool
}

type tag struct{ name, value []byte }

type value struct {
	name, text []byte
	kind       Kind
	bits       uint64
	// field is where the value belongs, once that is known.
	field *field
}

var (
	errTooManyTags   = fmt.Errorf("a line may have at most %d tags", MaxColumns)
	errTooManyFields = fmt.Errorf("a line may have at most %d fields", maxFields)

	errLongKey   = &unfitError{fmt.Errorf("the tags and a field's name may take at most %d bytes", maxKeyBytes)}
	errLongText  = &unfitError{fmt.Errorf("a string may take at most %d bytes", maxTextBytes)}
	errNamedTime = &unfitError{errors.New(`a field may not be named "time"`)}
)

// unfitError is the fault of a field that no table could hold, and whose end is beyond doubt. It costs only that
// field. Any other fault may mean that the whole line was misread, as with the decimal comma of "kw=1,5".
type unfitError struct{ error }

func (l *line) read(s *scanner, precision time.Duration, now time.Time) (err error) {
	s.unescaped, s.flaw, l.named = s.unescaped[:0], nil, false
	switch l.table, err = s.token(s.grammar().table); {
	case err != nil:
		return err
	case len(l.table) == 0:
		return fmt.Errorf("invalid character %s found at start of measurement name", s.found())
	case l.table[0] == '#':
		return errComment
	}
	l.named = s.at < len(s.text) && (s.text[s.at] == ',' || s.text[s.at] == ' ')
	if err := l.readTags(s); err != nil {
		return err
	}
	if err := l.readValues(s); err != nil {
		return err
	}
	return l.readTime(s, precision, now)
}

func (l *line) readTags(s *scanner) error {
	l.tags, l.seriesBytes = l.tags[:0], 0
	inOrder := true
	for s.take(',') {
		if len(l.tags) == MaxColumns {
			return errTooManyTags
		}
		t := extend(&l.tags)
		if err := t.read(s); err != nil {
			return err
		}
		inOrder = inOrder && (len(l.tags) == 1 || bytes.Compare(l.tags[len(l.tags)-2].name, t.name) < 0)
		l.seriesBytes += len(t.name) + len(t.value) + 2*len(separator)
	}
	if !s.spaces() {
		return fmt.Errorf("expected tag key or field but found %s instead", s.found())
	}
	if inOrder {
		return nil
	}
	slices.SortFunc(l.tags, func(a, b tag) int { return bytes.Compare(a.name, b.name) })
	for i, t := range l.tags[1:] {
		if bytes.Equal(t.name, l.tags[i].name) {
			return fmt.Errorf("the tag %q appears twice", t.name)
		}
	}
	return nil
}

func (t *tag) read(s *scanner) (err error) {
	switch t.name, err = s.token(s.grammar().tag); {
	case err != nil:
		return err
	case len(t.name) == 0:
		return fmt.Errorf("expected tag key after comma, but got %s instead", s.found())
	case !s.take('='):
		return fmt.Errorf("expected '=' after tag key %q, but got %s instead", t.name, s.found())
	case string(t.name) == "time":
		return errors.New(`a tag may not be named "time"`)
	}
	if t.value, err = s.token(s.grammar().tag); err == nil && len(t.value) == 0 {
		return fmt.Errorf("expected tag value after tag key %q, but none found", t.name)
	}
	return err
}

// readValues leaves out the unfit fields, unless no other is left.
func (l *line) readValues(s *scanner) (err error) {
	l.values = l.values[:0]
	var unfit *unfitError
	for more := true; more; more = s.take(',') {
		if len(l.values) == maxFields {
			return errTooManyFields
		}
		v := extend(&l.values)
		switch v.name, err = s.token(s.grammar().field); {
		case err != nil:
			return err
		case len(v.name) == 0:
			return fmt.Errorf("expected field key but found %s", s.found())
		case !s.take('='):
			return fmt.Errorf("want '=' after field key %q, found %s", v.name, s.found())
		case !s.shortNumber(v):
			err = v.read(s)
		}
		if err == nil {
			err = l.checkName(v.name)
		}
		if err == nil {
			continue
		}
		fault, isUnfit := errors.AsType[*unfitError](err)
		if !isUnfit {
			return err
		}
		if unfit == nil {
			unfit, s.flaw = fault, fmt.Errorf("saved without the field %.60q: %w", v.name, fault)
		}
		l.values = l.values[:len(l.values)-1]
	}
	if len(l.values) == 0 {
		return unfit
	}
	return nil
}

func (l *line) checkName(field []byte) error {
	switch {
	case l.seriesBytes+len(field) > maxKeyBytes:
		return errLongKey
	case string(field) == "time":
		return errNamedTime
	}
	return nil
}

func (v *value) read(s *scanner) (err error) {
	if s.take('"') {
		return v.readText(s)
	}
	word := s.word()
	switch {
	case len(word) > 0 && (word[0]-'0' <= 9 || word[0] == '-' || word[0] == '.'):
		err = parseNumber(word, v)
	case len(word) > 0 && bytes.IndexByte([]byte("tTfF"), word[0]) >= 0:
		err = parseBoolean(word, v)
	default:
		err = errNoType
	}
	if err == nil {
		return nil
	}
	unfit := errors.Is(err, strconv.ErrRange) || meansNoValue(word)
	if !errors.Is(err, errNoType) {
		err = fmt.Errorf("cannot parse value for field key %q: %w", v.name, err)
	}
	if unfit {
		return &unfitError{err}
	}
	return err
}

var errNoType = errors.New("field value has unrecognized type")

// meansNoValue reports whether a word is how some language prints a reading that is missing, or is no finite number.
func meansNoValue(word []byte) bool {
	word = bytes.TrimLeft(word, "+-")
	return slices.ContainsFunc([]string{"nan", "inf", "infinity", "null", "none", "nil", "undefined"}, func(spelling string) bool {
		return bytes.EqualFold(word, []byte(spelling))
	})
}

func (v *value) readText(s *scanner) (err error) {
	v.kind, v.bits = Text, 0
	switch v.text, err = s.token(s.grammar().text); {
	case err != nil:
		return err
	case !s.take('"'):
		return errors.New("expected closing quote for string field value, found end of input")
	case !s.atEndOfWord():
		return fmt.Errorf("unexpected character %s after field", s.found())
	case len(v.text) > maxTextBytes:
		return errLongText
	}
	return nil
}

func (l *line) readTime(s *scanner, unit time.Duration, now time.Time) error {
	s.spaces()
	if l.untimed = s.endLine(); l.untimed {
		l.time = now.UnixNano() // Rounded to the precision, the lines of different requests would overwrite each other.
		return nil
	}
	stamp, err := s.timestamp()
	if err != nil {
		return err
	}
	var fits bool
	if l.time, fits = inNanoseconds(stamp, unit); !fits {
		return fmt.Errorf("the timestamp is outside %d to %d ns (the precision is %v)", minTime, maxTime, cmp.Or(unit, GuessUnit(stamp)))
	}
	return nil
}

func inNanoseconds(stamp int64, unit time.Duration) (at int64, fits bool) {
	if unit == Guessed {
		unit = GuessUnit(stamp)
	}
	at = stamp * int64(unit)
	return at, minTime <= at && at <= maxTime && (unit == 1 || at/int64(unit) == stamp)
}

// GuessUnit takes the coarsest unit in which the time is within 158 years of 1970.
func GuessUnit(stamp int64) time.Duration {
	unit := time.Second
	for limit := int64(5e9); unit > time.Nanosecond && (stamp >= limit || stamp <= -limit); limit *= 1000 {
		unit /= 1000
	}
	return unit
}

// extend lengthens a slice by one element, which keeps what its memory held.
func extend[T any](s *[]T) *T {
	if len(*s) == cap(*s) {
		*s = slices.Grow(*s, 1)
	}
	*s = (*s)[:len(*s)+1]
	return &(*s)[len(*s)-1]
}
