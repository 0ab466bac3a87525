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
	"time"
)

const format = 4

// Save writes the record as gzipped lines of JSON: the Setup, then each Op.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	lines := json.NewEncoder(zip)
	err = lines.Encode(r.Setup)
	for i := 0; i < len(r.Ops) && err == nil; i++ {
		err = lines.Encode(r.Ops[i])
	}
	return errors.Join(err, zip.Close(), file.Close())
}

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
