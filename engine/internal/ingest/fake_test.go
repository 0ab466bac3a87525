package ingest

import (
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/executor"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

type fakeNode = enginetest.Node[*Service, *query.Service, *executor.Executor]

func newFakeNode() *fakeNode {
	n := enginetest.New(New, query.New, executor.New)
	n.Unversioned = false
	return n
}
