package influx

import (
	"context"
	"net/http"
	"strings"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/model"
)

// allowance is what a caller may spend until its request is parsed. Its right decides that before a byte is read.
type allowance interface {
	// take is told of the request's bytes as they arrive.
	take(bytes int) error
	awaitCore(context.Context) (release func(), err error)
	// admit decides whether a text may be parsed.
	admit(text string, parameters map[string]any) error
}

func (h *handler) demandRead(r *http.Request) error {
	return h.node.Demand(r, model.ReadRight, "a query")
}

func (h *handler) allowanceOf(r *http.Request, held model.Reservation) allowance {
	if denied := h.demandRead(r); denied != nil {
		return &senderAllowance{denied: denied}
	}
	return readerAllowance{h.cores, held}
}

// readerAllowance draws on the node's cores and memory for queries.
type readerAllowance struct {
	cores model.Cores
	held  model.Reservation
}

func (a readerAllowance) take(bytes int) error { return a.grow(int64(bytes) * memoryPerRequestByte) }

func (a readerAllowance) awaitCore(ctx context.Context) (func(), error) {
	waiting, cancel := cores.Patience(ctx, startPatience)
	defer cancel()
	return a.cores.Acquire(waiting)
}

func (a readerAllowance) admit(text string, parameters map[string]any) error {
	bytes, err := weighText(text, parameters)
	if err != nil {
		return err
	}
	return a.grow(bytes)
}

func (a readerAllowance) grow(bytes int64) error {
	if !a.held.Grow(bytes) {
		return errNoMemory
	}
	return nil
}

// maxSenderBytes is ample for CREATE DATABASE, and too little to need a core or memory of the queries'.
const maxSenderBytes = 4 << 10

// senderAllowance is that of a caller who may not read. It lets only a short CREATE DATABASE through, as Telegraf sends.
type senderAllowance struct {
	denied error
	taken  int
}

func (a *senderAllowance) take(bytes int) error {
	a.taken += bytes
	if a.taken > maxSenderBytes {
		return a.denied
	}
	return nil
}

func (*senderAllowance) awaitCore(context.Context) (func(), error) { return func() {}, nil }

func (a *senderAllowance) admit(text string, _ map[string]any) error {
	opening := []influxql.Token{influxql.CREATE, influxql.DATABASE}
	scanner, expected := influxql.NewScanner(strings.NewReader(text)), opening
	for {
		switch token, _, _ := scanner.Scan(); {
		case token == influxql.EOF:
			return nil
		case token == influxql.SEMICOLON:
			expected = opening
		case token == influxql.WS, token == influxql.COMMENT, len(expected) == 0:
		case token == expected[0]:
			expected = expected[1:]
		default:
			return a.denied
		}
	}
}
