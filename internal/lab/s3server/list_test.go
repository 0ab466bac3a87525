package s3server

import (
	"encoding/xml"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// listModel is a listing by its definition, with no paging and no seeks.
func listModel(keys []string, prefix, delimiter, after string) []string {
	names := map[string]bool{}
	for _, key := range keys {
		rest, matches := strings.CutPrefix(key, prefix)
		if i := strings.Index(rest, delimiter); matches && delimiter != "" && i >= 0 {
			key = prefix + rest[:i+len(delimiter)]
		}
		if matches && key > after {
			names[key] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

func (h harness) listAll(path string, query url.Values) (names []string) {
	for {
		var result listResult
		if err := xml.Unmarshal(h.want("200", "GET "+path+"?"+query.Encode(), "").Body.Bytes(), &result); err != nil {
			h.Fatal(err)
		}
		var page []string
		for _, object := range result.Contents {
			page = append(page, unescape(object.Key))
		}
		for _, common := range result.CommonPrefixes {
			page = append(page, unescape(common.Prefix))
		}
		if names = append(names, slices.Sorted(slices.Values(page))...); !result.IsTruncated {
			return names
		}
		if len(page) != result.MaxKeys {
			h.Fatalf("a truncated page has %d entries, want %d", len(page), result.MaxKeys)
		}
		query.Set("marker", unescape(result.NextMarker))
		query.Set("continuation-token", result.NextContinuationToken)
	}
}

func unescape(text string) string {
	text, _ = url.QueryUnescape(text)
	return text
}

func TestPagedListingsMatchTheModel(t *testing.T) {
	need.Long(t)
	h := newHarness(t)
	text := func(minRunes, maxRunes int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.RuneFrom([]rune("a/-+ \x00\U0010FFFF")), minRunes, maxRunes, -1)
	}
	var buckets int
	rapid.Check(t, func(t *rapid.T) {
		buckets++
		path := "/bkt" + strconv.Itoa(buckets)
		h.want("200", "PUT "+path, "")
		keys := rapid.SliceOfN(text(1, 4), 20, 60).Draw(t, "keys")
		for _, key := range keys {
			h.want("200", "PUT "+path+"/"+escape(key), "")
		}
		for range 10 {
			prefix, delimiter, after := text(0, 1).Draw(t, "prefix"), text(0, 2).Draw(t, "delimiter"), text(0, 3).Draw(t, "after")
			limit := strconv.Itoa(rapid.IntRange(1, 5).Draw(t, "limit"))
			for _, query := range []url.Values{{"marker": {after}}, {"list-type": {"2"}, "start-after": {after}}} {
				maps.Copy(query, url.Values{"prefix": {prefix}, "delimiter": {delimiter}, "max-keys": {limit}, "encoding-type": {"url"}})
				if got, want := h.listAll(path, query), listModel(keys, prefix, delimiter, after); !slices.Equal(got, want) {
					t.Fatalf("%v: got %q, want %q", query, got, want)
				}
			}
		}
	})
}

func TestListArguments(t *testing.T) {
	h := newHarness(t)
	h.want("200", "PUT /bkt/k", "")
	h.want("200 <MaxKeys>1000<", "GET /bkt?max-keys=5000", "")
	h.want("200 <IsTruncated>false</IsTruncated><KeyCount>0<", "GET /bkt?list-type=2&max-keys=0", "")
	for _, query := range []string{"max-keys=-1", "list-type=3", "list-type=2&continuation-token=!", "encoding-type=x", "prefix=%ff"} {
		h.want("400 InvalidArgument", "GET /bkt?"+query, "")
	}
}
