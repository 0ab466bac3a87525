package bucket

import (
	"context"
	"math"
	"strings"
	"syscall"
)

// uploadSlots bounds the uploads under way, each of which holds a connection. A writer that cannot open a file stops.
type uploadSlots chan struct{}

// newUploadSlots allows an eighth of the process's descriptors, which is half of what its clients leave.
func newUploadSlots() uploadSlots {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for a bad argument.
	return make(uploadSlots, max(1, min(files.Cur, math.MaxInt32)/8))
}

// take waits for a slot. The cluster's own objects need none, so that no save waits behind data.
func (s uploadSlots) take(ctx context.Context, key string) (release func(), err error) {
	if strings.HasPrefix(key, ownPrefix) {
		return func() {}, nil
	}
	select {
	case s <- struct{}{}:
		return func() { <-s }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
