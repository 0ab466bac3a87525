package fault

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
)

// proxied returns a proxy before a server that echoes the Host and URI which it was sent.
func proxied(t *testing.T) (bucket *Bucket, endpoint func(node string) string, exchanges <-chan Exchange) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", "http://"+r.Host+r.RequestURI)
	}))
	t.Cleanup(server.Close)
	log := make(chan Exchange, 16)
	bucket = NewBucket(func(e Exchange) { log <- e })
	t.Cleanup(bucket.Close)
	return bucket, func(node string) string { return must(bucket.Endpoint(node, server.URL)) }, log
}

// post returns the status of a batch delete, or zero if there was no answer.
func post(ctx context.Context, url string) int {
	body := strings.NewReader("<Delete><Object><Key>x</Key></Object><Object><Key>y</Key></Object></Delete>")
	reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, url, body)))
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

func TestHeldRequestLandsUnchangedAfterItsSenderGaveUp(t *testing.T) {
	bucket, endpoint, log := proxied(t)
	url := endpoint("a") + "/bucket/a%2Bb%20c?delete="
	hold := bucket.Inject(BucketFault{Effect: Hold})
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-hold.Hit; giveUp() }()
	post(ctx, url)
	expectSilence(t, log)
	hold.Lift()
	if got := <-log; got.ETag != url || got.Key != "a+b c" || !slices.Equal(got.Deletes, []string{"x", "y"}) {
		t.Fatalf("the bucket got %+v", got)
	}
}

func TestFaultAffectsOnlyItsNode(t *testing.T) {
	for name, c := range map[string]struct {
		effect          Effect
		status, arrived int
	}{"reject": {Reject, 503, 0}, "cut": {Cut, 0, 0}, "lose reply": {LoseReply, 0, 1}} {
		t.Run(name, func(t *testing.T) {
			bucket, endpoint, log := proxied(t)
			in := bucket.Inject(BucketFault{Node: "a", Effect: c.effect, Status: 503})
			if status := post(t.Context(), endpoint("b")); status != 200 {
				t.Fatalf("another node got %d", status)
			}
			<-log
			go func() { <-in.Hit; in.Lift() }()
			if status := post(t.Context(), endpoint("a")); status != c.status || len(log) != c.arrived {
				t.Fatalf("got %d, and %d requests arrived", status, len(log))
			}
		})
	}
}

func TestLatencyHasItsPercentiles(t *testing.T) {
	want := Latency{Median: 40 * time.Millisecond, P99: 300 * time.Millisecond}
	draws := make([]time.Duration, 200_000)
	for i := range draws {
		draws[i] = want.draw()
	}
	slices.Sort(draws)
	got := Latency{draws[100_000], draws[198_000]}
	if (got.Median-want.Median).Abs() > want.Median/10 || (got.P99-want.P99).Abs() > want.P99/10 {
		t.Fatalf("got %v, want %v", got, want)
	}
}
