package executor

import (
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/ingest"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

type fakeNode = enginetest.Node[*ingest.Service, *query.Service, *Executor]

func newFakeNode() *fakeNode { return enginetest.New(ingest.New, query.New, New) }
