package chaos

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

func TestAGateEndsOnceItIsAnsweredOrRead(t *testing.T) {
	const read, answered = time.Second, 2 * time.Second
	for etag, want := range map[string]time.Duration{"new": read, "old": answered} {
		s, sent := &Stage{recorder: record.NewRecorder(record.Setup{}, nil)}, time.Now()
		s.recordCall(fault.Exchange{
			Request:  fault.Request{Method: http.MethodGet, Key: record.HeadKey},
			Answered: sent.Add(read), Status: http.StatusOK, ETag: etag,
		})
		s.recordCall(fault.Exchange{
			Request:   fault.Request{Method: http.MethodPut, Key: record.HeadKey, Body: []byte(`{"term":4}`)},
			Forwarded: sent, Answered: sent.Add(answered), Status: http.StatusOK, ETag: "new",
		})
		if gate := s.Record().Ops[0]; gate.Got-gate.Sent != want {
			t.Errorf("beside a read of the %s head, the gate lasts %v, want %v", etag, gate.Got-gate.Sent, want)
		}
	}
}
