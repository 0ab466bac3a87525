package cli

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestDurationsReadAsPeopleTypeThem(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"0": 0, "90s": 90 * time.Second, "1h30m": 90 * time.Minute, "1h 30m": 90 * time.Minute, "250ms": 250 * time.Millisecond,
		"30d": 30 * day, "30D": 30 * day, "30 days": 30 * day, "1.5d": 36 * time.Hour, "2 Weeks": 14 * day, "1 day, 2 hours": 26 * time.Hour,
	} {
		if got, err := parseDuration(text); got != want || err != nil {
			t.Errorf("%q is %v, %v; want %v", text, got, err, want)
		}
	}
}

func TestDoubtfulDurationsAreRefusedWithTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"": "a number and a unit", "30": "a number and a unit", "-5m": "a number and a unit", "1,5h": "a number and a unit",
		"1h30": "a number and a unit", "6M": "minutes or months", "6mo": "count the days", "1y": "count the days",
		"3 fortnights": "unknown unit", "200000d": "too long",
	} {
		if got, err := parseDuration(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %v, %v; want an error with %q", text, got, err, cause)
		}
	}
}

func TestPrintedDurationsReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := time.Duration(rapid.Int64Range(0, int64(100*day)).Draw(t, "nanoseconds"))
		if got, err := parseDuration(formatDuration(want)); got != want || err != nil {
			t.Fatalf("%s reads back as %v, %v", formatDuration(want), got, err)
		}
	})
}

func TestTimesReadAsPeopleTypeThem(t *testing.T) {
	now := time.Date(2027, 1, 31, 14, 30, 0, 0, time.UTC)
	for text, back := range map[string]time.Duration{
		"now": 0, "NOW": 0, "now-1h": time.Hour, "now - 1h": time.Hour, "-2d": 2 * day, "90 minutes ago": 90 * time.Minute, "now+1h": -time.Hour,
		"2027-01-31T14:30:00Z": 0, "2027-01-31t14:30:00z": 0, "2027-01-31 14:30": 0, "2027-01-31 14:30:00 UTC": 0,
		"2027-01-31T15:30:00+01:00": 0, "2027-01-31 15:30:00 +0100": 0, "2027-01-31 15:30:00+01": 0,
		"2027-01-31T14:29:59.5Z": time.Second / 2, "2027-01-31": 14*time.Hour + 30*time.Minute,
	} {
		if got, err := parseTime(text, now); !got.Equal(now.Add(-back)) || err != nil {
			t.Errorf("%q is %v, %v; want %v", text, got, err, now.Add(-back))
		}
	}
	for _, text := range []string{"", "01/02/2027", "1801405800", "2027-02-30", "2027-01-31 14:30 EST", "now-6M", "yesterday"} {
		if got, err := parseTime(text, now); err == nil {
			t.Errorf("%q is %v; want an error", text, got)
		}
	}
}
