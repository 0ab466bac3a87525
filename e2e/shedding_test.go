package e2e_test

import (
	"bytes"
	"io"
	"net/http"
	"time"
)

// A test may send maxRepeats writes again, repeatPause apart. That outlasts a few hiccups of a busy machine.
const (
	maxRepeats  = 20
	repeatPause = 100 * time.Millisecond
)

// outwaiting sends a write again if it is shed, as the 429 asks of a client. A writer sheds whenever it is short
// of CPU, which the other tests on this machine can cause. One that sheds often fails the test.
type outwaiting struct {
	*http.Client
	cluster cluster
}

func (c cluster) outwaiting(client *http.Client) outwaiting { return outwaiting{client, c} }

func (o outwaiting) Do(request *http.Request) (*http.Response, error) {
	if request.Body == nil || o.cluster.shed == nil {
		return o.Client.Do(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	for ; ; time.Sleep(repeatPause) {
		attempt := request.Clone(request.Context())
		attempt.Body = io.NopCloser(bytes.NewReader(body))
		response, err := o.Client.Do(attempt)
		if err != nil || response.StatusCode != http.StatusTooManyRequests {
			return response, err
		}
		answer, err := io.ReadAll(response.Body)
		response.Body.Close()
		if response.Body = io.NopCloser(bytes.NewReader(answer)); err != nil || !bytes.Contains(answer, []byte("this writer is overloaded")) {
			return response, err
		}
		repeats := o.cluster.shed.Add(1)
		if repeats > maxRepeats {
			o.cluster.t.Errorf("the writers have shed %d writes, and %d are allowed", repeats, maxRepeats)
			return response, nil
		}
		o.cluster.t.Logf("write %d of this test was shed, and is sent again", repeats)
	}
}
