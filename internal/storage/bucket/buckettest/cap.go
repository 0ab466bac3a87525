package buckettest

import (
	"bytes"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// Cap is the front of a store that keeps only so many versions of a key, and answers 500 to a write beyond them.
// It keeps the ids of old versions, and not their bytes.
type Cap struct {
	t     testing.TB
	store http.Handler
	most  int

	mu sync.Mutex
	// versions has the newest first.
	versions map[string][]string
	writes   int
}

type listedVersion struct {
	Key       string
	VersionID string `xml:"VersionId"`
	IsLatest  bool
}

// Capped starts Keelson's own server behind a Cap. The test fails if a current version is deleted by its id.
func Capped(t testing.TB, most int) (bucket.Config, *Cap) {
	t.Helper()
	c := &Cap{t: t, most: most, versions: map[string][]string{}}
	return serveLocal(t, func(store http.Handler) http.Handler {
		c.store = store
		return c
	}), c
}

// Versions returns the ids of a key's versions, the newest first.
func (c *Cap) Versions(key string) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.versions[key])
}

func (c *Cap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return // The sender has hung up.
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	c.mu.Lock()
	defer c.mu.Unlock()
	key := strings.TrimPrefix(r.URL.Path, "/"+bucketName+"/")
	switch {
	case r.URL.Query().Has("versions"):
		c.list(w, r.URL.Query().Get("prefix"))
	case r.URL.Query().Has("delete") && bytes.Contains(body, []byte("<VersionId>")):
		c.delete(w, body)
	case r.Method == http.MethodPut && len(c.versions[key]) >= c.most:
		http.Error(w, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
	default:
		c.forward(w, r, key)
	}
}

func (c *Cap) forward(w http.ResponseWriter, r *http.Request, key string) {
	reply := httptest.NewRecorder()
	c.store.ServeHTTP(reply, r)
	if r.Method == http.MethodPut && reply.Code == http.StatusOK {
		c.writes++
		c.versions[key] = slices.Insert(c.versions[key], 0, strconv.Itoa(c.writes))
	}
	maps.Copy(w.Header(), reply.Header())
	if ids := c.versions[key]; len(ids) > 0 {
		w.Header().Set("X-Amz-Version-Id", ids[0])
	}
	w.WriteHeader(reply.Code)
	_, _ = reply.Body.WriteTo(w)
}

func (c *Cap) list(w io.Writer, prefix string) {
	var page struct {
		XMLName xml.Name `xml:"ListVersionsResult"`
		Version []listedVersion
	}
	for _, key := range slices.Sorted(maps.Keys(c.versions)) {
		for i, id := range c.versions[key] {
			if strings.HasPrefix(key, prefix) {
				page.Version = append(page.Version, listedVersion{key, id, i == 0})
			}
		}
	}
	_ = xml.NewEncoder(w).Encode(page)
}

func (c *Cap) delete(w io.Writer, body []byte) {
	var batch struct{ Object []listedVersion }
	if err := xml.Unmarshal(body, &batch); err != nil {
		c.t.Error(err)
	}
	for _, doomed := range batch.Object {
		ids := c.versions[doomed.Key]
		if slices.Index(ids, doomed.VersionID) == 0 {
			c.t.Errorf("the current version of %s was deleted", doomed.Key)
		}
		c.versions[doomed.Key] = slices.DeleteFunc(ids, func(id string) bool { return id == doomed.VersionID })
	}
	_, _ = io.WriteString(w, "<DeleteResult/>")
}
