package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// mostFailures is how many requests of one copying may fail before it gives up.
	mostFailures = 512
	// An object is read in pieces, so many at once, since one request over a long link carries little.
	pieceBytes = 4 << 20
	pieceWidth = 16
	// progressInterval is the time between two messages about one long copy.
	progressInterval = 5 * time.Second
)

// errUnsound says that an object is there, and is not what its file says.
var errUnsound = errors.New("is damaged")

// copier copies objects from the cluster's bucket to the standby. It is safe for concurrent use.
type copier struct {
	Config
	room *room
	// isForeign, if set, tells the files whose sizes nothing has checked.
	isForeign func(model.File) bool

	mu sync.Mutex
	// done counts what has been copied since a listing found expected to be lacking.
	done, expected tally
	toldAt         time.Time
	hasForgiven    bool
}

type tally struct{ objects, bytes uint64 }

func newCopier(cfg Config) *copier {
	return &copier{Config: cfg, room: newRoom(cfg.Runtime)}
}

// isLack reports whether a copy has failed because the cluster's bucket has no sound object, and not because a request has.
func isLack(err error) bool { return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, errUnsound) }

// copyAll passes on how each copy has ended, one at a time. It gives up after mostFailures.
func (c *copier) copyAll(ctx context.Context, files iter.Seq[model.File], ended func(model.File, error)) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var ending sync.Mutex
	failures := 0
	copies := c.Runtime.NewGroup()
	for file := range files {
		release, err := c.room.admit(ctx, file.Bytes)
		if err != nil {
			break
		}
		copies.Go(func() {
			defer release()
			err := c.copy(ctx, file)
			ending.Lock()
			defer ending.Unlock()
			ended(file, err)
			if err != nil && !isLack(err) {
				failures++
			}
			if failures == mostFailures {
				giveUp(err)
			}
		})
	}
	copies.Wait()
	return context.Cause(ctx)
}

func (c *copier) copy(ctx context.Context, file model.File) error {
	began := c.Runtime.Wall()
	object, err := c.read(ctx, file)
	defer object.discard()
	// A mirror that was held up may hold rows that have since been erased, and that another has swept from the standby. So the
	// object must still be there, and the write's signature expires soon after that.
	if object.Since = c.Runtime.Now(); err == nil && object.Size() > 0 && c.Runtime.Wall().Sub(began) > promptCopy {
		_, err = c.Primary.GetRange(ctx, file.Key, 0, 1)
	}
	if isLack(err) {
		return err
	}
	if err != nil {
		return fmt.Errorf("read %v: %w", c.Primary.Place, err)
	}
	if err := c.write(ctx, bucket.CarriedKey(file.Key), object); err != nil {
		return fmt.Errorf("write to %v: %s", c.Standby.Place, err.Error()) // What the standby lacks is no lack of the cluster's.
	}
	return nil
}

// read returns a file's object, if that is sound.
func (c *copier) read(ctx context.Context, file model.File) (load, error) {
	object, err := c.readPieces(ctx, file)
	if errors.Is(err, errUnsound) { // Another program may state no size, or a wrong one.
		object.discard()
		object = load{}
		object.Body, _, err = c.Primary.Get(ctx, file.Key)
	}
	switch size := uint64(object.Size()); {
	case err != nil:
	case size == 0 && file.Bytes > 0: // That is a seal, which came after the object was deleted.
		err = fmt.Errorf("get %s: %w", file.Key, bucket.ErrNotFound)
	case size < file.Bytes && (c.isForeign == nil || !c.isForeign(file)):
		err = fmt.Errorf("%s %w: it has %d bytes, and not %d", file.Key, errUnsound, size, file.Bytes)
	case c.Format != nil:
		if err = c.Format.Check(file, object.Content()); err != nil {
			err = fmt.Errorf("%s %w: %w", file.Key, errUnsound, err)
		}
	}
	return object, err
}

// readPieces returns errUnsound unless the object has the size that the file states.
func (c *copier) readPieces(ctx context.Context, file model.File) (object load, err error) {
	size := int64(file.Bytes)
	if size <= 0 {
		return object, errUnsound
	}
	if size <= pieceBytes {
		object.Body, err = readPiece(ctx, c.Primary, file.Key, 0, size)
		return object, err
	}
	if size > permits*permitBytes { // No more than the room is taken on the file's word alone.
		if _, err := readPiece(ctx, c.Primary, file.Key, (size-1)/pieceBytes*pieceBytes, size); err != nil {
			return object, err
		}
	}
	object = c.newLoad(size)
	return object, c.eachPiece(ctx, c.Primary, file.Key, size, object.put)
}

