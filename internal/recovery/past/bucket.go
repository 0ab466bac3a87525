// Package past reads what a cluster has left in its bucket as one history: the checkpoints, the archive, the receipts of
// its orders, and the reports of the restores between its epochs. It also has the backup file. The cluster may be running.
package past

import (
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// ProgressInterval is the time between two messages about one long step.
const ProgressInterval = 5 * time.Second

// Bucket is where a cluster's past is read from.
type Bucket struct {
	Runtime machine.Runtime
	Store   bucket.Store
	// Place is the store's, if that is known.
	Place bucket.Place
	// Progress, if set, is told what is being done, in sentences.
	Progress func(string)
}

// Say tells of progress.
func (b Bucket) Say(format string, args ...any) {
	if b.Progress != nil {
		b.Progress(fmt.Sprintf(format, args...))
	}
}
