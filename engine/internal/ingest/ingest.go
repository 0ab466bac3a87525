// Package ingest takes InfluxDB line protocol over HTTP, gathers it into flushes, uploads their files and
// commits them.
package ingest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// bodyTimeout keeps a stalled client from holding on to the buffer.
const bodyTimeout = time.Minute

// Service serves InfluxDB's write endpoints. Its clients never send a request again after a 4xx, so
// the good lines of one are saved, together, before the others are named.
type Service struct {
	catalog    host.Catalog
	memory     model.Memory
	room       *room
	queue      *flushQueue
	deposits   deposits
	discards   discards
	locks      scopeLocks
	stragglers stragglers
}

// New returns a service that commits to the catalog what it has uploaded.
func New(c host.Catalog, objects host.Uploader) *Service {
	r := newRoom(c.Resources().Cores(model.IngestWork), c.RollupsLag)
	return &Service{
		catalog: c, memory: c.Resources().Memory(model.IngestMemory), room: r,
		queue: newFlushQueue(newFlusher(c, objects, r)), discards: discards{cores: r.cores},
	}
}

// Handlers returns the write endpoints by path.
func (in *Service) Handlers() map[string]http.Handler {
	handlers := map[string]http.Handler{}
	for _, d := range []*dialect{&version1, &version2, &version3} {
		handlers[d.path] = in.handler(d)
	}
	return handlers
}

func (in *Service) handler(d *dialect) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // fails only on a closed connection
		o, err := d.options(r.URL.RawQuery)
		if err == nil {
			_, err = txn.StatedDeadline(r.Header)
		}
		if err == nil {
			err = in.write(w, r, o)
		}
		if err != nil {
			in.discards.finish(r, err) // The deadline bounds this.
			noteFailure(r.Context(), d.failureOf(err))
			d.writeError(w, err)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}

func (in *Service) write(w http.ResponseWriter, r *http.Request, o options) (err error) {
	if in.catalog.Overloaded() {
		return model.Refuse(model.Overloaded, "this writer is overloaded")
	}
	if policy := in.catalog.Policy(""); policy.Stale {
		return errors.New("nothing was written: this writer has not caught up with a majority of the writers" + policy.StaleNote)
	}
	admitted, err := in.room.admit(senderOf(r), requestBytes+min(max(r.ContentLength, 0), maxBodyBytes))
	if err != nil {
		return err
	}
	defer func() { in.discharge(admitted, err) }()
	makeWay := func() { in.stragglers.makeWay(admitted.sender, in.memory.Size()/2) }
	lack := tasks.After(lackTime, makeWay)
	held := openAccount(r, admitted.turnsAt(in.memory), &in.deposits)
	lack.Stop()
	defer func() {
		if held.close(); errors.Is(err, errBufferFull) { // It had its deposit, and will be sent again.
			makeWay()
		}
	}()
	arrived := in.stragglers.watch(admitted.sender, held, func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) })
	body, err := readBody(r, held)
	if arrived() {
		return errStraggled
	}
	if err != nil {
		return err
	}
	begun := in.catalog.BeginWrite(r) // Its deadline runs while it waits for a core.
	if err := admitted.arrive(requestBytes + body.sent); err != nil {
		return err
	}
	if err := in.saveWhole(r.Context(), begun, admitted, body, o); !errors.Is(err, errNeedsParts) {
		return err
	}
	return in.saveInParts(r.Context(), begun, admitted, body, o)
}

// discharge tells the room of a write's outcome.
func (in *Service) discharge(admitted *ticket, outcome error) {
	lines, _ := errors.AsType[*linesError](outcome)
	admitted.end(outcome == nil || lines != nil && lines.saved > 0)
	if errors.Is(outcome, txn.ErrHeldUp) { // What was slow has waited through a freeze, after which all the cores are back.
		in.room.forget()
	}
}

// text is the lines of a request, whole or in parts.
type text interface {
	// read finds what would become of them.
	read(*points.Parser) (points.Batch, error)
	// save follows a read, and returns what has become of them.
	save(*points.Parser, points.Batch, options) (points.Batch, error)
}

// saveLines reads the text again if the catalog refuses its points. A policy may have changed since
// they passed the door, and that must cost only the lines which it turns away.
func (in *Service) saveLines(client context.Context, lines text, o options) (outcome error) {
	parser, read := points.Parser{Precision: o.precision, Version1: o.version1}, time.Now()
	parser.Abandoned = func() error { return context.Cause(client) }
	doors := scopedDoors{catalog: in.catalog, scope: model.ScopeOf(client), locks: &in.locks}
	defer func() { doors.end(outcome) }()
	parser.Required, o.shares = doors.scope.Tags, len(doors.scope.Tags) > 0
	parser.Door = func(table string) func(int64) error { return doors.of(table, o) }
	var refusal error
	for tried, current := -1, false; ; {
		batch, err := in.readStamped(client, lines, &parser, read)
		if err != nil {
			return err
		}
		if again, err := doors.fetchNeeded(client); err != nil {
			return err
		} else if again {
			continue
		}
		noteLines(client, batch)
		switch again, err := followExport(batch, &parser, &o); {
		case err != nil:
			return err
		case again:
			continue
		case batch.Closed > 0 && !current:
			if err := in.catchUp(client); err != nil {
				return err
			}
			current = true
			continue
		case batch.Faulty() && (batch.Taken == 0 || !o.partial):
			return &linesError{Batch: batch}
		case batch.Taken == 0:
			return nil
		case batch.Refused <= tried:
			return refusal
		}
		tried = batch.Refused
		batch, refusal = lines.save(&parser, batch, o)
		if refusal == nil && batch.Faulty() {
			return &linesError{batch, batch.Taken}
		}
		if model.ReasonOf(refusal) != model.Precondition {
			return refusal
		}
	}
}

// catchUp returns once this writer's policies are as new as the request. The log catches a line that an
// old policy has let through, but one that it has turned away would never be sent again.
func (in *Service) catchUp(client context.Context) error {
	if _, err := in.catalog.State(client, model.Freshness{Linearizable: true}); err != nil {
		return fmt.Errorf("nothing was written: this writer cannot tell whether its policies are current: %w", err)
	}
	return nil
}

// readStamped reads the text again if it has a line with no timestamp, and the cluster's time was not known.
func (in *Service) readStamped(client context.Context, lines text, parser *points.Parser, read time.Time) (points.Batch, error) {
	var known bool
	parser.Now, known = stampOf(in.catalog, read)
	batch, err := lines.read(parser)
	if err != nil || !batch.Untimed || known {
		return batch, err
	}
	if parser.Now, err = awaitStamp(client, in.catalog, read); err != nil {
		return batch, err
	}
	return lines.read(parser)
}

// awaitCore gives up only once the write could no longer have its place.
func awaitCore(client context.Context, turn *cores.Turn) error {
	waiting, cancel := cores.Patience(client, txn.Patience)
	defer cancel()
	return turn.Begin(waiting)
}
