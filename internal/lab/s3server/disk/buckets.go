package disk

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Bucket is a namespace for keys. Its name has no slash.
type Bucket struct {
	Name    string
	Created time.Time
}

// CreateBucket creates a bucket unless it exists.
func (d *Disk) CreateBucket(name string) error {
	d.bucketsMu.Lock()
	defer d.bucketsMu.Unlock()
	if _, exists := d.buckets[name]; exists {
		return nil
	}
	created := time.Now().UTC()
	if err := d.index.Set([]byte(bucketKind+name), created.AppendFormat(nil, time.RFC3339Nano), pebble.Sync); err != nil {
		return err
	}
	d.buckets[name] = Bucket{Name: name, Created: created}
	return nil
}

// HasBucket reports whether a bucket exists.
func (d *Disk) HasBucket(name string) bool {
	d.bucketsMu.RLock()
	defer d.bucketsMu.RUnlock()
	_, exists := d.buckets[name]
	return exists
}

// Buckets returns every bucket, by name.
func (d *Disk) Buckets() []Bucket {
	d.bucketsMu.RLock()
	defer d.bucketsMu.RUnlock()
	return slices.SortedFunc(maps.Values(d.buckets), func(a, b Bucket) int { return strings.Compare(a.Name, b.Name) })
}

func (d *Disk) loadBuckets() error {
	it, err := d.scan(bucketKind)
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		bucket := Bucket{Name: string(it.Key()[len(bucketKind):])}
		err = bucket.Created.UnmarshalText(it.Value())
		d.buckets[bucket.Name] = bucket
	}
	return errors.Join(err, it.Close())
}
