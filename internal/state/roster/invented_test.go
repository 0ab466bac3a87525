package roster_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func TestInventedReadersKeepNoOtherBehindTheirProxyOut(t *testing.T) {
	var places roster.Places
	proxy := roster.OriginOf(model.Reader, "192.0.2.1")
	for id := range uint64(roster.MaxPerOrigin) {
		places.Take(id+1, proxy)
	}
	var wrong error
	if _, ok := places.Take(roster.MaxPerOrigin+1, proxy); !ok {
		wrong = errors.New("a later reader gets no place")
	}
	known.Bug(t, wrong)
}
