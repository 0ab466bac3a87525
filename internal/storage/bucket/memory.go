package bucket

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"
)

// Memory is a Store for tests and the simulator. It is deterministic and safe for concurrent use.
// As on S3 an ETag is the MD5 of the body, so writing A, B, A makes A's first ETag valid again.
// A write looks at its context under the lock, so the bucket stands still once every caller's context has ended.
type Memory struct {
	now func() time.Time

	mu      sync.Mutex
	objects btree.Map[string, memoryObject]
}

type memoryObject struct {
	body     []byte
	etag     string
	modified time.Time
}

// NewMemory returns an empty bucket that dates its objects by now.
func NewMemory(now func() time.Time) *Memory {
	return &Memory{now: now}
}

// Clone returns a bucket of its own that holds the same objects.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{now: m.now, objects: *m.objects.Copy()}
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, key string) ([]byte, string, error) {
	object, err := m.find(ctx, key)
	return bytes.Clone(object.body), object.etag, err
}

// GetRange implements Store.
func (m *Memory) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := checkRange(offset, length); err != nil {
		return nil, err
	}
	object, err := m.find(ctx, key)
	if err != nil {
		return nil, err
	}
	size := int64(len(object.body))
	if offset >= size {
		return nil, fmt.Errorf("get %s: %w", key, ErrRange)
	}
	return bytes.Clone(object.body[offset:min(offset+length, size)]), nil
}

func (m *Memory) find(ctx context.Context, key string) (memoryObject, error) {
	if err := cmp.Or(ctx.Err(), checkKey("", key)); err != nil {
		return memoryObject{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	alias := resolve(key)
	object, ok := m.objects.Get(alias.Object)
	if !ok {
		return memoryObject{}, fmt.Errorf("get %s: %w", key, ErrNotFound)
	}
	if err := checkContent(alias, object.etag); err != nil {
		return memoryObject{}, fmt.Errorf("get %s: %w", key, err)
	}
	return object, nil
}

// Create implements Store.
func (m *Memory) Create(ctx context.Context, key string, body []byte) (string, error) {
	return m.put(ctx, key, body, "")
}

// Swap implements Store.
func (m *Memory) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if err := checkETag(etag); err != nil {
		return "", err
	}
	return m.put(ctx, key, body, etag)
}

// put stores body if the key's ETag is expected, where an absent key has the empty one.
func (m *Memory) put(ctx context.Context, key string, body []byte, expected string) (string, error) {
	sum, _ := md5Of(bytes.NewReader(body)) // That reader never fails.
	next := memoryObject{body: bytes.Clone(body), etag: fmt.Sprintf(`"%x"`, sum), modified: m.now()}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := cmp.Or(ctx.Err(), checkKey("", key)); err != nil {
		return "", err
	}
	switch current, exists := m.objects.Get(key); {
	case current.etag == expected:
		m.objects.Set(key, next)
		return next.etag, nil
	case exists:
		return "", fmt.Errorf("put %s: %w", key, ErrPrecondition)
	default:
		return "", fmt.Errorf("put %s: %w", key, ErrNotFound)
	}
}

// Delete implements Store.
func (m *Memory) Delete(ctx context.Context, keys []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := cmp.Or(ctx.Err(), checkBatch("", keys)); err != nil {
		return err
	}
	for _, key := range keys {
		alias := resolve(key)
		object, _ := m.objects.Get(alias.Object)
		if checkContent(alias, object.etag) == nil {
			m.objects.Delete(alias.Object)
		}
	}
	return nil
}

// List implements Store.
func (m *Memory) List(ctx context.Context, prefix, after string) (page []Object, more bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects.Ascend(max(prefix, after+"\x00"), func(key string, object memoryObject) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		if more = len(page) == MaxBatch; !more {
			page = append(page, Object{Key: key, Size: int64(len(object.body)), Modified: object.modified, ETag: Unquoted(object.etag)})
		}
		return !more
	})
	return page, more, nil
}

// Time implements Store.
func (m *Memory) Time() time.Time { return m.now() }
