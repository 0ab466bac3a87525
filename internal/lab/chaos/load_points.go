package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

// The tables that are fed by line protocol.
const (
	lasting  = "lasting"  // rolled up, and deleted from
	expiring = "expiring" // rolled up, and kept for a few seconds
	archive  = "archive"  // left to the scenarios
)

var rollups = map[string]string{lasting: "lasting_rollup", expiring: "expiring_rollup"}

const (
	rollupWindow = 2 * time.Second
	keepExpiring = 10 * time.Second
	// maxLateness makes some writes revise a rollup, and some arrive expired.
	maxLateness = 12 * time.Second
	// Points lie on a grid of resolution. A point's time names its series, so two writes that
	// overlap in time write the same points.
	resolution               = time.Millisecond
	seriesCount, batchPoints = 4, 10
	seriesTag, field         = "turbine", "power"
)

func (s *Stage) maintenance(n *local.Node) api.MaintenanceServiceClient {
	return api.NewMaintenanceServiceClient(s.http, n.URL())
}

func (s *Stage) setPolicies() error {
	for table, into := range rollups {
		request := &api.SetRollupRequest{
			Id: model.NewID().String(), Table: table, Into: into,
			Window: durationpb.New(rollupWindow), Delay: durationpb.New(rollupWindow / 4),
		}
		s.insist("the rollup is set", func(ctx context.Context, n *local.Node) (model.Position, error) {
			reply, err := call(ctx, s.maintenance(n).SetRollup, request)
			return model.Position{Index: reply.GetIndex()}, err
		})
	}
	s.setRetention(expiring, keepExpiring)
	return s.Err()
}

func (s *Stage) setRetention(table string, keep time.Duration) {
	request := &api.SetRetentionRequest{Id: model.NewID().String(), Table: table, Keep: durationpb.New(keep)}
	attempts := s.insist("the retention is set", func(ctx context.Context, n *local.Node) (model.Position, error) {
		reply, err := call(ctx, s.maintenance(n).SetRetention, request)
		return model.Position{Index: reply.GetIndex()}, err
	})
	s.record(func(h *promise.History) {
		h.Retentions = append(h.Retentions, promise.Retention{Table: table, Keep: keep, Attempts: attempts})
	})
}

// insist resends a change until it is saved.
func (s *Stage) insist(what string, send sender, roles ...model.Role) (attempts promise.Attempts) {
	s.Await(what, func(context.Context) error {
		a := s.attempt(s.anyNode(roles...), send)
		if attempts = append(attempts, a); a.Outcome != promise.Saved {
			return errors.New(a.Error)
		}
		return nil
	})
	return attempts
}

func (s *Stage) writePoints() {
	at := time.Now()
	if s.random.IntN(4) == 0 {
		at = at.Add(-between(s.random, 0, maxLateness))
	}
	table, points := pick(s.random, []string{lasting, expiring}), s.batch(at)
	s.recordWrites(table, points, s.submit(s.pointSender(table, points), model.Writer))
}

// save writes a batch of points at a given time, and waits until they are saved.
func (s *Stage) save(table string, at time.Time) {
	points := s.batch(at)
	s.recordWrites(table, points, s.insist("the points are saved", s.pointSender(table, points), model.Writer))
}

// recordWrites keeps each attempt apart, for line protocol has no id: each may be applied.
func (s *Stage) recordWrites(table string, points []promise.Point, attempts promise.Attempts) {
	s.record(func(h *promise.History) {
		for _, a := range attempts {
			h.Writes = append(h.Writes, promise.Write{Table: table, Points: points, Attempt: a})
		}
	})
}

func (s *Stage) batch(from time.Time) []promise.Point {
	points := make([]promise.Point, batchPoints)
	for i := range points {
		slot := from.UnixNano()/int64(resolution) + int64(i)
		points[i] = promise.Point{Time: slot * int64(resolution), Series: int(slot % seriesCount), Value: float64(1 + s.random.IntN(1<<20))}
	}
	return points
}

