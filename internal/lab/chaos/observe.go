package chaos

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

func (s *Stage) observeStatus(ctx context.Context, n *local.Node) {
	status, err := n.Status(ctx)
	if err != nil {
		return
	}
	elected := false
	s.record(func(h *promise.History) {
		h.Statuses = append(h.Statuses, promise.Status{
			Node: n.Name, At: time.Now(), Term: status.Term, Leader: status.Leader, Voters: local.Voters(status),
		})
		if elected = status.Leader != "" && status.Term > s.seen.term; elected {
			s.seen.term, s.seen.leader = status.Term, status.Leader
			s.seen.terms++
		}
	})
	if elected {
		s.say("%s leads term %d%s", status.Leader, status.Term, reasonFor(status))
	}
}

func reasonFor(status *api.GetStatusResponse) string {
	for _, t := range status.Terms {
		if t.Term == status.Term {
			return ": " + t.Reason
		}
	}
	return ""
}

// Term returns the highest term in which any node has reported a leader.
func (s *Stage) Term() uint64 {
	s.AwaitLeader()
	return s.known().term
}

// observeRuns adds the runs that a node reports to those seen before, since nodes keep only the newest.
func (s *Stage) observeRuns(ctx context.Context, n *local.Node) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	reply, err := call(ctx, s.maintenance(n).ListRuns, &api.ListRunsRequest{})
	s.record(func(h *promise.History) {
		for _, r := range reply.GetRuns() {
			run := promise.Run{
				Kind: r.Kind, Table: r.Table, Node: r.Node, Window: r.WindowStart.AsTime().UnixNano(),
				InputIndex: r.InputIndex, Position: model.Position{Index: r.Index, Term: r.Term},
			}
			if !s.seen.runs[run] {
				s.seen.runs[run] = true
				run.Seen = time.Now()
				h.Runs = append(h.Runs, run)
			}
		}
	})
	return err
}

// recordCall keeps the bucket's writes.
func (s *Stage) recordCall(e fault.Exchange) {
	if !isWrite(e.Request) {
		return
	}
	c := promise.Call{
		Node: e.Node, Sent: e.Arrived, Interval: promise.Interval{Start: e.Forwarded, End: e.Answered}, Status: e.Status,
		Deletes: e.Deletes, Size: len(e.Body), Conditional: e.IfMatch != "" || e.IfNoneMatch != "", Output: IsOutput(e.Request),
	}
	if e.Method == http.MethodPut {
		c.Key = e.Key
	}
	if IsGate(e.Request) {
		var head struct{ Term uint64 }
		s.must(json.Unmarshal(e.Body, &head))
		c.Term = head.Term
	}
	s.record(func(h *promise.History) { h.Calls = append(h.Calls, c) })
}

func isWrite(r fault.Request) bool { return r.Method == http.MethodPut || IsDelete(r) }

// IsDelete reports whether a request removes objects.
func IsDelete(r fault.Request) bool { return len(r.Deletes) > 0 }

// IsGate reports whether a request swaps the head.
func IsGate(r fault.Request) bool { return r.Method == http.MethodPut && r.Key == promise.HeadKey }

// IsCompaction reports whether a compactor is uploading the merge of files that are deleted from.
func IsCompaction(r fault.Request) bool {
	return r.Method == http.MethodPut && strings.HasPrefix(r.Node, string(model.Compactor)) && strings.Contains(r.Key, lasting+"/")
}

// IsOutput reports whether a writer is uploading a rollup.
func IsOutput(r fault.Request) bool {
	return r.Method == http.MethodPut && len(r.Body) > 0 && strings.HasPrefix(r.Node, string(model.Writer)) &&
		(strings.Contains(r.Key, rollups[lasting]) || strings.Contains(r.Key, rollups[expiring]))
}
