package record

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const format = 1

// Writer saves a record as gzipped lines of JSON: the Setup, then each Op. It is safe for concurrent use.
type Writer struct {
	Setup
	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
	err  error
}

// Create starts a record and its clock.
func Create(path string, setup Setup) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	setup.Format = format
	setup.Origin = now.Add(-time.Duration(now.UnixNano()) % Window) // Truncate would drop the monotonic reading
	w := &Writer{Setup: setup, file: file}
	w.zip, _ = gzip.NewWriterLevel(file, gzip.BestSpeed)
	w.err = json.NewEncoder(w.zip).Encode(setup)
	return w, nil
}

// Now reads the record's clock.
func (w *Writer) Now() Time { return time.Since(w.Origin) }

// Add saves an Op. Close reports a failure.
func (w *Writer) Add(op *Op) {
	line, err := json.Marshal(op)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.zip.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Note saves an Event or a Stuck, as of now.
func (w *Writer) Note(kind Kind, text string) {
	now := w.Now()
	w.Add(&Op{Kind: kind, Sent: now, Got: now, Text: text})
}

// Close completes the file.
func (w *Writer) Close() error { return errors.Join(w.err, w.zip.Close(), w.file.Close()) }

// Read loads a record.
func Read(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	r, lines := new(Record), json.NewDecoder(zip)
	if err := lines.Decode(&r.Setup); err != nil || r.Format != format {
		return nil, fmt.Errorf("%s is not a record of format %d", path, format)
	}
	for lines.More() {
		op := new(Op)
		if err := lines.Decode(op); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		r.Ops = append(r.Ops, op)
	}
	return r, nil
}

// AddEvents adds the "UNIX-SECONDS TEXT" lines of a file.
func (r *Record) AddEvents(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		words := strings.Fields(strings.ToLower(lines.Text()))
		if len(words) == 0 {
			continue
		}
		seconds, err := strconv.ParseFloat(words[0], 64)
		if err != nil || len(words) == 1 {
			return fmt.Errorf("%s: %q is not a Unix time and an event", path, lines.Text())
		}
		at := time.UnixMilli(int64(seconds * 1000)).Sub(r.Origin)
		r.Ops = append(r.Ops, &Op{Kind: Event, Sent: at, Got: at, Text: strings.Join(words[1:], " ")})
	}
	return lines.Err()
}
