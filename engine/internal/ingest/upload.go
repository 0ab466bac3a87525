package ingest

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

const (
	// Writes that are ready wait for the uploads of others while those make progress. They wait stragglerPatience for the
	// next one to end, beyond the time of the last and the time for its bytes at stragglerRate a second.
	stragglerPatience = 2 * time.Second
	stragglerRate     = 512 << 10
)

// errSkipped ends an upload that is no longer needed as it is, since one of its writes has failed.
var errSkipped = errors.New("the upload was given up")

// upload is the files that hold some writes' points of one table.
type upload struct {
	content uploadContent
	writes  []write
	// files holds those that have been sent. One that has failed may have been stored all the same.
	files []model.File
	// left counts the files that are not stored yet.
	left int
	// failure is set if some never will be.
	failure error
}

// uploadContent tells the uploads of one table apart. With one version, writes and rows only ever drop out.
type uploadContent struct {
	version      uint64
	writes, rows int
	origin       string
}

// uploads holds those with the points of one write.
type uploads struct {
	// current holds by table those of its last change, which alone can have been committed.
	current map[string]*upload
}

// uploader sends files to the bucket. The node's queue paces them and repeats them.
type uploader struct {
	catalog host.Catalog
	objects host.Uploader
	rounds  rounds
	lane    *lane
	// unsent counts the files that have been encoded, and have yet to enter that queue.
	unsent atomic.Int64
	// flushes counts those that have got this far.
	flushes atomic.Int64
}

var errUploadPanicked = errors.New("the upload panicked")

// sent is the end of one file's upload.
type sent struct {
	object tableObject
	file   model.File
	err    error
}

// sendAll uploads the objects of some tables for some writes. It returns why each write that cannot be saved with the
// rest is left out, so that a table whose uploads fail or hang costs only the writes that have points in it.
func (u *uploader) sendAll(ctx context.Context, objects []tableObject, uploads map[string]*upload, writes []write) map[*txn.Write]error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	p := newProgress(objects, uploads, writes)
	u.unsent.Add(int64(len(objects)))
	u.flushes.Add(1)
	ended, underWay, parallel := make(chan sent), 0, u.rounds.parallel(len(objects))
	for len(objects) > 0 || underWay > 0 {
		for ; len(objects) > 0 && underWay < parallel; objects = objects[1:] {
			object := objects[0]
			if u.unsent.Add(-1); p.wants(uploads[object.table]) {
				underWay++
				tasks.Go(func() {
					s := sent{object: object, err: errUploadPanicked}
					defer func() { ended <- s }()
					s = u.send(ctx, object)
				})
			}
		}
		var straggling <-chan time.Time
		if p.ready > 0 && len(objects) == 0 {
			straggling = time.After(stragglerPatience + time.Duration(u.rounds.last.Load()) + time.Duration(p.bytes)*time.Second/stragglerRate)
		}
		if underWay > 0 {
			select {
			case s := <-ended:
				underWay--
				p.note(uploads[s.object.table], s)
			case <-straggling:
				p.leaveOutUnready(txn.ErrNotTogether)
			}
		}
		if p.unready() == 0 {
			giveUp()
		}
	}
	return p.leftOut
}

func (u *uploader) send(ctx context.Context, object tableObject) sent {
	id := model.NewIDAt(u.catalog.Now())
	file := object.File(id, host.ObjectKey(u.catalog, object.table, id), object.table)
	file.Striping, file.Gaps = model.Striping{Tag: object.stripeTag, Stripes: object.Stripes}, object.gaps
	if object.unsynced {
		file.Key = model.Unsynced{Table: file.Table, Span: file.Span}.Mark(file.Key)
	}
	if object.weight == flooding {
		return sent{object, file, u.lane.pass(ctx, len(object.Body), func() error { return u.put(model.WithTurn(ctx, floodTurn), file.Key, object) })}
	}
	return sent{object, file, u.put(ctx, file.Key, object)}
}

func (u *uploader) put(ctx context.Context, key string, object tableObject) error {
	began := time.Now()
	if err := u.objects.Upload(ctx, key, object.Body); err != nil {
		return err
	}
	took := time.Since(began)
	u.rounds.last.Store(int64(took))
	if object.weight == light {
		u.lane.noteLight(took)
	}
	return nil
}
