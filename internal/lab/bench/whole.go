package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// listEvery is the pace at which a reader is asked whether a window has landed.
	listEvery = 5 * time.Millisecond
	// maxRows is the most that a query returns.
	maxRows = 200_000
)

func (r *run) query(ctx context.Context, request *api.QueryRequest) (answer *api.QueryResponse, err error) {
	err = r.callAny(ctx, r.readers, func(ctx context.Context, reader *keelsonNode) error {
		reply, err := reader.queries.Query(ctx, connect.NewRequest(request))
		if err == nil {
			answer = reply.Msg
		}
		return finalIfRefused(err)
	})
	return answer, err
}

func (r *run) files(ctx context.Context, table string, span model.Span, minIndex uint64) (files []model.File, index uint64, err error) {
	err = r.callAny(ctx, r.readers, func(ctx context.Context, reader *keelsonNode) (err error) {
		files, index, err = reader.List(ctx, model.Selection{Table: table, Span: span}, minIndex)
		return err
	})
	return files, index, err
}

// awaitWhole returns when a reader first listed a window as whole, and an index at which it was. Its points must have
// been saved. After an error, the time is the present.
func (r *run) awaitWhole(ctx context.Context, table string, want *sums) (time.Time, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	whole := func(page *api.ListFilesResponse) bool {
		return page.GetWholeUntil().AsTime().After(time.Unix(0, want.span.Max))
	}
	for began := time.Now(); ; machine.Sleep(ctx, max(listEvery, time.Since(began)/100)) {
		seen, err := r.firstPage(ctx, table, want.span, model.Freshness{})
		listed, current := time.Now(), seen
		if whole(seen) { // The reader may not have known of the last points yet.
			current, err = r.firstPage(ctx, table, want.span, model.Freshness{Linearizable: true})
		}
		if err != nil {
			return time.Now(), 0, fmt.Errorf("%s is not whole in %v: %w", table, want.span, err)
		}
		if !slices.EqualFunc(seen.Files, current.Files, func(a, b *api.File) bool { return a.Id == b.Id }) {
			listed = time.Now()
		}
		if whole(current) {
			return listed, current.Read.GetIndex(), nil
		}
	}
}

func (r *run) firstPage(ctx context.Context, table string, span model.Span, fresh model.Freshness) (page *api.ListFilesResponse, err error) {
	request := api.ListFilesRequestOf(model.Selection{Table: table, Span: span}, fresh)
	err = r.callAny(ctx, r.readers, func(ctx context.Context, reader *keelsonNode) error {
		reply, err := reader.catalog.ListFiles(ctx, connect.NewRequest(request))
		if err == nil {
			page = reply.Msg
		}
		return finalIfRefused(err)
	})
	return page, err
}

// check judges the count, sum, minimum and maximum of every field of every series in a window. If
// those are too many for an answer, it judges every turbine's, and the series of a random site.
func (r *run) check(ctx context.Context, table string, want *sums) error {
	var questions []question
	for field := range want.shape.Fields {
		site := turbines.Site(rand.IntN(want.series() / want.shape.Sensors))
		questions = append(questions, question{field: field, byTurbine: true, bySensor: want.series() <= maxRows})
		if want.series() > maxRows {
			questions = append(questions, question{field: field, site: site, byTurbine: true, bySensor: true})
		}
	}
	for _, q := range questions {
		answer, err := r.query(ctx, q.request(table, want))
		if err != nil {
			return fmt.Errorf("check %s in %v: %w", table, want.span, err)
		}
		want.judge(r.verdicts, table, q, answer.Rows)
	}
	return nil
}
