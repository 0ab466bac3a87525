package segment

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// Read plays the records that Open would, and reports what Log.Spoiled then would. It changes nothing.
func (d Dir) Read(play func(record.Record) error) (spoiled bool, _ error) {
	first, err := d.readFirst()
	if err != nil {
		return false, err
	}
	for n, more := first, true; more; n++ {
		more, spoiled, err = d.readSegment(n, play)
		if err != nil {
			return false, fmt.Errorf("%s: %w", d.segmentPath(n), missingIsDamage(err))
		}
	}
	noted, err := d.has(d.spoiledPath())
	return spoiled || noted, err
}

// readSegment plays one segment, and reports whether the next has any batch.
func (d Dir) readSegment(n number, play func(record.Record) error) (more, spoiled bool, _ error) {
	segment, err := disk.ReadFile(d.FS, d.segmentPath(n))
	if err != nil {
		return false, false, err
	}
	p, err := n.parse(segment, play)
	if err != nil {
		return false, false, err
	}
	next, err := d.FS.Stat(d.segmentPath(n + 1))
	switch more = next.Size > headerSize; {
	case p.sealed(), err != nil && !errors.Is(err, fs.ErrNotExist):
		return more, false, err
	case more:
		return false, false, record.Damaged("it has lost its seal")
	}
	return false, n.spoiledFrom(segment, p.end), nil
}
