package influx

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/budget"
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

// granting is a node on which each caller has just one right.
type granting struct {
	Node
	right model.Right
}

func (g granting) Demand(_ *http.Request, right model.Right, _ string) error {
	if right != g.right {
		return model.Refuse(model.Denied, "it lacks the right")
	}
	return nil
}

func TestOnlyASenderAddsToTheListedDatabases(t *testing.T) {
	resources := budget.New(budget.Config{Role: model.Reader})
	for right, want := range map[model.Right]int{model.ReadRight: 0, model.IngestRight: 1} {
		h := &handler{node: granting{right: right}, cores: resources.Cores(model.QueryWork), memory: resources.Memory(model.QueryMemory)}
		reply := httptest.NewRecorder()
		h.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/query?q=CREATE+DATABASE+text", nil))
		if listed := h.created.all(t.Context()); reply.Code != http.StatusOK || len(listed) != want {
			t.Errorf("with the right %v it got %d, and %v are listed", right, reply.Code, listed)
		}
	}
}
