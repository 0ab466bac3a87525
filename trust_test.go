package keelson_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

type windOnly struct{ counting }

func (windOnly) Owns(file model.File) bool { return file.Table == "wind" }

// merging is an executor that merges whatever it is offered.
type merging struct{ counting }

func (merging) Pick(_ time.Time, candidates []model.File) []model.File { return candidates }

func (merging) Rewrite(_ context.Context, _ model.Objects, inputs []model.File) (model.Output, error) {
	return model.Output{Body: []byte("merged"), Span: inputs[0].Span, Rows: uint64(len(inputs))}, nil
}

func TestStatusNamesATableWhoseMergesNoWriterCanCheckUntilItsCompactorsAreTrusted(t *testing.T) {
	need.Long(t)
	m := startMaintained(t, windOnly{}, windOnly{}, windOnly{})
	config := loneWriter()
	config.Name, config.Role, config.Bucket, config.ExpectWriters = "c0", model.Compactor, m.bucket, 0
	compactor, err := keelson.Open(t.Context(), config)
	check(err)
	stopped := make(chan error)
	go func() { stopped <- compactor.Run(t.Context(), merging{}) }()
	t.Cleanup(func() { check(<-stopped) })
	at := time.Now()
	m.add("solar", at)
	m.add("solar", at)

	named := func() bool {
		status, err := m.Cluster.GetStatus(t.Context(), connect.NewRequest(&api.GetStatusRequest{}))
		check(err)
		return slices.ContainsFunc(status.Msg.Problems, func(p *api.Problem) bool { return p.Kind == "merges_refused" })
	}
	m.until("status names the table", named)
	if files := len(m.rows("solar")); files != 2 {
		t.Fatalf("the table has %d files", files)
	}
	_, err = m.Maintenance.TrustCompactors(t.Context(), connect.NewRequest(&api.TrustCompactorsRequest{Id: model.NewID().String(), Table: "solar"}))
	check(err)
	m.until("the merge lands, and status is quiet", func() bool { return len(m.rows("solar")) == 1 && !named() })
}
