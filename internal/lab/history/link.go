package history

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// link is a way to the bucket and the log, which a step can slow down, hold up or make lossy.
type link struct {
	bucket.Store

	mu    sync.Mutex
	delay time.Duration
	// held is closed when uploads of data may go on. It is nil while they may.
	held chan struct{}
	// Of every lossEvery calls, one takes effect and loses its answer.
	lossEvery, calls int
}

func (l *link) lose(every int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lossEvery = every
}

var errLostAnswer = errors.New("the connection broke")

// answer returns what the caller hears of an outcome.
func (l *link) answer(outcome error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.calls++; l.lossEvery > 0 && l.calls%l.lossEvery == 0 {
		return errLostAnswer
	}
	return outcome
}

func (l *link) slow(delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.delay = delay
}

// hold stops each upload, and so each job between reading its inputs and landing.
func (l *link) hold() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == nil {
		l.held = make(chan struct{})
	}
}

func (l *link) heal() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held != nil {
		close(l.held)
	}
	l.delay, l.held, l.lossEvery = 0, nil, 0
}

func (l *link) travel(ctx context.Context) error {
	l.mu.Lock()
	delay := l.delay
	l.mu.Unlock()
	if delay > 0 {
		machine.Sleep(ctx, delay)
	}
	return ctx.Err()
}

func (l *link) Create(ctx context.Context, key string, body []byte) (string, error) {
	l.mu.Lock()
	held := l.held
	l.mu.Unlock()
	if held != nil && len(body) > 0 && !strings.HasPrefix(key, model.OwnPrefix) {
		select {
		case <-held:
		case <-ctx.Done():
		}
	}
	if err := l.travel(ctx); err != nil {
		return "", err
	}
	etag, err := l.Store.Create(ctx, key, body)
	return etag, l.answer(err)
}

// objects is a database's view of a bucket.
type objects struct {
	model.Objects
	uploads transfer.Store
}

func objectsOf(store bucket.Store) objects {
	queue := transfer.New(machine.System(), store, bucket.Connections())
	return objects{queue.As(transfer.Query).Objects(), queue.As(transfer.Ingest)}
}

func (o objects) Upload(ctx context.Context, key string, body []byte) error {
	_, err := o.uploads.Create(ctx, key, body)
	return err
}

func (o objects) UploadWait(uploads int) (time.Duration, bool) { return o.uploads.UploadWait(uploads) }

// proposer is the log as one leader or a compactor reaches it.
type proposer struct {
	cluster *cluster
	link    *link
	term    uint64
}

func (p proposer) Term() uint64 { return p.term }
func (proposer) Behind(string)  {}

func (proposer) AwaitArchived(context.Context, uint64) error { return nil }
func (proposer) CheckArchiveEnd(context.Context) error       { return nil }
func (proposer) ArchiveNeedsCheckpoint() bool                { return false }

func (p proposer) Propose(ctx context.Context, command []byte) (model.Position, error) {
	if err := p.link.travel(ctx); err != nil {
		return model.Position{}, err
	}
	at, err := p.cluster.proposeIn(p.term, command)
	return at, p.link.answer(err)
}
