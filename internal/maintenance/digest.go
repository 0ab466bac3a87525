package maintenance

import (
	"context"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// digestReadBytes is how much of a stored object is held at once while it is hashed.
const digestReadBytes = 8 << 20

// digest is a sink that keeps no byte of its outputs: only their hashes, and what they state.
type digest struct {
	mu      sync.Mutex
	outputs []fingerprint
	rows    uint64
	span    model.Span
}

type fingerprint struct {
	sum, meta string
	rows      uint64
	span      model.Span
	striping  model.Striping
}

type digestWriter struct {
	hash.Hash
	digest *digest
}

func (d *digest) Create() (model.OutputWriter, error) { return digestWriter{sha256.New(), d}, nil }

func (w digestWriter) Finish(output model.Output) error {
	d := w.digest
	w.Write(output.Body)
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.outputs) == 0 {
		d.span = output.Span
	}
	d.rows, d.span = d.rows+output.Rows, spans.Hull(d.span, output.Span)
	d.outputs = append(d.outputs, fingerprint{string(w.Sum(nil)), string(output.Meta), output.Rows, output.Span, model.Striping{Stripes: output.Stripes}})
	return nil
}

// describes reports whether the files are the digest's outputs, in any order. The stripe tag is that of its task.
func (d *digest) describes(ctx context.Context, objects model.Objects, files []model.File, stripeTag string) (bool, error) {
	left := slices.Clone(d.outputs)
	for i := range left {
		left[i].striping.Tag = stripeTag
		left[i].striping = spans.StripingOf(&logpb.JobResult_Output{Striping: spans.StripingProto(left[i].striping)})
	}
	for _, file := range files {
		sum := sha256.New()
		for offset := uint64(0); offset < file.Bytes; offset += digestReadBytes {
			part, err := objects.GetRange(ctx, file.Key, int64(offset), int64(min(file.Bytes-offset, digestReadBytes)))
			if err != nil {
				return false, err
			}
			sum.Write(part)
		}
		i := slices.Index(left, fingerprint{string(sum.Sum(nil)), string(file.Meta), file.Rows, file.Span, file.Striping})
		if i < 0 {
			return false, nil
		}
		left = slices.Delete(left, i, i+1)
	}
	return len(left) == 0, nil
}
