package ingest

import (
	"bufio"
	"bytes"
	"hash/maphash"
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// headBytes of a body hold its first table's name, even if they are compressed.
const headBytes = 1 << 10

// sender stands for whoever shares a writer's room with others: a credential, or else the table of a request's first line.
type sender uint64

var senderSeed = maphash.MakeSeed()

// senderOf may read the head of the body, and then puts it back.
func senderOf(r *http.Request) sender {
	if token := r.Header.Get("Authorization"); token != "" {
		return sender(maphash.String(senderSeed, token))
	}
	if r.TLS != nil && len(r.TLS.PeerCertificates) > 0 {
		return sender(maphash.Bytes(senderSeed, r.TLS.PeerCertificates[0].RawSubject))
	}
	return sender(maphash.Bytes(senderSeed, firstTable(r)))
}

// firstTable need not be exact, since it only groups requests.
func firstTable(r *http.Request) []byte {
	var head bytes.Buffer
	rest := io.Reader(r.Body)
	if _, err := io.CopyN(&head, r.Body, headBytes); err != nil {
		rest = failedReader{err}
	}
	text := head.Bytes()
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(text), rest), r.Body}
	if strings.EqualFold(r.Header.Get("Content-Encoding"), "gzip") {
		text = unzipHead(text)
	}
	if end := bytes.IndexAny(text, ", "); end >= 0 {
		return text[:end]
	}
	return nil
}

// failedReader keeps the end of a body, so that one which was cut is not taken for whole.
type failedReader struct{ err error }

func (f failedReader) Read([]byte) (int, error) { return 0, f.err }

func unzipHead(zipped []byte) []byte {
	plain, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return nil
	}
	text, _ := bufio.NewReaderSize(plain, headBytes).Peek(headBytes) // The stream ends early, and gives what it has.
	return text
}
