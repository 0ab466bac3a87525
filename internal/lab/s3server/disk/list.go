package disk

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Query selects one page of a bucket's keys.
type Query struct {
	Prefix string
	// Delimiter, if set, folds the keys that contain it behind Prefix into one entry for each
	// distinct start, up to and including the delimiter.
	Delimiter string
	// After excludes the entries whose names do not sort behind it.
	After string
	Limit int
}

// Entry is a key with its object, or a common prefix with none.
type Entry struct {
	Name   string
	Object *Object
}

// List returns entries in byte order. Its cost follows the page, not the bucket: a common prefix
// takes one seek however many keys it covers.
func (d *Disk) List(bucket string, q Query) (page []Entry, more bool, err error) {
	it, err := d.scan(objectKey(bucket, q.Prefix))
	if err != nil {
		return nil, false, err
	}
	page, more, err = readPage(it, objectKey(bucket, ""), q)
	// The page may show writes that still await their sync, so wait for them.
	return page, more, errors.Join(err, it.Close(), d.index.LogData(nil, pebble.Sync))
}

func readPage(it *pebble.Iterator, base string, q Query) (page []Entry, more bool, err error) {
	for it.SeekGE([]byte(base + q.After + "\x00")); it.Valid(); {
		entry := Entry{Name: string(it.Key()[len(base):])}
		if start, _, folded := strings.Cut(entry.Name[len(q.Prefix):], q.Delimiter); folded && q.Delimiter != "" {
			entry.Name = q.Prefix + start + q.Delimiter
			it.SeekGE([]byte(base + entry.Name + "\xff"))
		} else {
			if entry.Object, err = decodeObject(it.Value()); err != nil {
				return nil, false, err
			}
			it.Next()
		}
		if entry.Name <= q.After {
			continue
		}
		if len(page) == q.Limit {
			return page, q.Limit > 0, nil
		}
		page = append(page, entry)
	}
	return page, false, nil
}
