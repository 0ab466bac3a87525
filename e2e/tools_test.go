package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestOutsideToolsWork(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	n, points := c.leader(), readings(hoursAgo(1), 10)
	c.write("wind", points)
	file := c.files("wind")[0]
	commit := func() (body, fileID string) {
		fileID = model.NewID().String()
		return fmt.Sprintf(`{"id": %q, "add": [{"id": %q, "key": "other/%[2]s.dat", "table": "other",
			"minTime": "2027-01-01T00:00:00Z", "maxTime": "2027-01-01T01:00:00Z", "rows": 1, "bytes": 1}]}`, model.NewID(), fileID), fileID
	}

	t.Run("curl", func(t *testing.T) {
		curl := func(path string, args ...string) outcome {
			return run(t, nil, append([]string{need.Program(t, "curl"), "-sS", "--fail-with-body", n.URL() + path}, args...)...)
		}
		rpc := func(method, body string) outcome { return curl("/keelson.v1."+method, "--json", body) }
		curl("/api/v2/write?precision=s", "--retry", "2", "--data-binary", "solar,panel=a power=1.5\r\nsolar,panel=b power=2").expect(t, 0)
		rpc("QueryService/Query", `{"table": "solar", "field": "power"}`).expect(t, 0, "3.5")
		body, fileID := commit()
		first := rpc("CatalogService/Commit", body).expect(t, 0, "index", "term")
		position, _, _ := strings.Cut(first.out, `"archivedIndex"`) // The archive may have grown since.
		rpc("CatalogService/Commit", body).expect(t, 0, position)
		rpc("CatalogService/ListFiles", `{"table": "other", "maxStaleness": "90s"}`).expect(t, 0, fileID)
		curl("/metrics").expect(t, 0, "keelson_")
	})

	t.Run("grpcurl", func(t *testing.T) {
		grpcurl := need.Program(t, "grpcurl")
		rpc := func(method, body string) outcome {
			return run(t, nil, grpcurl, "-plaintext", "-d", body, n.Listen, "keelson.v1."+method)
		}
		run(t, nil, grpcurl, "-plaintext", n.Listen, "list").expect(t, 0, "CatalogService", "ClusterService", "MaintenanceService", "QueryService")
		body, fileID := commit()
		rpc("CatalogService/Commit", body).expect(t, 0, "index")
		rpc("CatalogService/ListFiles", `{"table": "other"}`).expect(t, 0, fileID)
		rpc("ClusterService/GetStatus", `{}`).expect(t, 0, `"leader": "writer-1"`)
		if _, answer, _ := c.post(c.ctx(), n.URL()+"/grpc.health.v1.Health/Check", "application/json", strings.NewReader("{}")); !strings.Contains(answer, `STATUS_SERVING`) {
			t.Errorf("the health check says %s", answer)
		}
		c.awaitPage(n.URL()+"/debug/pprof/goroutine?debug=1", 200, "goroutine profile")
	})

	t.Run("rclone", func(t *testing.T) {
		rclone := func(args ...string) outcome {
			flags := []string{need.Program(t, "rclone"), "--config", os.DevNull, "--s3-provider", "Other", "--s3-endpoint", c.Store.URL,
				"--s3-access-key-id", c.Store.AccessKey, "--s3-secret-access-key", c.Store.SecretKey}
			return run(t, c.Environ(), append(flags, args...)...)
		}
		rclone("lsf", "--recursive", ":s3:"+c.Store.Name).expect(t, 0, file.Key, headKey)
		if body := rclone("cat", ":s3:"+c.Store.Name+"/"+file.Key).expect(t, 0).out; uint64(len(body)) != file.Bytes {
			t.Errorf("downloaded %d bytes of %d", len(body), file.Bytes)
		}
	})

	t.Run("duckdb", func(t *testing.T) {
		duckdb := need.Program(t, "duckdb")
		body, _, err := c.objects().Get(t.Context(), file.Key)
		download := filepath.Join(t.TempDir(), "wind.parquet")
		if err != nil || os.WriteFile(download, body, 0o644) != nil {
			t.Fatalf("download %s: %v", file.Key, err)
		}
		var want strings.Builder
		for _, p := range points {
			if p.turbine == "west" {
				fmt.Fprintf(&want, "%d,%.1f\n", p.at.Unix(), p.power)
			}
		}
		query := fmt.Sprintf(`SELECT epoch(time)::BIGINT, power FROM '%s' WHERE turbine = 'west' ORDER BY time`, download)
		if got := run(t, nil, duckdb, "-csv", "-noheader", "-c", query).expect(t, 0).out; got != want.String() {
			t.Errorf("DuckDB read:\n%swant:\n%s", got, &want)
		}
	})
}
