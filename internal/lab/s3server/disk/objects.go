package disk

import (
	"encoding/json"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Object is what a key holds.
type Object struct {
	Content
	ETag     string            `json:"etag"`
	Modified time.Time         `json:"modified"`
	Headers  map[string]string `json:"headers,omitempty"`
}

// Condition decides whether a write may proceed, given what its key holds: nil if nothing.
type Condition func(current *Object) error

// Deletion is a key to delete, and the condition for it.
type Deletion struct {
	Key string
	If  Condition
}

func objectKey(bucket, key string) string { return objectKind + bucket + "/" + key }

func (d *Disk) stripeOf(indexKey string) int {
	return int(maphash.String(d.stripeSeed, indexKey) % uint64(len(d.stripes)))
}

// Get returns the object under a key and its open content, or nil if there is none.
func (d *Disk) Get(bucket, key string) (*Object, Reader, error) {
	indexKey := objectKey(bucket, key)
	stripe := &d.stripes[d.stripeOf(indexKey)]
	stripe.RLock()
	defer stripe.RUnlock()
	object, err := find(d.index, indexKey)
	if object == nil {
		return nil, Reader{}, err
	}
	reader, err := d.Read(object.Content)
	return object, reader, err
}

// Put durably stores an object if the condition allows, and otherwise returns the condition's error.
// Either way it takes over the object's content.
func (d *Disk) Put(bucket, key string, object Object, condition Condition) error {
	refusals, err := d.commit([]write{{objectKey(bucket, key), &object, condition}})
	if err != nil {
		return err // the index may name the content yet, so it stays until the next Open
	}
	if refusals[0] != nil {
		d.Discard(object.Content)
	}
	return refusals[0]
}

// Delete durably deletes each key whose condition allows, and returns each condition's error.
func (d *Disk) Delete(bucket string, deletions []Deletion) (refusals []error, err error) {
	writes := make([]write, len(deletions))
	for i, deletion := range deletions {
		writes[i] = write{objectKey(bucket, deletion.Key), nil, deletion.If}
	}
	return d.commit(writes)
}

type write struct {
	indexKey  string
	next      *Object // nil deletes
	condition Condition
}

func (d *Disk) commit(writes []write) (refusals []error, err error) {
	unlock := d.lockStripes(writes)
	refusals, replaced, err := d.commitLocked(writes)
	unlock()
	for _, content := range replaced {
		d.Discard(content)
	}
	return refusals, err
}

func (d *Disk) lockStripes(writes []write) (unlock func()) {
	stripes := make([]int, len(writes))
	for i, w := range writes {
		stripes[i] = d.stripeOf(w.indexKey)
	}
	slices.Sort(stripes) // one order for everyone, so batches cannot deadlock
	stripes = slices.Compact(stripes)
	for _, i := range stripes {
		d.stripes[i].Lock()
	}
	return func() {
		for _, i := range stripes {
			d.stripes[i].Unlock()
		}
	}
}

func (d *Disk) commitLocked(writes []write) (refusals []error, replaced []Content, err error) {
	batch := d.index.NewIndexedBatch() // reads its own writes, as a key may appear twice
	defer batch.Close()
	refusals = make([]error, len(writes))
	for i, w := range writes {
		current, err := find(batch, w.indexKey)
		if err != nil {
			return nil, nil, err
		}
		if refusals[i] = w.condition(current); refusals[i] != nil {
			continue
		}
		if current != nil {
			replaced = append(replaced, current.Content)
		}
		if err := stage(batch, w.indexKey, current, w.next); err != nil {
			return nil, nil, err
		}
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return nil, nil, err
	}
	return refusals, replaced, nil
}

func stage(batch *pebble.Batch, indexKey string, current, next *Object) error {
	if current != nil {
		err := errors.Join(batch.Delete([]byte(indexKey), nil), batch.Delete([]byte(contentKind+current.ID), nil))
		if err != nil {
			return err
		}
	}
	if next == nil {
		return nil
	}
	next.Modified = time.Now().UTC()
	value, err := json.Marshal(next)
	return errors.Join(err, batch.Set([]byte(indexKey), value, nil), batch.Set([]byte(contentKind+next.ID), next.inline, nil))
}

func find(index pebble.Reader, indexKey string) (*Object, error) {
	value, closer, err := index.Get([]byte(indexKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return decodeObject(value)
}

func decodeObject(value []byte) (*Object, error) {
	var object Object
	if err := json.Unmarshal(value, &object); err != nil {
		return nil, err
	}
	return &object, nil
}
