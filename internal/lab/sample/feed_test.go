package sample

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestOnlyAWriteThatWasShedIsSentAgain(t *testing.T) {
	answers := []int{http.StatusTooManyRequests, http.StatusTooManyRequests, http.StatusNoContent, http.StatusBadRequest}
	var requests atomic.Int64
	writer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(answers[requests.Add(1)-1])
	}))
	defer writer.Close()
	if err := insist(t.Context(), []string{writer.URL}, nil); err != nil || requests.Load() != 3 {
		t.Errorf("a write that was shed twice got %v after %d requests", err, requests.Load())
	}
	if err := insist(t.Context(), []string{writer.URL}, nil); err == nil || requests.Load() != 4 {
		t.Errorf("a bad write got %v after %d requests", err, requests.Load())
	}
}

func TestTheWaitForAWriterThatShedsEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	writer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		cancel()
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer writer.Close()
	if err := insist(ctx, []string{writer.URL}, nil); !errors.Is(err, errShed) && !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
