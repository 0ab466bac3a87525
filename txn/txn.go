// Package txn saves a database's writes so that one which lands late undoes nothing.
//
// A client that gives up on a write usually sends its rows again, and may then correct or delete them. Its
// first attempt may still be on its way. So a write takes its place in the log before it is uploaded: it
// reserves an index, which is above all that was answered before, and is committed only if its client is still
// there afterwards. Whatever the client does once it has hung up has a higher index, and wins. A hang-up can be
// hidden, as by a proxy, so the index must also be reserved before the client can have given up: see [Patience].
//
// A handler gets a [Write] from Node.BeginWrite, and calls [Write.Commit]. A database that puts the rows of
// several requests into one file calls [CommitAll] in its place.
package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Timeout is how long after its arrival a write can be saved, by the cluster's clock. It is shorter than the
// 20 s after which InfluxDB's clients give up.
const Timeout = 15 * time.Second

var (
	// ErrInDoubt marks the only error after which a write may have been saved.
	ErrInDoubt = errors.New("the write may or may not have been saved")
	// ErrRefused marks a refusal by the log, whose *model.Refusal it wraps. That need not be the client's fault,
	// whatever its reason: the cluster may be halted.
	ErrRefused = errors.New("nothing was written")
	// ErrAbandoned says that the client hung up in time to stop the write.
	ErrAbandoned = errors.New("nothing was written: the client left")
	// ErrTooLate says that the write's Timeout has passed.
	ErrTooLate = fmt.Errorf("nothing was written: the write could not be saved within %v", Timeout)
	// ErrHeldUp says that the write has waited through a pause of its node. It may be sent again.
	ErrHeldUp = errors.New("nothing was written: the write has waited through a pause of this node, so send it again")
	// ErrOvertaken says that both a final delete and one that can be undone have come during the write. It may be sent again.
	ErrOvertaken = errors.New("nothing was written: deletes have overtaken the write, so send it again")
	// ErrNotTogether is for a Build to say that its writes cannot share a change. They are then tried in halves.
	ErrNotTogether = errors.New("the writes cannot share a change")
)

// LeftOut is for a Build to say why some of its writes cannot be saved with the others, which are then built again with
// the same Version. A write whose error is ErrNotTogether is tried in another change, and any other gets its error.
type LeftOut map[*Write]error

func (l LeftOut) Error() string { return fmt.Sprintf("%d writes were left out", len(l)) }

// Build uploads the files of a draft, and returns the change that adds them. It needs no ID, NotAfter or AsOf.
// A change with no file says that no row is left.
//
// Build is called again if a client leaves early, or a delete overtakes the write. It must then use new files, unless
// they would hold the same rows with the same Version. The sweep removes those that are never committed.
// A panic fails only the writes that cause it.
type Build func(context.Context, Draft) (model.Change, error)

// Draft says what a change is to hold.
type Draft struct {
	// Version ranks the rows among all others, and no other change has it. A format in which rows overwrite
	// each other must store it with them: the highest wins.
	Version uint64
	// Writes holds the positions, among those given to CommitAll, of the writes whose rows are wanted.
	Writes []int
	// Deletes holds, by table, those that have overtaken the writes. The rows that they hide must be left out.
	Deletes map[string][]model.Delete
}

// Hides reports whether a delete has taken a row. The function is as in model.File.Hides.
func (d *Draft) Hides(table, shard string, time int64, tag func(key string) string) bool {
	return d.HidesWith(table, shard, model.Row{Time: time, Tag: tag})
}

// HidesWith is Hides for a database whose deletes may have a spec.
func (d *Draft) HidesWith(table, shard string, row model.Row) bool {
	return row.TakenByAny(d.Deletes[table], shard)
}

// Log is the part of a *keelson.Node that a write uses.
type Log interface {
	Now() time.Time
	Reserve(context.Context) (uint64, error)
	Commit(context.Context, model.Change) (model.Position, error)
	DeletesAfter(ctx context.Context, index uint64) (deletes map[string][]model.Delete, through uint64, err error)
}

// Client is the sender of a write.
type Client struct {
	// Context ends when it hangs up.
	Context context.Context
	// Arrived is the earliest time, by the cluster's clock, at which its request can have reached a node.
	Arrived time.Time
	// Deadline is the earliest time, by that clock, at which it may give up. Zero stands for Patience after Arrived.
	Deadline time.Time
	// Recheck is set if another node has passed the request on. It returns nil if that node still sees the client.
	Recheck func(context.Context) error
	// HeldUp may be nil. It reports whether the node has stood still for so long that the client may have given up unseen.
	HeldUp func() bool
}

// Write is one request's write. Once it has been refused it may be committed again, with other rows.
type Write struct {
	log      Log
	client   Client
	deadline deadline
	// part is the place of one that Split has made.
	part *place
	// questions carries the calls of Recheck to Wait, since only the request's own goroutine may make them.
	questions chan func()
	outcome   chan error
}

// Begin is Node.BeginWrite for a write that did not come by HTTP, or for a stand-in of a node.
func Begin(log Log, client Client) *Write {
	return &Write{log: log, client: client, deadline: deadlineOf(client, log.Now()), questions: make(chan func()), outcome: make(chan error, 1)}
}

// Commit saves the write by itself. Call it from the request's handler.
func (w *Write) Commit(build Build) error {
	go CommitAll([]*Write{w}, build)
	return w.Wait()
}

// Wait returns the outcome of a write that is given to CommitAll. Call it from the request's handler, even
// after the client has left.
func (w *Write) Wait() error {
	for {
		select {
		case ask := <-w.questions:
			ask()
		case err := <-w.outcome:
			return err
		}
	}
}

// unwanted returns the reason for which the write may no longer be saved, if there is one.
func (w *Write) unwanted(now time.Time) error {
	switch {
	case w.client.Context.Err() != nil:
		return ErrAbandoned
	case w.tooLate(now) != nil:
		return ErrTooLate
	case w.client.HeldUp != nil && w.client.HeldUp():
		return ErrHeldUp
	}
	return nil
}

func (w *Write) tooLate(now time.Time) error {
	if now.Sub(w.client.Arrived) > Timeout {
		return ErrTooLate
	}
	return nil
}