func (s *Stage) pointSender(table string, points []promise.Point) sender {
	var lines []byte
	for _, p := range points {
		lines = fmt.Appendf(lines, "%s,%s=%d %s=%.0f %d\n", table, seriesTag, p.Series, field, p.Value, p.Time)
	}
	return func(ctx context.Context, n *local.Node) (model.Position, error) {
		return model.Position{}, s.post(ctx, n, lines)
	}
}

// post sends line protocol. An answer that claims to be a refusal is held to it.
func (s *Stage) post(ctx context.Context, n *local.Node, lines []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.URL()+"/api/v2/write", bytes.NewReader(lines))
	if err != nil {
		return err
	}
	reply, err := s.http.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	message, _ := io.ReadAll(reply.Body) // the status decides
	switch code := reply.StatusCode; {
	case code == http.StatusNoContent:
		return nil
	case code == http.StatusTooManyRequests && reply.Header.Get("Retry-After") != "":
		return model.Refuse(model.Overloaded, "%s", message)
	case code/100 == 4:
		return model.Refuse(model.Invalid, "%s: %s", reply.Status, message)
	case bytes.Contains(message, []byte("nothing was written")):
		return model.Refuse(model.Precondition, "%s: %s", reply.Status, message)
	}
	return fmt.Errorf("%s: %s", reply.Status, message)
}

// DeletePoints deletes one series within a span.
func (s *Stage) DeletePoints(span model.Span) {
	d := promise.Delete{Table: lasting, Series: s.random.IntN(seriesCount), Span: span}
	request := &api.DeleteRequest{
		Id: model.NewID().String(), Table: d.Table, MinTime: api.TimeOf(d.Span.Min), MaxTime: api.TimeOf(d.Span.Max),
		Tags: map[string]string{seriesTag: strconv.Itoa(d.Series)},
	}
	d.Attempts = s.submit(func(ctx context.Context, n *local.Node) (model.Position, error) {
		reply, err := call(ctx, s.maintenance(n).Delete, request)
		return model.Position{Index: reply.GetIndex()}, err
	})
	s.record(func(h *promise.History) { h.Deletes = append(h.Deletes, d) })
}

func (s *Stage) recentSpan(length time.Duration) model.Span {
	end := time.Now().Add(length/2 - between(s.random, 0, maxLateness))
	return model.Span{Min: end.Add(-length).UnixNano(), Max: end.UnixNano()}
}

func (s *Stage) queryPoints(ctx context.Context, n *local.Node) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	table, span, every := pick(s.random, []string{lasting, expiring}), s.recentSpan(rollupWindow), resolution
	if s.random.IntN(4) == 0 {
		table, span, every = rollups[table], s.recentSpan(4*rollupWindow), rollupWindow
	}
	_, _ = s.query(ctx, n, table, span, every, s.anyFreshness()) // recorded
}

// query reads and records the rows of a table.
func (s *Stage) query(
	ctx context.Context, n *local.Node, table string, span model.Span, every time.Duration, asked model.Freshness,
) (promise.Query, error) {
	request := &api.QueryRequest{
		Table: table, Field: field, MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max), Every: durationpb.New(every),
		Linearizable: asked.Linearizable, MinIndex: asked.MinIndex,
	}
	if asked.MaxStaleness != nil {
		request.MaxStaleness = durationpb.New(*asked.MaxStaleness)
	}
	q := promise.Query{Span: span}
	var err error
	q.Read = timeRead(n, table, asked, func() (*api.Read, error) {
		var reply *api.QueryResponse
		reply, err = call(ctx, api.NewQueryServiceClient(s.http, n.URL()).Query, request)
		for _, row := range reply.GetRows() {
			q.Rows = append(q.Rows, promise.Row{Time: row.Time.AsTime().UnixNano(), Count: row.Count, Sum: row.Sum})
		}
		return reply.GetRead(), err
	})
	s.record(func(h *promise.History) { h.Queries = append(h.Queries, q) })
	return q, err
}
