package quota

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// FullKey names the value of the log that is set while the ballast is spent. No point is uploaded and no file merged
// meanwhile, since those would take its room. It holds the number of pieces that there were.
const FullKey = "keelson/full"

const (
	ballastPrefix = layout.ProbePrefix + "ballast/"
	// A writer lays a piece for each bytesPerPiece that it uploads, and the first half-way there.
	pieceBytes, bytesPerPiece, mostPieces = 1 << 20, 16 << 20, 128
	// drainTime lets the uploads that are under way fail before there is room for them.
	drainTime = 3 * time.Second
	// The attempts to lay the ballast again are refillRest apart, and restPerPiece more for each piece that the last has sent.
	refillRest, restPerPiece = 10 * time.Second, time.Second / 2
)

// Ballast is objects of zeros, which are safe to delete at any time. Their room takes the fence's writes once the bucket
// has filled, so that retention can free more. Lay and Tend each have one caller at a time.
type Ballast struct {
	Store   bucket.Store
	Runtime machine.Runtime
	// Full returns the value of FullKey, and SetFull replaces the one of a version.
	Full    func() model.Value
	SetFull func(ctx context.Context, version uint64, value []byte) error

	// laid is the number of pieces that Lay knows of.
	laid int
}

// Lay adds the next piece if this writer has uploaded enough for it. All writers lay the same pieces.
func (b *Ballast) Lay(ctx context.Context, uploaded int64) error {
	if b.Full().Version != 0 {
		b.laid = 0
		return nil
	}
	if b.laid >= int(min((uploaded+bytesPerPiece/2)/bytesPerPiece, mostPieces)) {
		return nil
	}
	present, err := b.pieces(ctx)
	if err == nil && len(present) <= b.laid {
		err = b.create(ctx, len(present))
	}
	if err == nil {
		b.laid = max(b.laid+1, len(present))
	}
	return err
}

// Tend is for the leader, who is told whether the store keeps saying that it is full. It then spends the ballast. The
// uploads resume once the bucket takes twice the ballast, of which one half stays.
func (b *Ballast) Tend(ctx context.Context, refused bool) error {
	full := b.Full()
	if full.Version == 0 && !refused {
		return nil
	}
	present, err := b.pieces(ctx)
	switch {
	case err != nil:
		return err
	case full.Version == 0 && len(present) == 0:
		return b.Runtime.Sleep(ctx, refillRest)
	case full.Version == 0:
		return errors.Join(b.SetFull(ctx, 0, []byte(strconv.Itoa(len(present)))), b.Runtime.Sleep(ctx, drainTime))
	case len(present) > 0:
		return errors.Join(b.Store.Delete(ctx, present), b.Runtime.Sleep(ctx, refillRest+time.Duration(len(present))*restPerPiece))
	}
	return b.refill(ctx, full)
}

// refill leaves the pieces of an attempt that fails to the next call of Tend.
func (b *Ballast) refill(ctx context.Context, full model.Value) error {
	pieces, _ := strconv.Atoi(string(full.Bytes)) // Any other value stands for none.
	var spare []string
	for i := range 2 * min(pieces, mostPieces) {
		err := b.create(ctx, i)
		if errors.Is(err, bucket.ErrDenied) || errors.Is(err, bucket.ErrBadRequest) { // No room would cure that.
			break
		}
		switch {
		case errors.Is(err, bucket.ErrFull) && i == 0:
			return b.Runtime.Sleep(ctx, refillRest)
		case errors.Is(err, bucket.ErrFull):
			return nil
		case err != nil:
			return err
		}
		if i >= pieces {
			spare = append(spare, pieceKey(i))
		}
	}
	return errors.Join(b.Store.Delete(ctx, spare), b.SetFull(ctx, full.Version, nil))
}

func (b *Ballast) pieces(ctx context.Context) (keys []string, _ error) {
	page, _, err := b.Store.List(ctx, ballastPrefix, "")
	for _, o := range page {
		keys = append(keys, o.Key)
	}
	return keys, err
}

func (b *Ballast) create(ctx context.Context, piece int) error {
	if _, err := b.Store.Create(ctx, pieceKey(piece), make([]byte, pieceBytes)); !errors.Is(err, bucket.ErrPrecondition) {
		return err
	}
	return nil
}

func pieceKey(piece int) string { return fmt.Sprintf("%s%03d", ballastPrefix, piece) }
