package load

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// watchFor is how long one watch lasts.
const watchFor = 3 * time.Second

type file struct {
	ID      string    `json:"id"`
	Key     string    `json:"key"`
	Table   string    `json:"table"`
	Shard   string    `json:"shard"`
	MinTime time.Time `json:"minTime"`
	MaxTime time.Time `json:"maxTime"`
	Rows    int64     `json:"rows,string"`
	Bytes   int64     `json:"bytes,string"`
	Meta    []byte    `json:"meta"`
	Index   uint64    `json:"index,string,omitzero"`

	PendingDeletes []struct {
		Index     uint64 `json:",string"`
		Revocable bool
	} `json:"pendingDeletes,omitzero"`
}

type listing struct {
	index uint64
	files []file
}

func newFile(table string) file {
	id, start := newID(), time.Now().UTC().Add(-rand.N(72*time.Hour))
	return file{
		ID: id, Key: table + "/" + id + ".bin", Table: table, Shard: pick([]string{"", "a", "b"}),
		MinTime: start, MaxTime: start.Add(rand.N(2 * time.Hour)), Rows: 1 + rand.Int64N(1<<20), Bytes: 1 + rand.Int64N(1<<34), Meta: []byte(id[20:]),
	}
}

// fingerprint differs if any field that a client gave differs.
func (f file) fingerprint() string {
	f.Index = 0
	text, _ := json.Marshal(f)
	return fmt.Sprintf("%s-%08x", f.ID, crc32.ChecksumIEEE(text))
}

func fingerprints(files []file) (prints []string) {
	for _, f := range files {
		prints = append(prints, f.fingerprint())
	}
	return prints
}

// change makes one change, which always adds a file, so that its fate shows in listings.
// Most remove files from a recent listing, and so race with other changes.
func (l *Load) change(ctx context.Context) {
	id, table := newID(), pick(l.Record.Catalogs)
	add := []file{newFile(table), newFile(table)}[:1+rand.N(2)]
	var remove []file
	l.mu.Lock()
	live := l.listed[table].files
	l.mu.Unlock()
	if chance(0.2) {
		live = nil // on a log that has lost the listed files, only a change that removes none can be saved
	}
	for _, i := range rand.Perm(len(live))[:min(len(live)/12, 8)] {
		remove = append(remove, live[i])
	}

	commit := func(again bool) *record.Op { return l.commit(record.Commit, id, add, remove, again) }
	op := persist(ctx, commit)
	if !op.OK() && !op.RefusedAs("conflict") {
		return
	}
	if !chance(0.15) || !sleep(ctx, rand.N(retryFor)/time.Duration(pick([]int{1, 1000}))) {
		return
	}
	switch {
	case !op.OK() || chance(0.7):
		commit(true)
	case chance(0.5):
		l.commit(record.Forbidden, id, []file{newFile(table)}, nil, false)
	default:
		l.commit(record.Forbidden, newID(), add, nil, false)
	}
}

func (l *Load) commit(kind record.Kind, id string, add, remove []file, again bool) *record.Op {
	op := &record.Op{Kind: kind, Node: l.anyNode(), Table: add[0].Table, ID: id, Add: fingerprints(add), Remove: fingerprints(remove), Again: again}
	return l.submit(op, "CatalogService/Commit", message{"id": id, "add": add, "remove": remove})
}

// submit sends a change whose reply is a position.
func (l *Load) submit(op *record.Op, method string, request message) *record.Op {
	return l.do(op, func(ctx context.Context) *record.Failure {
		var reply position
		fail := l.Client.Call(ctx, op.Node, method, request, &reply)
		op.Index, op.Term = reply.Index, reply.Term
		if reply.Index > l.lastIndex.Load() {
			l.lastIndex.Store(reply.Index)
		}
		return fail
	})
}

func (l *Load) listAny(context.Context) {
	l.list(&record.Op{Node: l.anyNode(), Table: pick(l.Record.Catalogs), Want: l.anyWant()})
}

func (l *Load) list(op *record.Op) *record.Op {
	op.Kind, op.Files = record.List, map[string]uint64{}
	return l.do(op, func(ctx context.Context) *record.Failure {
		files, fail := l.pages(ctx, op, pick([]int{0, 0, 0, 10}))
		if fail != nil {
			return fail
		}
		op.Listed = len(files)
		for _, f := range files {
			op.Files[f.fingerprint()] = f.Index
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if index := op.Labels[0].Index; index > l.listed[op.Table].index {
			l.listed[op.Table] = listing{index, files}
		}
		return nil
	})
}

// pages reads a whole listing, and adds the label of each page to op.
func (l *Load) pages(ctx context.Context, op *record.Op, size int) (files []file, fail *record.Failure) {
	request := wanting(op.Want, message{"table": op.Table, "pageSize": size})
	for {
		var page struct {
			Files         []file
			NextPageToken string
			Read          read
		}
		sent := l.Record.Now()
		if fail := l.Client.Call(ctx, op.Node, "CatalogService/ListFiles", request, &page); fail != nil {
			return nil, fail
		}
		files, op.Labels = append(files, page.Files...), append(op.Labels, page.Read.label(sent))
		if page.NextPageToken == "" {
			return files, nil
		}
		request["pageToken"] = page.NextPageToken
	}
}

// watch follows a table from a recent index for a while.
func (l *Load) watch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, watchFor)
	defer cancel()
	op := &record.Op{Kind: record.Watch, Node: l.anyNode(), Table: pick(l.Record.Catalogs), Index: l.lastIndex.Load()}
	op.Index -= rand.Uint64N(min(op.Index, 2000) + 1)
	request, _ := json.Marshal(message{"table": op.Table, "afterIndex": op.Index})
	framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	l.do(op, func(context.Context) *record.Failure {
		return l.Client.post(ctx, op.Node+"/keelson.v1.CatalogService/Watch", "application/connect+json", framed, func(r *http.Response) error {
			for {
				change, err := nextChange(r.Body)
				if err != nil {
					return err
				}
				op.Changes = append(op.Changes, change)
			}
		})
	})
}

// nextChange reads one frame of a Connect stream.
func nextChange(stream io.Reader) (record.Change, error) {
	var header struct {
		Flags  uint8
		Length uint32
	}
	if err := binary.Read(stream, binary.BigEndian, &header); err != nil {
		return record.Change{}, err
	}
	body := make([]byte, header.Length)
	if _, err := io.ReadFull(stream, body); err != nil {
		return record.Change{}, err
	}
	if header.Flags != 0 {
		return record.Change{}, fmt.Errorf("the stream ended: %s", body)
	}
	var change struct {
		position
		Add, Remove []file
	}
	err := json.Unmarshal(body, &change)
	return record.Change{Index: change.Index, Add: fingerprints(change.Add), Remove: fingerprints(change.Remove)}, err
}
