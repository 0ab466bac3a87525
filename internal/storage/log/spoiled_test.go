package log

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// The mark that calls a batch synced is durable only with the next sync, and a torn write may leave any bytes.
func TestASpoiledLastBatchIsDamageAfterAPowerCut(t *testing.T) {
	const last = "log/0000000000000003.segment"
	files, want := threeSegments(t)
	files = files.AfterPowerCut(disk.KeepNothing{})
	data := filesOf(t, files)[last]
	data[4096+100] ^= 0xFF
	got, err := readWith(t, files, last, data)
	var dropped error
	if err == nil && !holds(got, want, 0) {
		dropped = fmt.Errorf("the log opens with only %s", describe(got))
	}
	known.Bug(t, dropped)
}
