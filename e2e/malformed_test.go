package e2e_test

import (
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/model"
)

// badRequest must get a 4xx answer that holds cause.
type badRequest struct{ name, path, body, cause string }

func badLines() []badRequest {
	const write, good = "/api/v2/write?accept_partial=false", "wind,turbine=north power=1\n"
	return []badRequest{
		{"no field", write, good + "wind,turbine=north\n", "line 2"},
		{"not a number", write, good + good + "wind power=fast\n", "line 3"},
		{"bad timestamp", write, good + "wind power=1 yesterday\n", "line 2"},
		{"open quote", write, good + "wind note=\"unfinished\n", "line 2"},
		{"unknown precision", write + "&precision=fortnight", good, "precision"},
		{"oversized body", write, strings.Repeat(good, 257<<20/len(good)), "over 256 MiB"},
	}
}

func badChanges() []badRequest {
	const commit = "/keelson.v1.CatalogService/Commit"
	idAt := func(offset time.Duration) string { return ulid.MustNewDefault(time.Now().Add(offset)).String() }
	id := idAt(0)
	file := func(id, key string) string {
		return fmt.Sprintf(`{"id":%q,"key":%q,"table":"wind","minTime":"2027-01-01T00:00:00Z","maxTime":"2027-01-01T01:00:00Z","rows":1,"bytes":1}`, id, key)
	}
	// Each change starts with a sound file, which must not be added either.
	change := func(changeID, second string) string {
		sound := idAt(0)
		return fmt.Sprintf(`{"id":%q,"add":[%s,%s]}`, changeID, file(sound, "wind/"+sound), second)
	}
	fine := file(id, "wind/"+id)
	return []badRequest{
		{"id is no ULID", commit, change("42", fine), "ULID"},
		{"id from the future", commit, change(idAt(time.Hour), fine), "ahead"},
		{"id past the horizon", commit, change(idAt(-24*time.Hour), fine), "no longer known"},
		{"file id is no ULID", commit, change(idAt(0), file("42", "wind/42")), "ULID"},
		{"key lacks its id", commit, change(idAt(0), file(id, "wind/data.parquet")), "id"},
		{"key climbs out", commit, change(idAt(0), file(id, "../"+id)), "clean"},
		{"key is Keelson's", commit, change(idAt(0), file(id, "_keelson/"+id)), "_keelson/"},
		{"key is too long", commit, change(idAt(0), file(id, strings.Repeat("w", 2000)+"/"+id)), "bytes"},
		{"time runs backward", commit, change(idAt(0), strings.Replace(fine, "2027", "2028", 1)), "minTime"},
		{"broken JSON", commit, change(idAt(0), "{"), "syntax error"},
		{"oversized change", commit, change(idAt(0), strings.Repeat(fine+",", 80<<20/len(fine))+fine), "larger"},
		{"negative retention", "/keelson.v1.MaintenanceService/SetRetention", fmt.Sprintf(`{"id":%q,"table":"wind","keep":"-1s"}`, idAt(0)), "keep"},
		{"retention with no length", "/keelson.v1.MaintenanceService/SetRetention", fmt.Sprintf(`{"id":%q,"table":"wind"}`, idAt(0)), "keep"},
		{"delete with no range", "/keelson.v1.MaintenanceService/Delete", fmt.Sprintf(`{"id":%q,"table":"wind"}`, idAt(0)), "minTime"},
		{"delete with a misspelt filter", "/keelson.v1.MaintenanceService/Delete",
			fmt.Sprintf(`{"id":%q,"table":"wind","minTime":"2000-01-01T00:00:00Z","maxTime":"2100-01-01T00:00:00Z","tag":{"turbine":"east"}}`, idAt(0)), "tag"},
	}
}

func TestMalformedRequestsNameTheCauseAndChangeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	points := readings(hoursAgo(1), 5)
	c.write("wind", points)
	before := c.files("wind")

	for contentType, requests := range map[string][]badRequest{"text/plain": badLines(), "application/json": badChanges()} {
		for _, r := range requests {
			status, answer, err := c.post(c.ctx(), c.leader().URL()+r.path, contentType, strings.NewReader(r.body))
			if err != nil || status/100 != 4 || !strings.Contains(answer, r.cause) {
				t.Errorf("%s: want a 4xx that says %q; got %d %.300s %v", r.name, r.cause, status, answer, err)
			}
		}
	}

	if after := c.files("wind"); len(after) != len(before) {
		t.Errorf("the table had %d files and has %d", len(before), len(after))
	}
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
	if history := c.keelson("history"); strings.Count(history, "\n") != 1 {
		t.Errorf("a policy or delete was saved:\n%s", history)
	}
}

func TestAStoreThatIgnoresConditionsIsRefused(t *testing.T) {
	t.Parallel()
	careless := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			w.Header().Set("ETag", `"taken"`)
			return
		}
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}))
	defer careless.Close()
	store := &local.Store{URL: careless.URL, Name: "keelson", AccessKey: "key", SecretKey: "secret", Region: "us-east-1"}
	c := localtest.New(t, local.Config{Writers: 1, Store: store})
	run(t, c.Environ(), c.Nodes()[0].Argv()...).expect(t, 1, "does not honour conditional writes", "If-None-Match")
}

func TestANodeWithNoCredentialsStaysOnLoopback(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Writers: 1})
	n := c.Nodes()[0]
	n.Listen = strings.Replace(n.Listen, "127.0.0.1", "0.0.0.0", 1)
	run(t, c.Environ(), n.Argv()...).expect(t, 1, "without credentials", "127.0.0.1")
}

func TestANodeRefusesFormatsThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	writer := c.leader()

	handshake, err := http.NewRequestWithContext(c.ctx(), http.MethodGet, writer.URL()+"/keelson.peer/feed", nil)
	c.check(err)
	handshake.Header.Set("Upgrade", "keelson-peer/99")
	answer, err := c.HTTP.Do(handshake)
	c.check(err)
	defer answer.Body.Close()
	if reason, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusForbidden || !strings.Contains(string(reason), "keelson-peer/99") {
		t.Errorf("a newer peer got %s: %s", answer.Status, reason)
	}

	c.check(writer.Stop())
	identity := []byte(`{"version":99}`)
	sealed := fmt.Appendf(nil, `{"identity":%s,"crc32":%d}`, identity, crc32.ChecksumIEEE(identity))
	c.check(os.WriteFile(filepath.Join(writer.Data, "identity.json"), sealed, 0o600))
	run(t, c.Environ(), writer.Argv()...).expect(t, 1, "format 99")

	_, etag, err := c.objects().Get(c.ctx(), "_keelson/cluster")
	c.check(err)
	_, err = c.objects().Swap(c.ctx(), "_keelson/cluster", []byte(`{"version":99}`), etag)
	c.check(err)
	reader, err := c.NewNode(model.Reader)
	c.check(err)
	run(t, c.Environ(), reader.Argv()...).expect(t, 1, "unknown format", "_keelson/cluster")
}
