package e2e_test

import (
	"bytes"
	"io"
	"net/http"
	"time"
)

// outwaiting sends a write again for as long as it is shed, as the 429 asks of a client. A writer sheds whenever
// it is short of CPU, which the other tests on this machine can cause at any time. Any other answer is passed on.
type outwaiting struct{ *http.Client }

func (o outwaiting) Do(request *http.Request) (*http.Response, error) {
	if request.Body == nil {
		return o.Client.Do(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	for ; ; time.Sleep(100 * time.Millisecond) {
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
	}
}