// eachPiece reads an object of a size, and passes on several pieces at once.
func (c *copier) eachPiece(ctx context.Context, store bucket.Store, key string, size int64, take func(piece []byte, offset int64) error) error {
	return machine.EachAtMost(c.Runtime, make([]struct{}, (size-1)/pieceBytes+1), pieceWidth, func(i int, _ struct{}) error {
		piece, err := readPiece(ctx, store, key, int64(i)*pieceBytes, size)
		if err != nil {
			return err
		}
		return take(piece, int64(i)*pieceBytes)
	})
}

// readPiece returns errUnsound if the piece shows that the object has another size.
func readPiece(ctx context.Context, store bucket.Store, key string, offset, size int64) ([]byte, error) {
	length := min(pieceBytes, size-offset)
	asked := length
	if offset+length == size {
		asked++ // A longer object shows itself.
	}
	piece, err := store.GetRange(ctx, key, offset, asked)
	if errors.Is(err, bucket.ErrRange) || err == nil && int64(len(piece)) != length {
		return nil, errUnsound
	}
	return piece, err
}

// write stores an object in the standby. A key stands for one content, so any other that it holds is damage.
func (c *copier) write(ctx context.Context, key string, object load) error {
	request := object.Request
	request.Op, request.Key = bucket.Create, key
	_, err := bucket.ClientOf(c.Standby.Store).Do(ctx, request)
	if errors.Is(err, bucket.ErrPrecondition) {
		if request.ETag, err = c.findOther(ctx, key, object); request.ETag != "" {
			request.Op = bucket.Swap
			_, err = bucket.ClientOf(c.Standby.Store).Do(ctx, request)
		}
	}
	if err == nil {
		c.count(object.Size())
	}
	return err
}

// findOther returns the ETag of what the standby has at a key, or "" if that is the object.
func (c *copier) findOther(ctx context.Context, key string, object load) (etag string, _ error) {
	if object.Spooled == nil {
		stored, etag, err := c.Standby.Get(ctx, key)
		if err != nil || bytes.Equal(stored, object.Body) {
			return "", err
		}
		return etag, nil
	}
	if err := c.eachPiece(ctx, c.Standby, key, object.Size(), object.compare); !errors.Is(err, errUnsound) {
		return "", err
	}
	for stored, err := range bucket.Objects(ctx, c.Standby, key) {
		if err != nil || stored.Key == key {
			return `"` + stored.ETag + `"`, err
		}
	}
	return "", bucket.ErrNotFound
}

// expect begins a long copy.
func (c *copier) expect(files iter.Seq[model.File]) {
	var expected tally
	for file := range files {
		expected.objects++
		expected.bytes += file.Bytes
	}
	c.Logger.Info("copying what the standby lacks", "objects", expected.objects, "bytes", expected.bytes)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.done, c.expected, c.toldAt = tally{}, expected, c.Runtime.Now()
}

// finish ends a long copy.
func (c *copier) finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expected = tally{}
}

func (c *copier) count(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.done.objects++
	c.done.bytes += uint64(bytes)
	if now := c.Runtime.Now(); c.expected.objects > 0 && now.Sub(c.toldAt) >= progressInterval {
		c.toldAt = now
		c.Logger.Info(c.describe())
	}
}

// progress says how far a long copy has come, or "" if none is under way.
func (c *copier) progress() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expected.objects == 0 {
		return ""
	}
	return c.describe()
}

func (c *copier) describe() string {
	return fmt.Sprintf("it has copied %d of %d objects, and %d of %d MiB", c.done.objects, c.expected.objects, c.done.bytes>>20, c.expected.bytes>>20)
}

// noteForgiven logs the first file of another program that has no object.
func (c *copier) noteForgiven(failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasForgiven {
		c.Logger.Warn("the standby does without the absent objects of files outside the cluster's folder; `keelson audit` lists them", "first", failure)
	}
	c.hasForgiven = true
}
