package history

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// sites gives each turbine's site, so that a delete can pick one series or several.
var sites = map[string]string{"a": "north", "b": "north", "c": "south", "d": "south"}

// batch is one request to write.
type batch struct {
	table  string
	points []meaning.Point
	lines  []byte
	// query follows the path.
	query string

	status   int
	reply    []byte
	err      error
	repeated bool
}

func (p *player) newBatch(table string, points ...string) *batch {
	b := &batch{table: table}
	for _, text := range points {
		w := words(strings.Split(text, "@"))
		if point, value := p.values.issue(w[0], w.time(1)); value > 0 {
			b.points = append(b.points, point)
			b.lines = fmt.Appendf(b.lines, "%s,site=%s,turbine=%s v=%.0f %d\n", table, sites[w[0]], w[0], value, p.instant(point.Time).UnixNano())
		}
	}
	return b
}

// send states no deadline. It repeats a write that is refused for the default one, but only if that has really passed.
func (b *batch) send(ctx context.Context, n *node) {
	began := time.Now()
	b.status, b.reply, b.err = n.post(ctx, "/api/v2/write"+b.query, "text/plain", b.lines)
	b.repeated = time.Since(began) >= txn.Patience && bytes.Contains(b.reply, []byte(txn.ErrNoPlace.Error()))
	if b.repeated {
		b.status, b.reply, b.err = n.post(ctx, "/api/v2/write"+b.query, "text/plain", b.lines)
	}
}

type refusedLine struct {
	Number int `json:"line_number"`
}

// saved returns the points that the answer does not refuse.
func (b *batch) saved() (points []meaning.Point, why string, err error) {
	if b.err != nil || b.status == http.StatusNoContent {
		return b.points, "", b.err
	}
	var reply struct {
		Message string
		Saved   int
		Data    []refusedLine
	}
	err = json.Unmarshal(b.reply, &reply)
	for i, point := range b.points {
		if reply.Saved > 0 && !slices.Contains(reply.Data, refusedLine{i + 1}) {
			points = append(points, point)
		}
	}
	if err != nil || len(points) != reply.Saved {
		return nil, "", fmt.Errorf("a write was answered %d: %s", b.status, b.reply)
	}
	return points, reply.Message, nil
}

// account tells the model of a batch that has been answered.
func (p *player) account(b *batch) error {
	saved, why, err := b.saved()
	if err != nil {
		return err
	}
	p.reach("a write misses its deadline", b.repeated)
	for _, point := range b.points {
		switch {
		case slices.Contains(saved, point):
			err = errors.Join(err, p.model.Write(b.table, point))
		case p.skew == 0 && point.Time <= p.now() && p.model.MustTakeWrite(b.table, point, p.now()):
			return fmt.Errorf("%s refused %v, which it could count: %s", b.table, point, why)
		}
	}
	if len(saved) > 0 && why != "" {
		p.Reached["a write is saved in part"] = true
	}
	if err == nil && why != "" {
		return refusal(why)
	}
	return err
}

func (p *player) write(w words) error {
	b := p.newBatch(w[0], w[1:]...)
	b.send(p.node.ctx, p.node)
	return p.account(b)
}

// linger lets the policies move on between a write's passing the door and its commit.
func (p *player) linger(w words) error {
	b := p.newBatch(w[0], w[2:]...)
	var client sync.WaitGroup
	p.node.ingest.hold()
	client.Go(func() { b.send(p.node.ctx, p.node) })
	time.Sleep(w.time(1))
	err := p.observe()
	p.node.ingest.heal()
	if client.Wait(); err != nil {
		return err
	}
	return p.account(b)
}

