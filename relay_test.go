package keelson_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/model"
)

func TestARequestThatIsPassedOnNamesItsClusterAndCanBeRechecked(t *testing.T) {
	config, url := loneWriter(), ""
	for _, role := range []model.Role{model.Writer, model.Reader} {
		config.Name, config.Role, config.Dir = string(role), role, newDir()
		node, err := keelson.Open(t.Context(), config)
		check(err)
		handler := node.ToWriter()
		if role == model.Writer {
			handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				recheck := node.Recheck(r)
				seen := recheck != nil && recheck(r.Context()) == nil
				fmt.Fprintf(w, "%q, seen %v, named %v", body, seen, r.Header.Get("Keelson-Meant-For") != "")
			})
		}
		node.Handle("POST /write", model.IngestRight, handler)
		defer run(node)()
		awaitReady(node)
		url = node.URL()
	}
	var answer []byte
	for status, deadline := 0, time.Now().Add(time.Minute); status != http.StatusOK && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		response, err := http.Post(url+"/write", "text/plain", strings.NewReader("points"))
		check(err)
		status = response.StatusCode
		answer, err = io.ReadAll(response.Body)
		check(err)
		check(response.Body.Close())
	}
	if want := `"points", seen true, named true`; string(answer) != want {
		t.Errorf("got %s, want %s", answer, want)
	}
}
