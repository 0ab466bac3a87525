package query

import (
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/executor"
	"github.com/tidewell-grid/keelson/engine/internal/ingest"
)

type fakeNode = enginetest.Node[*ingest.Service, *Service, *executor.Executor]

func newFakeNode() *fakeNode { return enginetest.New(ingest.New, New, executor.New) }