// overtake has mistakes made, and their deletes finish, while the upload of a write is held.
func (p *player) overtake(w words) error {
	steps := strings.Split(strings.Join(w, " "), " ; ")
	b := p.newBatch(w[0], strings.Fields(steps[0])[1:]...)
	var client sync.WaitGroup
	p.node.ingest.hold()
	client.Go(func() { b.send(p.node.ctx, p.node) })
	time.Sleep(time.Second)
	var err error
	for _, step := range steps[1:] {
		inner := words(strings.Fields(step))
		err = errors.Join(err, p.verbs()[inner[0]](inner[1:]))
	}
	time.Sleep(time.Second)
	p.node.ingest.heal()
	client.Wait()
	return errors.Join(err, p.account(b))
}

// abandon has a client leave while its upload is held. The first write makes the other two wait, and
// so share a flush. The model is not told of the abandoned point, so it must never show.
func (p *player) abandon(w words) (err error) {
	first, abandoned, last := p.newBatch(w[0], w[1]), p.newBatch(w[0], w[2]), p.newBatch(w[0], w[3])
	impatient, leave := context.WithCancel(p.node.ctx)
	var clients sync.WaitGroup
	p.node.ingest.hold()
	for i, ctx := range []context.Context{p.node.ctx, impatient, p.node.ctx} {
		clients.Go(func() { []*batch{first, abandoned, last}[i].send(ctx, p.node) })
		synctest.Wait()
	}
	time.Sleep(100 * time.Millisecond)
	leave()
	synctest.Wait()
	p.node.ingest.heal()
	clients.Wait()
	for _, b := range []*batch{first, last} {
		if err := p.account(b); err != nil && !errors.As(err, new(refusal)) {
			return err
		}
	}
	return nil
}

// foreignFile is a file of another database, which counts as one point with no series.
type foreignFile struct {
	table, key string
	point      meaning.Point
	described  fields
}

const foreignFolder = "foreign/"

func isForeign(f file) bool { return strings.HasPrefix(f.Key, foreignFolder) }

func (p *player) addForeign(w words) error {
	id, body := model.NewID().String(), []byte("not Parquet")
	p.values.issued++
	// No point is on an odd nanosecond, nor is another such file, so the queries around it miss none.
	f := foreignFile{table: w[0], key: foreignFolder + id, point: meaning.Point{Time: w.time(1) + meaning.Time(2*p.values.issued+1), Serial: p.values.issued}}
	at := p.instant(f.point.Time)
	f.described = fields{"id": id, "key": f.key, "table": f.table, "minTime": at, "maxTime": at, "rows": 1, "bytes": len(body)}
	must(p.cluster.store.Create(p.node.ctx, f.key, body))
	if _, err := p.node.change("CatalogService/Commit", fields{"add": []fields{f.described}}); err != nil {
		return err
	}
	p.foreign = append(p.foreign, f)
	return p.model.Write(f.table, f.point)
}

func (p *player) dropForeign(words) (refused error) {
	for _, f := range p.foreign {
		if !slices.Contains(p.sights[f.table].Points, f.point) {
			continue
		}
		if _, err := p.node.change("CatalogService/Commit", fields{"remove": []fields{f.described}}); err != nil {
			refused = err
		} else {
			p.model.Remove(f.table, f.point)
		}
	}
	return refused
}

// foreignIn returns the foreign files that a table lists, in order of time, and those of them that nothing hides.
func (p *player) foreignIn(table string) (listed, shown []meaning.Point, err error) {
	if !slices.ContainsFunc(p.foreign, func(f foreignFile) bool { return f.table == table }) {
		return nil, nil, nil
	}
	files, err := p.node.files(table)
	for _, l := range files {
		if i := slices.IndexFunc(p.foreign, func(f foreignFile) bool { return l.Key == f.key }); i >= 0 {
			listed = append(listed, p.foreign[i].point)
			if len(l.Expired) == 0 && !slices.ContainsFunc(l.PendingDeletes, func(d pendingDelete) bool { return len(d.Tags) == 0 }) {
				shown = append(shown, p.foreign[i].point)
			}
		}
	}
	return listed, shown, err
}
