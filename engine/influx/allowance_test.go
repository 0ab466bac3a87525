package influx

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// denying is a node on which no caller may read.
type denying struct{ Node }

func (denying) Demand(*http.Request, model.Right, string) error {
	return model.Refuse(model.Denied, "it may not read")
}

// untouchable is memory, and a reservation of it, that panic if they are drawn on.
type untouchable struct{ model.Memory }

type emptyReservation struct{ model.Reservation }

func (untouchable) Empty() model.Reservation { return emptyReservation{} }
func (emptyReservation) Release()            {}

func TestACallerThatMayNotReadGetsNoCoreNoMemoryAndNothingParsed(t *testing.T) {
	h := &handler{node: denying{}, memory: untouchable{}}
	for text, status := range map[string]int{
		`CREATE DATABASE "a/b"; create database c`: http.StatusOK,
		"SELECT FROM":                                     http.StatusForbidden,
		"CREATE DATABASE a; SELECT FROM":                  http.StatusForbidden,
		"/* CREATE DATABASE */ SHOW DATABASES":            http.StatusForbidden,
		"CREATE CONTINUOUS QUERY":                         http.StatusForbidden,
		"CREATE DATABASE " + strings.Repeat("a", 100_000): http.StatusForbidden,
	} {
		request, reply := httptest.NewRequest(http.MethodPost, "/query", strings.NewReader("q="+url.QueryEscape(text))), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		h.ServeHTTP(reply, request)
		if reply.Code != status {
			t.Errorf("%.50s got %d %s", text, reply.Code, reply.Body)
		}
	}
}
