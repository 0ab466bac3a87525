package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// migration does each step to a cluster, and in SQL to the table of DuckDB's from which the cluster's files were written.
type migration struct {
	cluster
	database string
}

func (m migration) duckDB(sql string) string {
	m.t.Helper()
	return run(m.t, nil, "duckdb", "-list", "-noheader", m.database, "-c", sql).expect(m.t, 0).out
}

// export uploads the table in folders by turbine and day.
func (m migration) export() {
	folder, store := filepath.Join(m.t.TempDir(), "export"), m.objects()
	m.duckDB("copy (select *, time::date as day from wind) to '" + folder + "' (format parquet, compression zstd, partition_by (turbine, day))")
	uploads, ctx := errgroup.WithContext(m.ctx())
	uploads.SetLimit(32)
	m.check(fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		body, err := os.ReadFile(filepath.Join(folder, name))
		uploads.Go(func() error {
			_, err := store.Create(ctx, "old/wind/"+name, body)
			return err
		})
		return err
	}))
	m.check(uploads.Wait())
}

// agrees compares the totals of each site and turbine, as a reader gives them, with those of some of DuckDB's rows.
func (m migration) agrees(ctx context.Context, table, where string) error {
	request := &api.QueryRequest{Table: table, Field: "kw", GroupBy: []string{"site", "turbine"}, Linearizable: true}
	answer, err := m.client(m.Nodes(model.Reader)...).Query.Query(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	var got strings.Builder
	for _, r := range answer.Msg.Rows {
		fmt.Fprintf(&got, "%s|%s|%d|%.0f|%.0f|%.0f\n", r.Tags["site"], r.Tags["turbine"], r.Count, r.Sum, r.Min, r.Max)
	}
	want := m.duckDB("select site, turbine, count(kw), sum(kw)::bigint, min(kw)::bigint, max(kw)::bigint from wind where " + where + " group by all order by all")
	if got.String() != want {
		return wrongAnswer{fmt.Errorf("%s has\n%s\nand DuckDB has\n%s", table, &got, want)}
	}
	return nil
}

// expectAll waits for the rollup to agree. The raw table must agree in its first answer.
func (m migration) expectAll() {
	m.t.Helper()
	m.eventually("the raw table answers", func(ctx context.Context) error {
		err := m.agrees(ctx, "wind", "true")
		if errors.As(err, new(wrongAnswer)) {
			m.t.Fatal(err)
		}
		return err
	})
	m.eventually("the rollup agrees", func(ctx context.Context) error { return m.agrees(ctx, "wind_1h", "true") })
}

func (m migration) killLeader() {
	m.t.Helper()
	m.crash(m.leader())
}

func (m migration) crash(writer *local.Node) {
	m.t.Helper()
	writer.Kill()
	m.leader()
	m.check(writer.Start())
	m.check(m.WaitReady(m.ctx()))
}

// interrupt runs a command, and kills the leader once one of its requests to the bucket matches. The command tries the leader first.
func (m migration) interrupt(proxy *bucketProxy, at func(fault.Request) bool, args ...string) outcome {
	m.t.Helper()
	leader, ended := m.leader(), make(chan outcome, 1)
	hold := proxy.Inject(fault.BucketFault{Node: leader.Name, Effect: fault.Hold, Match: at})
	urls := local.URLs(append([]*local.Node{leader}, m.writersBut(leader)...))
	go func() { ended <- m.try(append(args, "--url", strings.Join(urls, ","))...) }()
	select {
	case <-hold.Hit:
	case early := <-ended:
		m.t.Fatalf("the command ended before its leader could be killed: %+v", early)
	}
	leader.Kill()
	hold.Lift()
	m.crash(leader)
	return <-ended
}

func TestWhatDuckDBWroteIsAdoptedErasedAndUndoneWhileLeadersDie(t *testing.T) {
	need.Long(t)
	need.Program(t, "duckdb")
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Flags: withUndoWindow, Writers: 3, Readers: 1, Compactors: 1})
	m, today := migration{c, filepath.Join(t.TempDir(), "wind.duckdb")}, firstHour.Truncate(24*time.Hour)
	// No row is within days of the wrong retention's cutoff, which moves.
	first, cutoff := today.AddDate(0, 0, -40), today.AddDate(0, 0, -20)
	m.duckDB(fmt.Sprintf(`create table wind as select make_timestamp((%d + n * 1200) * 1000000) as time, 's' || t %% 3 as site, 't' || t as turbine,
		if(n %% 11 = 3, null, hash(t, n) %% 5000)::double as kw from range(10, 80) a(t), range(36 * 72) b(n) where n // 72 not between 17 and 22`, first.Unix()))
	m.export()

	m.interrupt(proxy, func(r fault.Request) bool { return strings.Contains(r.Key, "turbine=t79") },
		"adopt", "wind", "old/wind/", "--time", "time", "--tag", "site", "--tag", "turbine", "--delete-originals", "--yes").expect(t, 0, "Refused: 0")
	m.keelson("policy", "rollup", "wind", "--into", "wind_1h", "--window", "1h")
	m.keelson("policy", "retention", "wind", "365d", "--yes")
	m.killLeader()
	m.expectAll()

	m.deleteTurbine("t14", first, today, "--erase")
	m.duckDB("delete from wind where turbine = 't14'")
	m.killLeader()
	m.expectAll()

	var mistake api.SetRetentionResponse
	m.check(protojson.Unmarshal([]byte(m.keelson("policy", "retention", "wind", "20d", "--yes", "--json")), &mistake))
	m.killLeader()
	m.eventually("the old rows have expired", func(ctx context.Context) error {
		return m.agrees(ctx, "wind", fmt.Sprint("epoch(time) > ", cutoff.Unix()))
	})
	corrected := today.AddDate(0, 0, -10)
	m.eventually("the correction is saved", func(ctx context.Context) error {
		return m.postLines(ctx, m.leader(), fmt.Sprint("wind,site=s0,turbine=t12 kw=9999 ", corrected.UnixNano()))
	})
	m.duckDB(fmt.Sprint("update wind set kw = 9999 where turbine = 't12' and epoch(time) = ", corrected.Unix()))
	m.checkRunsOnce()

	undo := []string{"undo", fmt.Sprint(mistake.Index), "--yes", "--id", model.NewID().String()}
	var operator sync.WaitGroup
	operator.Go(func() { m.try(undo...) })
	m.killLeader()
	operator.Wait()
	m.eventually("the retention is undone", func(context.Context) error { return m.try(undo...).is(0) })
	m.killLeader()
	m.expectAll()

	m.try("adopt", "wind", "old/wind/", "--time", "time", "--tag", "site", "--tag", "turbine", "--delete-originals", "--yes").expect(t, 0, "Adopted 0 files")
	m.expectAll()
	m.checkRunsOnce()
	m.keelson("audit")
}
