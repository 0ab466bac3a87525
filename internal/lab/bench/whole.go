package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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

// awaitWhole returns when a reader first listed files that count all of a window, whose points must
// have been saved. The query that proves it is not part of the time. After an error, it is the present.
func (r *run) awaitWhole(ctx context.Context, table string, want *sums) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	fail := func(err error) (time.Time, error) {
		return time.Now(), fmt.Errorf("%s is not whole in %v: %w", table, want.span, err)
	}
	var asked []model.File
	for began := time.Now(); ; machine.Sleep(ctx, max(listEvery, time.Since(began)/100)) {
		files, _, err := r.files(ctx, table, want.span, 0)
		if err != nil {
			return fail(err)
		}
		if slices.EqualFunc(files, asked, sameFile) {
			continue
		}
		listed := time.Now()
		whole, index, err := r.counts(ctx, table, want)
		if err != nil {
			return fail(err)
		}
		if asked = files; !whole {
			continue
		}
		if files, _, err = r.files(ctx, table, want.span, index); err != nil {
			return fail(err)
		}
		if !slices.EqualFunc(files, asked, sameFile) { // The query may have read these.
			listed = time.Now()
		}
		return listed, nil
	}
}

func sameFile(a, b model.File) bool {
	return a.ID == b.ID && len(a.PendingDeletes) == len(b.PendingDeletes)
}

// counts reports whether a window has as many points as it should, or the cluster says that it is whole.
func (r *run) counts(ctx context.Context, table string, want *sums) (whole bool, index uint64, err error) {
	answer, err := r.query(ctx, question{}.request(table, want))
	if err != nil {
		return false, 0, err
	}
	claimed := answer.WholeUntil != nil && answer.WholeUntil.AsTime().After(time.Unix(0, want.span.Max))
	return claimed || len(answer.Rows) == 1 && answer.Rows[0].Count == uint64(want.lines()), answer.Read.GetIndex(), nil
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
		if refusal, ok := errors.AsType[*model.Refusal](err); ok && strings.Contains(refusal.Message, "this version does not know") {
			q.byTurbine, q.bySensor = false, false // A release before groupBy can give only totals.
			answer, err = r.query(ctx, q.request(table, want))
		}
		if err != nil {
			return fmt.Errorf("check %s in %v: %w", table, want.span, err)
		}
		want.judge(r.verdicts, table, q, answer.Rows)
	}
	return nil
}
