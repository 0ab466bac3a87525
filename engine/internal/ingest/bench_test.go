package ingest

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/txn"
)

// flushPosts is what each of five writers gathers in a quarter of a second.
const flushPosts = turbines.FullGateways / 5 / 4

// eachFlush runs a benchmark on the texts of one flush of each feed.
func eachFlush(b *testing.B, run func(b *testing.B, texts []string)) {
	for _, shape := range turbines.Shapes() {
		feed := turbines.Feed{Shape: shape, Table: "m", Gateways: turbines.FullGateways, Start: 1.8e18, Smooth: true}
		var texts []string
		for _, post := range feed.Posts(0)[:flushPosts] {
			texts = append(texts, string(feed.AppendPost(nil, post)))
		}
		b.Run(shape.Name, func(b *testing.B) { run(b, texts) })
	}
}

func parsedAll(b *testing.B, n *fakeNode, texts []string) (writes []write) {
	for _, text := range texts {
		writes = append(writes, parsed(b, n, text))
	}
	return writes
}

func BenchmarkParse(b *testing.B) {
	eachFlush(b, func(b *testing.B, texts []string) {
		n := newFakeNode()
		enginetest.TimePerPoint(b, flushPosts*turbines.PointsPerPost, syscall.RUSAGE_SELF, func() error {
			parsedAll(b, n, texts)
			return nil
		})
	})
}

// BenchmarkIngest parses the posts of a flush, and makes its file.
func BenchmarkIngest(b *testing.B) {
	eachFlush(b, func(b *testing.B, texts []string) {
		n := newFakeNode()
		n.AtLevel, n.Rules.StripeTag = 5, turbines.TurbineTag
		var objects []tableObject
		enginetest.TimePerPoint(b, flushPosts*turbines.PointsPerPost, syscall.RUSAGE_SELF, func() (err error) {
			tables, _ := standing(txn.Draft{}, parsedAll(b, n, texts))
			objects, err = encode(b.Context(), tables, 1, nil, filesPerFlush, n)
			return err
		})
		b.ReportMetric(float64(len(objects[0].Body))/flushPosts/turbines.PointsPerPost, "stored-B/point")
	})
}

// BenchmarkReadCompressed takes in a post as Telegraf sends it.
func BenchmarkReadCompressed(b *testing.B) {
	eachFlush(b, func(b *testing.B, texts []string) {
		n, body := newFakeNode(), gzipped([]byte(texts[0]))
		enginetest.TimePerPoint(b, turbines.PointsPerPost, syscall.RUSAGE_SELF, func() error {
			r := httptest.NewRequest(http.MethodPost, version2.path, bytes.NewReader(body))
			r.Header.Set("Content-Encoding", "gzip")
			held := openAccount(r, n.Ingest.memory, &n.Ingest.deposits)
			defer held.close()
			sent, err := readBody(r, held)
			if err != nil {
				return err
			}
			defer sent.recycle()
			return sent.unzip()
		})
	})
}
