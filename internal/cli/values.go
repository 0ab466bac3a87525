package cli

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// valueMappers makes every duration, time and path read as people type them.
func valueMappers() []kong.Option {
	instant := mapper(func(text string) (time.Time, error) { return parseTime(text, time.Now()) })
	return []kong.Option{
		kong.TypeMapper(reflect.TypeFor[time.Duration](), mapper(parseDuration)),
		kong.TypeMapper(reflect.TypeFor[time.Time](), instant),
		kong.TypeMapper(reflect.TypeFor[*time.Time](), instant),
		kong.TypeMapper(reflect.TypeFor[moment](), mapper(parseMoment)),
		kong.TypeMapper(reflect.TypeFor[*moment](), mapper(parseMoment)),
		kong.TypeMapper(reflect.TypeFor[*logPlace](), mapper(parseLogPlace)),
		kong.TypeMapper(reflect.TypeFor[directory](), mapper(parseDirectory)),
		kong.NamedMapper("path", mapper(parsePath)),
	}
}

func mapper[T any](parse func(string) (T, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("value", &text); err != nil {
			return err
		}
		value, err := parse(strings.TrimSpace(text))
		if target.Kind() == reflect.Pointer {
			target.Set(reflect.ValueOf(&value))
		} else {
			target.Set(reflect.ValueOf(value))
		}
		return err
	}
}

// parsePath keeps an empty path empty, where kong would take it for the working directory.
func parsePath(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	return kong.ExpandPath(text), nil
}

const day = 24 * time.Hour

var durationTerm = regexp.MustCompile(`^(\d+(?:\.\d+)?|\.\d+)\s*(\pL+)[\s,]*`)

// parseDuration reads "90s", "1h30m", "30d" or "2 weeks". It refuses what could be read two ways,
// because "6M" taken for minutes would expire half a year of data.
func parseDuration(text string) (time.Duration, error) {
	if text == "0" {
		return 0, nil
	}
	var total float64
	for rest := text; ; {
		term := durationTerm.FindStringSubmatch(rest)
		if term == nil {
			return 0, fmt.Errorf("%q is not a duration: give a number and a unit, such as 90s, 1h30m or 30d", text)
		}
		unit, err := durationUnit(term[2])
		if err != nil {
			return 0, fmt.Errorf("%q: %w", text, err)
		}
		count, _ := strconv.ParseFloat(term[1], 64) // The pattern admits only numbers.
		if total += count * float64(unit); total >= math.MaxInt64 {
			return 0, fmt.Errorf("%q is too long: the most is 292 years", text)
		}
		if rest = rest[len(term[0]):]; rest == "" {
			return time.Duration(math.Round(total)), nil
		}
	}
}

func durationUnit(word string) (time.Duration, error) {
	if word == "M" {
		return 0, errors.New("a capital M could be minutes or months: write m for minutes, or count the days")
	}
	switch strings.ToLower(word) {
	case "ns":
		return time.Nanosecond, nil
	case "us", "µs":
		return time.Microsecond, nil
	case "ms":
		return time.Millisecond, nil
	case "s", "sec", "secs", "second", "seconds":
		return time.Second, nil
	case "m", "min", "mins", "minute", "minutes":
		return time.Minute, nil
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour, nil
	case "d", "day", "days":
		return day, nil
	case "w", "week", "weeks":
		return 7 * day, nil
	case "mo", "month", "months", "y", "yr", "year", "years":
		return 0, errors.New("months and years vary in length: count the days, such as 30d or 365d")
	}
	return 0, fmt.Errorf("unknown unit %q: use ms, s, m, h, d or w", word)
}

var relativeTime = regexp.MustCompile(`(?i)^(?:now)?\s*([-+])\s*(.+)$|^(.+) ago$`)

var timeLayouts = []string{
	"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04Z07:00",
	"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly,
}

// parseTime reads a date or time, in UTC unless it names an offset, or "now", "now-1h" or "1h ago".
func parseTime(text string, now time.Time) (time.Time, error) {
	if strings.EqualFold(text, "now") {
		return now, nil
	}
	if relative := relativeTime.FindStringSubmatch(text); relative != nil {
		distance, err := parseDuration(relative[2] + relative[3])
		if relative[1] == "+" {
			return now.Add(distance), err
		}
		return now.Add(-distance), err
	}
	stamp := strings.Replace(strings.TrimSuffix(strings.ToUpper(text), " UTC"), " ", "T", 1)
	for _, layout := range timeLayouts {
		if t, err := time.Parse(layout, strings.ReplaceAll(stamp, " ", "")); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time: write it like 2027-01-31, \"2027-01-31 14:30\" (UTC), 2027-01-31T14:30:00+01:00, now or now-1h", text)
}

// moment is a time in a change. It stays as it was typed, since what "now" means depends on the change's id.
type moment string

func parseMoment(text string) (moment, error) {
	_, err := parseTime(text, time.Now())
	return moment(text), err
}

func (m moment) at(now time.Time) time.Time {
	t, _ := parseTime(string(m), now) // parseMoment has checked it
	return t
}

func optionalTime(t *time.Time) *timestamppb.Timestamp {
	if t == nil {
		return nil
	}
	return timestamppb.New(*t)
}

func optionalDuration(d *time.Duration) *durationpb.Duration {
	if d == nil {
		return nil
	}
	return durationpb.New(*d)
}
