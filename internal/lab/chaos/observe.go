package chaos

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/model"
)

// knowledge is what the record has shown so far, for scripts to wait on.
type knowledge struct {
	saved  record.Time // when the latest change that was saved at once was sent
	terms  []term      // those that were seen to have a leader, in order
	landed uint64      // the highest term in which maintenance has landed
}

// term is a period of leadership, and when a node first reported it.
type term struct {
	record.Lead
	seen record.Time
}

func (k knowledge) term() term {
	if len(k.terms) == 0 {
		return term{}
	}
	return k.terms[len(k.terms)-1]
}

func (s *Stage) known() knowledge {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen
}

// learn is called with each op that is recorded.
func (s *Stage) learn(op *record.Op) {
	if !op.OK() {
		return
	}
	s.mu.Lock()
	if op.Kind == record.Commit && !op.Again {
		s.seen.saved = max(s.seen.saved, op.Sent)
	}
	for _, r := range op.Runs {
		s.seen.landed = max(s.seen.landed, r.Term)
	}
	elected := op.Status != nil && op.Status.Leader != "" && op.Status.Term > s.seen.term().Term
	if elected {
		s.seen.terms = append(s.seen.terms, term{op.Status.Lead, op.Got})
	}
	s.mu.Unlock()
	if elected {
		s.say("%s leads term %d%s", op.Status.Leader, op.Status.Term, reasonFor(op.Status))
	}
}

func reasonFor(status *record.NodeStatus) string {
	if i := slices.IndexFunc(status.Terms, func(t record.Lead) bool { return t.Term == status.Term }); i >= 0 {
		return ": " + status.Terms[i].Reason
	}
	return ""
}

// Term returns the highest term in which any node has reported a leader.
func (s *Stage) Term() uint64 {
	s.AwaitLeader()
	return s.known().term().Term
}

// LeadersSince returns the leader of each term that was first reported after a time.
func (s *Stage) LeadersSince(since time.Time) (leaders []string) {
	for _, t := range s.known().terms {
		if t.seen > s.recorder.At(since) {
			leaders = append(leaders, t.Leader)
		}
	}
	return leaders
}

// recordCall keeps the bucket's writes.
func (s *Stage) recordCall(e fault.Exchange) {
	if e.Method == http.MethodGet && e.Key == record.HeadKey && e.Status == http.StatusOK {
		s.headsRead.LoadOrStore(e.ETag, e.Answered)
	}
	if !isWrite(e.Request) {
		return
	}
	c := &record.BucketCall{
		Left: s.recorder.At(e.Arrived), Status: e.Status,
		Deletes: e.Deletes, Size: len(e.Body), Conditional: e.IfMatch != "" || e.IfNoneMatch != "", Output: IsOutput(e.Request),
	}
	if e.Method == http.MethodPut {
		c.Key = e.Key
	}
	if IsGate(e.Request) {
		var head struct{ Term uint64 }
		s.must(json.Unmarshal(e.Body, &head))
		c.Term = head.Term
		// A leader whose swap is slow to be answered reads the head, and goes on if it finds the swap there.
		if read, found := s.headsRead.Load(e.ETag); found && read.(time.Time).Before(e.Answered) {
			e.Answered = read.(time.Time)
		}
	}
	s.recorder.Add(&record.Op{Kind: record.Call, Node: e.Node, Sent: s.recorder.At(e.Forwarded), Got: s.recorder.At(e.Answered), Call: c})
}

func isWrite(r fault.Request) bool { return r.Method == http.MethodPut || IsDelete(r) }

// IsDelete reports whether a request removes objects.
func IsDelete(r fault.Request) bool { return len(r.Deletes) > 0 }

// IsGate reports whether a request swaps the head. A follower's trial writes there too, with no body.
func IsGate(r fault.Request) bool {
	return r.Method == http.MethodPut && r.Key == record.HeadKey && len(r.Body) > 0
}

// IsCompaction reports whether a compactor is uploading the merge of files that are deleted from.
func IsCompaction(r fault.Request) bool {
	return r.Method == http.MethodPut && strings.HasPrefix(r.Node, string(model.Compactor)) && strings.Contains(r.Key, tables.Lasting+"/")
}

// IsOutput reports whether a writer is uploading a rollup.
func IsOutput(r fault.Request) bool {
	return r.Method == http.MethodPut && len(r.Body) > 0 && strings.HasPrefix(r.Node, string(model.Writer)) &&
		(strings.Contains(r.Key, record.RollupOf(tables.Lasting)) || strings.Contains(r.Key, record.RollupOf(tables.Expiring)))
}
