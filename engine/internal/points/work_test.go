package points

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// openDoor turns away only the time zero.
func openDoor(string) func(int64) error {
	return func(at int64) error {
		if at == 0 {
			return ErrClosed
		}
		return nil
	}
}

// costOf returns how many bytes of a text a parser has read in vain, and how many it has allocated.
func costOf(text string) (reread, allocated int, batch Batch) {
	var before, after runtime.MemStats
	p, body := Parser{Precision: time.Nanosecond, Door: openDoor}, []byte(text)
	runtime.ReadMemStats(&before)
	batch = p.Parse(body)
	runtime.ReadMemStats(&after)
	return p.reread, int(after.TotalAlloc - before.TotalAlloc), batch
}

func TestQuotesInCommentsAreEachReadOnce(t *testing.T) {
	text := "wind =\"\n" + strings.Repeat("#=\",s=\"\n", 1<<17)
	if reread, _, batch := costOf(text); reread > 2*len(text) || batch.Taken > 0 || batch.Refused == 0 {
		t.Errorf("%d bytes were read again for %d, and %d lines taken", reread, len(text), batch.Taken)
	}
}

func TestNoDoorIsAskedAboutANameThatNoTableCanHave(t *testing.T) {
	p := Parser{Precision: time.Nanosecond, Door: func(table string) func(int64) error {
		t.Errorf("a door was asked about a name of %d bytes", len(table))
		return openDoor(table)
	}}
	if batch := p.Parse([]byte(strings.Repeat("m", model.MaxTableBytes+1) + " f=1")); batch.Refused != 1 || len(batch.Counts) > 0 {
		t.Errorf("%+v", batch)
	}
}

func TestNoDoorIsAskedAboutASectionThatNoBucketCanHave(t *testing.T) {
	p := Parser{Precision: time.Nanosecond, Door: openDoor, SectionDoor: func(section Section) error {
		t.Errorf("a door was asked about names of %d bytes", len(section.Database+section.RetentionPolicy))
		return nil
	}}
	long := strings.Repeat("d", model.MaxOriginBytes+1)
	if batch := p.Parse([]byte("# CONTEXT-DATABASE:" + long + "\nm f=1 1\n# CONTEXT-DATABASE:d\n# CONTEXT-RETENTION-POLICY:" + long + "\nm f=1 1")); batch.Refused != 2 {
		t.Errorf("%+v", batch)
	}
}

func TestAParseEndsOnceNobodyWaitsForIt(t *testing.T) {
	p := Parser{Precision: time.Nanosecond, Door: openDoor, Abandoned: func() error { return context.Canceled }}
	if batch := p.Parse([]byte(strings.Repeat("m s=\"x\" 1\n", askBytes))); !errors.Is(batch.Err, context.Canceled) || batch.Taken > askBytes/2 {
		t.Errorf("%d lines were taken: %v", batch.Taken, batch.Err)
	}
}

func TestAShortRefusedLineDoesNotSizeTheColumnsOfLongOnes(t *testing.T) {
	wide := "m"
	for i := range 16 {
		wide += fmt.Sprintf("%cf%d=1", " ,"[min(i, 1)], i)
	}
	text := "m f=1 0\n" + wide + " 1\n#" + strings.Repeat("x", 1<<20)
	if _, allocated, _ := costOf(text); allocated > 6*len(text) {
		t.Errorf("%d bytes were allocated for %d", allocated, len(text))
	}
}

// A costly text is a beginning, and a few tokens over and over.
func TestWorkAndMemoryFollowTheLengthOfAnyText(t *testing.T) {
	need.Long(t)
	tokens := []string{"m", "m ", "m f=", "f=1", `s="`, `="`, `"`, `",`, `\`, ",", "t=a", "=", " ", " 1", "\n", "\n", "\r", "#", "\xff", "\x00", "# DDL\n", "# CONTEXT-DATABASE:d\n"}
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(most int) (text string) {
		for range 1 + random.IntN(most) {
			text += tokens[random.IntN(len(tokens))]
		}
		return text
	}
	const length = 16 << 10
	for range 500 {
		head, unit := draw(4), draw(8)
		_, small, _ := costOf(head + strings.Repeat(unit, length/len(unit)))
		reread, large, _ := costOf(head + strings.Repeat(unit, 4*length/len(unit)))
		if large > 8*small+1<<20 || reread > 4*4*length {
			t.Errorf("%q and then %q: %d bytes are allocated, and %d for four times the text, of which %d are read again", head, unit, small, large, reread)
		}
	}
}
