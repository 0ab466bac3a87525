package cli

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// valueMappers makes every time.Duration and time.Time flag read as people type them.
func valueMappers() []kong.Option {
	return []kong.Option{
		mapValue(parseDuration),
		mapValue(func(text string) (time.Time, error) { return parseTime(text, time.Now()) }),
		mapValue(parseURL),
	}
}

func mapValue[T any](parse func(string) (T, error)) kong.Option {
	return kong.TypeMapper(reflect.TypeFor[T](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("value", &text); err != nil {
			return err
		}
		value, err := parse(strings.TrimSpace(text))
		target.Set(reflect.ValueOf(value))
		return err
	}))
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
		return 0, errors.New("M could be minutes or months: write m for minutes, or count the days")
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

var timeLayouts = []string{
	"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04Z07:00",
	"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly,
}

// parseTime reads a date or time, in UTC unless it names an offset, or "now", "now-1h" or "1h ago".
func parseTime(text string, now time.Time) (time.Time, error) {
	lower := strings.ToLower(text)
	switch {
	case lower == "now":
		return now, nil
	case strings.HasPrefix(lower, "now-"), strings.HasPrefix(lower, "-"):
		_, back, _ := strings.Cut(text, "-")
		ago, err := parseDuration(back)
		return now.Add(-ago), err
	case strings.HasSuffix(lower, " ago"):
		ago, err := parseDuration(text[:len(text)-len(" ago")])
		return now.Add(-ago), err
	}
	stamp := strings.Replace(strings.TrimSuffix(strings.ToUpper(text), " UTC"), " ", "T", 1)
	for _, layout := range timeLayouts {
		if t, err := time.Parse(layout, strings.ReplaceAll(stamp, " ", "")); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time: write it like 2027-01-31, \"2027-01-31 14:30\" (UTC), 2027-01-31T14:30:00+01:00, now or now-1h", text)
}

// baseURL is the URL of a server, with a scheme and no trailing slash.
type baseURL string

// parseURL reads a URL, a host and port, or a port on loopback.
func parseURL(text string) (baseURL, error) {
	full := text
	if strings.HasPrefix(full, ":") {
		full = "127.0.0.1" + full
	}
	if !strings.Contains(full, "://") {
		full = "http://" + full
	}
	u, err := url.Parse(full)
	if err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return "", fmt.Errorf("%q is not a URL: write it like http://127.0.0.1:7401 or https://host:port", text)
	}
	return baseURL(u.Scheme + "://" + u.Host + strings.TrimRight(u.EscapedPath(), "/")), nil
}
