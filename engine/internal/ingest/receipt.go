package ingest

import (
	"context"
	"net/http"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// noteLines enters a reading of a request's text in its receipt, as if the lines that were taken will be saved.
func noteLines(client context.Context, batch points.Batch) {
	receipt := model.ReceiptOf(client)
	receipt.Tables = make([]model.TablePoints, 0, len(batch.Counts)+1)
	rest := model.TablePoints{Saved: batch.Taken, Refused: batch.Refused}
	for _, count := range batch.Counts {
		receipt.Tables = append(receipt.Tables, model.TablePoints{Table: count.Table, Saved: count.Taken, Refused: count.Refused, Cause: count.Cause})
		rest.Saved -= count.Taken
		rest.Refused -= count.Refused
	}
	if rest != (model.TablePoints{}) {
		receipt.Tables = append(receipt.Tables, rest)
	}
}

// noteFailure corrects the receipt of a request that was not saved whole.
func noteFailure(client context.Context, f failure) {
	receipt := model.ReceiptOf(client)
	mayPass := f.status >= http.StatusTooManyRequests
	if !mayPass {
		receipt.Refusal = f.message
	}
	if f.lines != nil && f.lines.saved > 0 {
		return
	}
	for i := range receipt.Tables {
		t := &receipt.Tables[i]
		if all := t.Saved + t.Refused; mayPass {
			t.Saved, t.Refused, t.Failed = 0, 0, all
		} else {
			t.Saved, t.Refused = 0, all
		}
	}
}
