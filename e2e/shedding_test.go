package e2e_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

// A test may send maxRepeats writes again, repeatPause apart. That outlasts a few hiccups of a busy machine.
const (
	maxRepeats  = 20
	repeatPause = 100 * time.Millisecond
)

// outwaiting sends a write again if it is shed, as the 429 asks of a client. A writer of this build that sheds often fails
// the test. One of a release sheds for as long as its host pauses it, which the other tests on this machine can cause.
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
		if o.cluster.hasReleasedWriter() {
			continue // The request's context ends this.
		}
		repeats := o.cluster.shed.Add(1)
		if repeats > maxRepeats {
			o.cluster.t.Errorf("the writers have shed %d writes, and %d are allowed", repeats, maxRepeats)
			return response, nil
		}
		o.cluster.t.Logf("write %d of this test was shed, and is sent again", repeats)
	}
}

func (c cluster) hasReleasedWriter() bool {
	current, _ := os.Executable() // The cluster was started by that name.
	return slices.ContainsFunc(c.Nodes(model.Writer), func(n *local.Node) bool { return n.Binary != current })
}
