package ingest

import (
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/txn"
)

// progress follows which writes of a flush have all of their files in the bucket. It does no I/O.
type progress struct {
	// waiting counts the uploads that each write still needs. It holds neither those that are ready nor those left out.
	waiting map[*txn.Write]int
	ready   int
	leftOut map[*txn.Write]error
	// bytes is the size of the files that have not ended.
	bytes int
	// failing counts the files that have failed since the last that was stored.
	failing int
}

func newProgress(objects []tableObject, uploads map[string]*upload, writes []write) *progress {
	p := &progress{waiting: map[*txn.Write]int{}, leftOut: map[*txn.Write]error{}}
	for _, object := range objects {
		u := uploads[object.table]
		if u.left++; u.left == 1 {
			for _, w := range u.writes {
				p.waiting[w.Write]++
			}
		}
		p.bytes += len(object.Body)
	}
	p.ready = len(writes) - len(p.waiting)
	return p
}

func (p *progress) unready() int { return len(p.waiting) }

// wants reports whether an upload is still needed as it is. Once one of its writes is left out, the others must have a
// new one, and so have nothing more to wait for in this.
func (p *progress) wants(u *upload) bool {
	if slices.ContainsFunc(u.writes, func(w write) bool { return p.leftOut[w.Write] != nil }) {
		p.settle(u, errSkipped)
	}
	return u.failure == nil
}

// note takes the end of one file's upload. If a whole round has failed, the store is down, and the rest are not tried.
func (p *progress) note(u *upload, s sent) {
	u.files, p.bytes = append(u.files, s.file), p.bytes-len(s.object.Body)
	if s.err == nil {
		if p.failing, u.left = 0, u.left-1; u.left == 0 {
			p.settle(u, nil)
		}
		return
	}
	failure := fmt.Errorf("nothing was written: uploading to the bucket: %w", s.err)
	for _, w := range u.writes {
		if u.failure == nil {
			p.leaveOut(w.Write, failure)
		}
	}
	p.settle(u, failure)
	if p.failing++; p.failing >= parallelUploads {
		p.leaveOutUnready(failure)
	}
}

// settle ends the wait for an upload.
func (p *progress) settle(u *upload, failure error) {
	if u.failure != nil {
		return
	}
	u.failure = failure
	for _, w := range u.writes {
		if left, waits := p.waiting[w.Write]; left > 1 {
			p.waiting[w.Write]--
		} else if waits {
			delete(p.waiting, w.Write)
			p.ready++
		}
	}
}

func (p *progress) leaveOut(w *txn.Write, reason error) {
	if _, waits := p.waiting[w]; waits {
		delete(p.waiting, w)
		p.leftOut[w] = reason
	}
}

func (p *progress) leaveOutUnready(reason error) {
	for w := range p.waiting {
		p.leaveOut(w, reason)
	}
}
