package export

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

const head = "# INFLUXDB EXPORT: 1677-09-21T00:12:43Z - 2262-04-11T23:47:16Z\n# DDL\nCREATE DATABASE prod WITH NAME autogen\n# DML\n"

// point is an entry that a writer would take, with its section. Its time is the number of its first line.
type point struct {
	Section
	time int64
}

// load reads the pieces as a writer does, each by itself.
func load(r *Reader, size func() int) (taken []point, refused []int, _ error) {
	parser := points.Parser{Precision: 1, Version1: true, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
	for {
		piece, err := r.Peek(size())
		if errors.Is(err, io.EOF) {
			return taken, refused, nil
		} else if err != nil {
			return taken, refused, err
		}
		batch := parser.Parse(piece.Text)
		if batch.Mixed || batch.Taken+batch.Refused != piece.Entries || (batch.Taken == 0) != (piece.Malformed != nil) {
			return nil, nil, fmt.Errorf("%+v is read as %+v", piece, batch)
		}
		for _, pile := range batch.Tables {
			for _, at := range pile.Times {
				taken = append(taken, point{piece.Section, at})
			}
		}
		for _, line := range batch.Named {
			refused = append(refused, piece.Line+line.Number-1)
		}
		r.Pass(piece)
	}
}

func ignore(Piece) error { return nil }

func gzipped(text string) string {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return zipped.String()
}

func TestEachPointKeepsItsBucketWhereverTheExportIsCut(t *testing.T) {
	need.Long(t)
	rapid.Check(t, func(t *rapid.T) {
		text, section, from := head, Section{}, rapid.IntRange(0, 20).Draw(t, "from")
		var want []point
		var malformed []int
		for range rapid.IntRange(0, 20).Draw(t, "entries") {
			line := strings.Count(text, "\n") + 1
			switch kind := rapid.SampledFrom([]string{"section", "comment", "malformed", "point", "string"}).Draw(t, "kind"); kind {
			case "section":
				section = Section{Database: rapid.SampledFrom([]string{"prod", "test"}).Draw(t, "database"), RetentionPolicy: "autogen"}
				text += "# CONTEXT-DATABASE:" + section.Database + "\n# CONTEXT-RETENTION-POLICY:autogen\n"
			case "comment":
				text += "# writing wal data\n\n"
			case "malformed":
				if text += "m f=1 soon\n"; line >= from {
					malformed = append(malformed, line)
				}
			default:
				value := map[string]string{"point": "1", "string": "\"\\\"\n# CONTEXT-DATABASE:other\nm f=1 0\n\\\\\""}[kind]
				if text += fmt.Sprintf("m f=%s %d\n", value, line); line >= from {
					want = append(want, point{section, int64(line)})
				}
			}
		}
		save := rapid.SampledFrom([]func(string) string{
			strings.Clone, gzipped, strings.NewReplacer("\n", "\r\n").Replace, func(text string) string { return "\uFEFF" + strings.TrimSuffix(text, "\n") },
		}).Draw(t, "save")
		r, err := NewReader(strings.NewReader(save(text)), time.Nanosecond)
		if err != nil {
			t.Fatal(err)
		}
		if err := r.SkipTo(from, ignore); err != nil && !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		got, refused, err := load(r, func() int { return rapid.IntRange(1, 300).Draw(t, "size") })
		if err != nil || !slices.Equal(got, want) || !slices.Equal(refused, malformed) {
			t.Fatalf("%q:\n got %v and %v, %v\nwant %v and %v", text, got, refused, err, want, malformed)
		}
	})
}

func TestAFileThatWasCutShortGivesNoWrongPoint(t *testing.T) {
	const at = 1790000000000000000
	first, last := fmt.Sprintf("m f=1 %d\n", at), fmt.Sprintf("m f=25 %d", at+1)
	zipped := gzipped(first + last)
	files := []string{zipped[:len(zipped)-1], zipped[:len(zipped)/2]}
	for length := len("m f=2"); length < len(last); length++ {
		files = append(files, first+last[:length])
	}
	for _, file := range files {
		var taken []point
		r, err := NewReader(strings.NewReader(file), time.Nanosecond)
		if err == nil {
			taken, _, err = load(r, func() int { return MaxPieceBytes })
		}
		if err == nil || len(taken) > 1 {
			t.Errorf("%q gave %v, %v", file, taken, err)
		}
	}
}

func TestAnExportMayBeLongerThanTheBufferButALineMayNot(t *testing.T) {
	need.Long(t)
	entry := "m f=\"" + strings.Repeat("m f=1 2\n", 1000) + "\" 1\n"
	entries := 5 * lookAhead / len(entry)
	r, err := NewReader(strings.NewReader(strings.Repeat(entry, entries)+strings.Repeat("x", 3*lookAhead)), time.Nanosecond)
	if err != nil {
		t.Fatal(err)
	}
	taken, _, err := load(r, func() int { return MaxPieceBytes })
	if err == nil || !strings.Contains(err.Error(), "a line is over") || len(taken) != entries {
		t.Errorf("%d of %d entries, and %v", len(taken), entries, err)
	}
}

func TestALastLineWithNoLineFeedIsNotSkipped(t *testing.T) {
	r, err := NewReader(strings.NewReader("m f=1 1\nm f=1 2"), time.Nanosecond)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.SkipTo(2, ignore); err != nil {
		t.Fatal(err)
	}
	if got, _, err := load(r, func() int { return 100 }); err != nil || !slices.Equal(got, []point{{time: 2}}) {
		t.Errorf("got %v, %v", got, err)
	}
}
