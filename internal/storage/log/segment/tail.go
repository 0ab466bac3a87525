package segment

import (
	"bytes"
	"errors"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// tail is the segment that takes appends.
type tail struct {
	number number
	file   disk.File
	// Batches reach to end, and zeros from there to size.
	end, size int
	// slot holds the newest mark. The slots take turns, so a power cut can tear only one of them.
	slot int
	// closing is set once a mark has named the last batch.
	closing bool
	sectors []byte
}

// createTail makes an empty segment, durably.
func (d Dir) createTail(n number) (*tail, error) {
	file, err := d.FS.Create(d.segmentPath(n))
	if err != nil {
		return nil, err
	}
	t := &tail{number: n, file: file, end: headerSize, size: headerSize}
	header := make([]byte, headerSize)
	for slot := range 2 {
		copy(header[slot*sectorSize:], n.markSector(slot, mark{end: headerSize}))
	}
	if err = t.writeAndSync(header, 0); err == nil {
		err = d.FS.SyncDir(d.Path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return t, nil
}

// reopenTail makes all that was read from a segment durable, and cuts off a torn write, whose
// sectors could otherwise complete a later one.
//
// What no sync is known to have covered is written again: after a failed sync, Linux still serves
// the data from its cache, but no later sync writes it.
func (d Dir) reopenTail(n number, segment []byte, p parsed) (*tail, error) {
	if p.end > p.mark.end && disk.CheckRoom(d.FS, d.Path, 2*int64(p.end)) == nil {
		return d.replaceTail(n, segment, p)
	}
	t, err := d.openTail(n, p)
	if err != nil {
		return nil, err
	}
	p.mark.closing = p.mark.closing && t.closing // If its batch was torn, the segment goes on.
	if err = errors.Join(t.rewriteMarks(p), t.file.Truncate(int64(p.end))); err == nil {
		err = t.writeAndSync(segment[p.mark.end:p.end], p.mark.end)
	}
	if err == nil && p.end > p.mark.end {
		err = t.advanceMark()
	}
	if err == nil && p.end == headerSize && len(segment) > headerSize {
		err = t.vouch()
	}
	if err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	return t, nil
}

// replaceTail is reopenTail by way of a copy. A batch beyond the mark may have been acknowledged, and a
// power cut while it is written in place would leave it looking torn.
func (d Dir) replaceTail(n number, segment []byte, p parsed) (*tail, error) {
	if err := disk.WriteFile(d.FS, d.segmentPath(n), bytes.NewReader(segment[:p.end])); err != nil {
		return nil, err
	}
	t, err := d.openTail(n, p)
	if err != nil {
		return nil, err
	}
	if err := t.advanceMark(); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	return t, nil
}

func (d Dir) openTail(n number, p parsed) (*tail, error) {
	file, err := d.FS.Open(d.segmentPath(n))
	return &tail{number: n, file: file, end: p.end, size: p.end, slot: p.slot, closing: p.sealed()}, err
}

// rewriteMarks leaves alone the marks of an empty segment, which no batch could stand in for.
func (t *tail) rewriteMarks(p parsed) error {
	switch {
	case p.unmarked:
		return errors.Join(t.writeMark(p.mark), t.advanceMark())
	case p.end > headerSize:
		return t.writeMark(p.mark)
	}
	return nil
}

// append makes a batch durable. A small one that makes the file grow also writes zeros ahead, so
// that the next ones are overwrites, whose syncs do not wait for the file system's journal.
func (t *tail) append(batch []byte, page, ahead int) error {
	t.sectors = t.number.pad(t.number.appendSectors(t.sectors[:0], t.end, batch), t.end, page)
	end := t.end + len(t.sectors)
	if end > t.size && len(t.sectors) < ahead/4 {
		t.sectors = append(t.sectors, make([]byte, ahead)...)
	}
	if err := t.writeAndSync(t.sectors, t.end); err != nil {
		return err
	}
	t.end, t.size = end, max(t.size, t.end+len(t.sectors))
	return t.advanceMark()
}

// advanceMark records a sync that has just returned. The mark becomes durable with the next one, or
// when the kernel writes it back. Sent along with its batch, it could reach the disk first, and a
// torn write would look like damage.
//
// No sync follows a segment's last batch. A power cut could then spoil the page of the marks, and lose the seal.
func (t *tail) advanceMark() error {
	if t.closing {
		return nil
	}
	t.slot ^= 1
	return t.writeMark(mark{end: t.end})
}

// announceLast makes the next batch seal the segment, with no sync but its own.
func (t *tail) announceLast() error {
	t.closing = true
	return t.writeMark(mark{end: t.end, closing: true})
}

// vouch makes an empty segment grow, which says that the last batch of the one before it was synced. It stands
// in for that batch's mark, and like a mark it becomes durable later.
func (t *tail) vouch() error {
	_, err := t.file.WriteAt(make([]byte, sectorSize), headerSize)
	return err
}

// seal says durably that the next segment exists, so that its loss will be noticed.
func (t *tail) seal() error {
	if err := t.writeMark(mark{end: t.end, sealed: true}); err != nil {
		return err
	}
	return t.file.Sync()
}

func (t *tail) writeMark(m mark) error {
	_, err := t.file.WriteAt(t.number.markSector(t.slot, m), int64(t.slot*sectorSize))
	return err
}

func (t *tail) writeAndSync(data []byte, offset int) error {
	if _, err := t.file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return t.file.Sync()
}
