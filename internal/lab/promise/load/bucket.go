package load

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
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
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	request.Header.Set("X-Amz-Content-Sha256", hash)
	if method == http.MethodPut {
		request.Header.Set("If-None-Match", "*")
	}
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: b.Key, SecretAccessKey: b.Secret}
	if err := signer.SignHTTP(ctx, credentials, request, hash, "s3", b.Region, time.Now()); err != nil {
		return &record.Failure{Message: err.Error()}
	}
	return send(http.DefaultClient, request, read)
}

func (l *Load) readHead(context.Context) {
	op := &record.Op{Kind: record.Head}
	l.do(op, func(ctx context.Context) *record.Failure {
		return l.Bucket.request(ctx, http.MethodGet, record.HeadKey, "", func(r *http.Response) error {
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
	bucket := l.Bucket
	if op.Kind == record.Copy {
		bucket = l.Standby
	}
	return bucket.request(ctx, http.MethodHead, op.ID, "", func(r *http.Response) error {
		op.Size = r.ContentLength
		return nil
	})
}

func (l *Load) seek(op *record.Op) *record.Op {
	return l.do(op, func(ctx context.Context) *record.Failure { return l.stat(ctx, op) })
}

func objectOf(f record.File, listing *record.Op) *record.Op {
	return &record.Op{Kind: record.Object, Table: listing.Table, ID: f.Key, Value: f.Bytes, Labels: listing.Labels[:1], Final: listing.Final}
}

// listObjects reads the files of a table of points.
func (l *Load) listObjects(op *record.Op) *record.Op {
	op.Kind = record.Files
	return l.do(op, func(ctx context.Context) *record.Failure {
		files, fail := l.pages(ctx, op, 0)
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, f := range files {
			l.keys[f.Key] = true
			op.Objects = append(op.Objects, record.File{Key: f.Key, Bytes: f.Bytes, Index: f.Index, Newest: l.Record.At(f.MaxTime), Deleting: len(f.PendingDeletes) > 0})
		}
		return fail
	})
}

// seekListed looks for the object of a listed file, as late as a slow query would.
func (l *Load) seekListed(ctx context.Context) {
	listing := l.listObjects(&record.Op{Node: l.anyNode(), Table: pick(l.Record.PointTables())})
	if len(listing.Objects) > 0 && sleep(ctx, rand.N(min(l.Record.Grace, 10*time.Second))) {
		l.seek(objectOf(pick(listing.Objects), listing))
	}
}

const foreignBody = "not Keelson's"

func (l *Load) foreignKeys() []string {
	return []string{l.Record.Lasting + ".txt", "data/" + l.Record.Expiring + "/notes.parquet", "data/" + l.Record.Lasting + "/copy-of-01ARZ3NDEKTSV4RRFFQ69G5FAV"}
}
