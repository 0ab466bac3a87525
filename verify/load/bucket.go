package load

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

// Bucket is the cluster's place in object storage.
type Bucket struct {
	URL                 string // in path style, with the prefix: http://HOST/BUCKET/PREFIX
	Region, Key, Secret string
}

// request sends one request with an AWS Signature Version 4.
func (b *Bucket) request(ctx context.Context, method, key, body string, read func(*http.Response) error) *record.Failure {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(b.URL, "/")+"/"+key, strings.NewReader(body))
	if err != nil {
		return &record.Failure{Message: err.Error()}
	}
	const headers = "host;x-amz-content-sha256;x-amz-date"
	hash := func(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
	now := time.Now().UTC().Format("20060102T150405Z")
	scope := now[:8] + "/" + b.Region + "/s3/aws4_request"
	canonical := fmt.Sprintf("%s\n%s\n\nhost:%s\nx-amz-content-sha256:%s\nx-amz-date:%s\n\n%s\n%[4]s",
		method, request.URL.EscapedPath(), request.URL.Host, hash(body), now, headers)
	signature := []byte("AWS4" + b.Secret)
	for _, part := range append(strings.Split(scope, "/"), "AWS4-HMAC-SHA256\n"+now+"\n"+scope+"\n"+hash(canonical)) {
		mac := hmac.New(sha256.New, signature)
		mac.Write([]byte(part))
		signature = mac.Sum(nil)
	}
	request.Header.Set("X-Amz-Date", now)
	request.Header.Set("X-Amz-Content-Sha256", hash(body))
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", b.Key, scope, headers, signature))
	if method == http.MethodPut {
		request.Header.Set("If-None-Match", "*")
	}
	return send(http.DefaultClient, request, read)
}

func (l *Load) readHead(ctx context.Context) {
	op := &record.Op{Kind: record.Head}
	l.do(ctx, op, func(ctx context.Context) *record.Failure {
		return l.Bucket.request(ctx, http.MethodGet, "_keelson/head", "", func(r *http.Response) error {
			var head struct {
				Cluster string
				Term    uint64
			}
			err := json.NewDecoder(r.Body).Decode(&head)
			op.ID, op.Term = head.Cluster, head.Term
			return err
		})
	})
}

// stat asks for the size of the object that op names.
func (l *Load) stat(ctx context.Context, op *record.Op) *record.Failure {
	return l.Bucket.request(ctx, http.MethodHead, op.ID, "", func(r *http.Response) error {
		op.Size = r.ContentLength
		return nil
	})
}

func (l *Load) seek(ctx context.Context, op *record.Op) *record.Op {
	return l.do(ctx, op, func(ctx context.Context) *record.Failure { return l.stat(ctx, op) })
}

func objectOf(f file, listing *record.Op) *record.Op {
	return &record.Op{Kind: record.Object, Table: f.Table, ID: f.Key, Value: f.Bytes, Labels: listing.Labels[:1], Final: listing.Final}
}

// seekListed looks for the object of a listed file, as late as a slow query would.
func (l *Load) seekListed(ctx context.Context) {
	listing := &record.Op{Node: l.anyNode(), Table: pick(l.pointTables())}
	files, fail := l.pages(ctx, listing, 0)
	if fail != nil || len(files) == 0 {
		return
	}
	f := pick(files)
	if f.Table == l.Record.Expiring {
		l.mu.Lock()
		l.expiring = append(l.expiring, f.Key)
		l.mu.Unlock()
	}
	if sleep(ctx, rand.N(min(l.Record.Grace, 10*time.Second))) {
		l.seek(ctx, objectOf(f, listing))
	}
}

const foreignBody = "not Keelson's"

func (l *Load) foreignKeys() []string {
	return []string{l.Record.Lasting + ".txt", "data/" + l.Record.Expiring + "/notes.parquet", "data/" + l.Record.Lasting + "/copy-of-01ARZ3NDEKTSV4RRFFQ69G5FAV"}
}
