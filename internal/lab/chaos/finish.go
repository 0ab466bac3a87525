package chaos

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// surveySpan is how much of a raw table one closing query reads.
const surveySpan = 20 * time.Second

var linearizable = model.Freshness{Linearizable: true}

// Finish stops the load, waits for the cluster to catch up, reads everything back, closes the
// stage and checks the record. All faults must have ended.
func (s *Stage) Finish() Report {
	s.AwaitReady(s.core...)
	s.stopLoad()
	s.record(func(h *promise.History) { h.Load.End = time.Now() })
	s.clients.Wait()
	s.say("the load has stopped; waiting for maintenance to catch up")
	s.readBackAll() // now too, in case maintenance never does
	s.Await("maintenance has caught up", s.survey)
	s.readBackAll()
	failure := s.Err()
	s.Close()

	s.mu.Lock()
	defer s.mu.Unlock()
	h := &s.history
	h.Roles = map[string]model.Role{}
	for _, n := range s.Nodes() {
		h.Roles[n.Name] = n.Role
	}
	report := summarize(h)
	report.Seed, report.Terms = s.config.Seed, s.seen.terms
	if failure != nil {
		report.Failure = failure.Error()
	}
	if path := filepath.Join(s.config.Dir, "history.json"); report.Err() != nil && saveHistory(h, path) == nil {
		report.Evidence = path
	}
	return report
}

// survey records the final state of the engine's tables, and says what maintenance still owes.
func (s *Stage) survey(ctx context.Context) error {
	s.Sleep(rollupWindow / 4)
	n := s.anyNode(model.Reader, model.Writer)
	var final promise.Final
	before, err := s.engineFiles(ctx, n)
	if err != nil {
		return err
	}
	if final.Objects, err = s.objects(ctx); err != nil {
		return err
	}
	after, err := s.engineFiles(ctx, n)
	if err != nil {
		return err
	}
	for id, f := range after {
		if _, both := before[id]; both {
			final.Live = append(final.Live, f)
		}
	}
	for _, into := range rollups {
		q, err := s.query(ctx, n, into, s.writtenSpan(), rollupWindow, linearizable)
		if err != nil {
			return err
		}
		final.Rollups = append(final.Rollups, q)
	}
	s.record(func(h *promise.History) { h.Final = final; err = promise.CaughtUp(h) })
	return err
}

// writtenSpan covers all that the load wrote.
func (s *Stage) writtenSpan() model.Span {
	load := s.history.Load // no longer changes
	return model.Span{Min: load.Start.Add(-maxLateness - rollupWindow).UnixNano(), Max: load.End.Add(rollupWindow).UnixNano()}
}

func (s *Stage) engineFiles(ctx context.Context, n *local.Node) (map[model.ID]model.File, error) {
	all := map[model.ID]model.File{}
	for _, table := range engineTables() {
		_, listed, err := s.list(ctx, n, table, linearizable, 0)
		if err != nil {
			return nil, err
		}
		files, err := api.ParseFiles("files", listed)
		if err != nil {
			return nil, err
		}
		for _, f := range files {
			all[f.ID] = f
		}
	}
	return all, nil
}

// objects lists the bucket, past the proxies.
func (s *Stage) objects(ctx context.Context) (map[string]int64, error) {
	store, err := bucket.Open(ctx, bucket.Config{
		URL: s.Store.Location(), Endpoint: s.Store.URL,
		Credentials: bucket.Credentials{AccessKeyID: s.Store.AccessKey, SecretAccessKey: s.Store.SecretKey},
	})
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for object, err := range bucket.Objects(ctx, store, "") {
		if err != nil {
			return nil, err
		}
		sizes[object.Key] = object.Size
	}
	return sizes, nil
}

func (s *Stage) readBackAll() {
	for _, n := range s.core {
		s.Await(n.Name+" answers", func(ctx context.Context) error { return s.readBack(ctx, n) })
	}
}

// readBack records a node's own copy of every ledger and run, and a reader's of every point.
func (s *Stage) readBack(ctx context.Context, n *local.Node) error {
	for _, table := range ledgers {
		l, _, err := s.list(ctx, n, table, linearizable, 0)
		if err != nil {
			return err
		}
		s.record(func(h *promise.History) { h.Final.Listings = append(h.Final.Listings, l) })
	}
	for span := s.writtenSpan(); n.Role == model.Reader && span.Min <= span.Max; span.Min += int64(surveySpan) {
		for table := range rollups {
			part := model.Span{Min: span.Min, Max: span.Min + int64(surveySpan) - 1}
			if _, err := s.query(ctx, n, table, part, resolution, linearizable); err != nil {
				return err
			}
		}
	}
	return s.observeRuns(ctx, n)
}
