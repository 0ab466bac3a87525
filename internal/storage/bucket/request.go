package bucket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// Op is the kind of a request.
type Op uint8

// The kinds of request, each of which is one call to S3.
const (
	Get Op = iota
	GetRange
	Create
	Swap
	Delete
	List
)

// Writes reports whether a request of this kind changes the bucket.
func (op Op) Writes() bool { return op == Create || op == Swap || op == Delete }

// Request is one call to a store. Its fields mean what the arguments of the Store's method of that name do.
type Request struct {
	Op Op
	// Key is the prefix of a List.
	Key            string
	Offset, Length int64
	Body           []byte
	ETag           string
	Keys           []string
	// Spooled, if set, takes the place of Body. It is for an object that is too large to hold in memory.
	Spooled *io.SectionReader
	// A List starts behind the key After, or goes on from the Token of an empty page.
	After, Token string
	// Since, if set, is the time for which a write is signed, by this machine's clock. The store then refuses it from
	// SignatureLife after that, however late it is sent and however long it is held up.
	Since time.Time
	// Moved, if set, counts the bytes of the object as they reach the other end.
	Moved *atomic.Int64

	// flaw is set only by the probe.
	flaw flaw
}

// Content returns a new reader of what a write stores.
func (r Request) Content() *io.SectionReader {
	if r.Spooled != nil {
		return io.NewSectionReader(r.Spooled, 0, r.Spooled.Size())
	}
	return io.NewSectionReader(bytes.NewReader(r.Body), 0, int64(len(r.Body)))
}

// Size returns the length of what a write stores.
func (r Request) Size() int64 {
	if r.Spooled != nil {
		return r.Spooled.Size()
	}
	return int64(len(r.Body))
}

// Reply is the answer to a Request.
type Reply struct {
	Body []byte
	ETag string
	// VersionID is that of the object that was read, if no other object can ever have it.
	VersionID string
	// Modified is when that object was written, if the store says.
	Modified time.Time
	// Key is set if the object was stored or read at another key than the request's.
	Key string
	// Unanswered comes only from such a Client. It is set if another request of the write may still arrive.
	Unanswered bool
	// Missing comes with an error, and is how many bytes of the Body did not arrive.
	Missing int64
	Page    []Object
	More    bool
	// Token is set if the page is empty and not the last, as it may be over a run of delete markers.
	Token string
}

// Client takes requests as values, so that a layer in front of the store can treat all kinds alike.
type Client interface {
	Do(ctx context.Context, request Request) (Reply, error)
	// Time is that of a Store.
	Time() time.Time
}

// Methods makes a Store of a Client.
type Methods struct{ Client }

// Get implements Store.
func (m Methods) Get(ctx context.Context, key string) ([]byte, string, error) {
	reply, err := m.whole(ctx, Request{Op: Get, Key: key})
	return reply.Body, reply.ETag, err
}

// GetRange implements Store.
func (m Methods) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	reply, err := m.whole(ctx, Request{Op: GetRange, Key: key, Offset: offset, Length: length})
	return reply.Body, err
}

// Create implements Store.
func (m Methods) Create(ctx context.Context, key string, body []byte) (string, error) {
	reply, err := m.whole(ctx, Request{Op: Create, Key: key, Body: body})
	return reply.ETag, err
}

// Swap implements Store.
func (m Methods) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	reply, err := m.whole(ctx, Request{Op: Swap, Key: key, Body: body, ETag: etag})
	return reply.ETag, err
}

// Delete implements Store.
func (m Methods) Delete(ctx context.Context, keys []string) error {
	_, err := m.Do(ctx, Request{Op: Delete, Keys: keys})
	return err
}

// List implements Store. It makes one more request for each empty page that it has to pass.
func (m Methods) List(ctx context.Context, prefix, after string) ([]Object, bool, error) {
	for request := (Request{Op: List, Key: prefix, After: after}); ; {
		reply, err := m.whole(ctx, request)
		if request.Token = reply.Token; reply.Token == "" {
			return reply.Page, reply.More, err
		}
	}
}

// whole keeps a partial reply from the caller.
func (m Methods) whole(ctx context.Context, request Request) (Reply, error) {
	reply, err := m.Do(ctx, request)
	if err != nil {
		return Reply{}, err
	}
	return reply, nil
}

// ClientOf is the inverse of Methods. A Store that is not a Client itself lies in this process, like Memory.
func ClientOf(store Store) Client {
	if client, ok := store.(Client); ok {
		return client
	}
	return inProcess{store}
}

type inProcess struct{ Store }

func (s inProcess) Do(ctx context.Context, r Request) (reply Reply, err error) {
	if r.flaw == wrongSum { // It has no wire on which a body could be damaged.
		return reply, fmt.Errorf("put %s: %w", r.Key, ErrBadRequest)
	}
	if r.flaw == oldSignature { // Nor does it take a signature.
		return reply, fmt.Errorf("put %s: %w", r.Key, ErrSkewed)
	}
	if r.Spooled != nil {
		if r.Body, err = io.ReadAll(r.Content()); err != nil {
			return reply, err
		}
	}
	switch r.Op {
	case Get:
		reply.Body, reply.ETag, err = s.Get(ctx, r.Key)
	case GetRange:
		reply.Body, err = s.GetRange(ctx, r.Key, r.Offset, r.Length)
	case Create:
		reply.ETag, err = s.Create(ctx, r.Key, r.Body)
	case Swap:
		reply.ETag, err = s.Swap(ctx, r.Key, r.Body, r.ETag)
	case Delete:
		err = s.Delete(ctx, r.Keys)
	case List:
		reply.Page, reply.More, err = s.List(ctx, r.Key, r.After)
	}
	return reply, err
}
