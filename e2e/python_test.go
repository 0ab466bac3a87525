package e2e_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnEngineInPythonRollsUpAndErasesAcrossAFailover(t *testing.T) {
	need.Long(t)
	need.Program(t, "python3")
	t.Parallel()
	writer := filepath.Join(t.TempDir(), "writer")
	run(t, nil, need.Program(t, "go"), "build", "-o", writer, "../examples/python").expect(t, 0)
	script, err := filepath.Abs("../examples/python/engine.py")
	if err != nil {
		t.Fatal(err)
	}
	c := start(t, local.Config{Writers: 3, Binary: writer, BucketBinary: os.Args[0], Flags: []string{"--engine", script}})

	minute := time.Now().Add(-time.Hour).Truncate(time.Minute).UnixNano()
	row := func(offset int64, turbine string, energy int) string {
		return fmt.Sprint(minute+offset, ",", turbine, ",", energy)
	}
	write := func(rows ...string) {
		id, body := model.NewID(), []byte(strings.Join(rows, "\n"))
		file := model.File{
			ID: id, Key: "energy/" + id.String() + ".csv", Table: "energy", Meta: []byte("energy/1"),
			Span: model.Span{Min: minute, Max: minute + 9}, Rows: uint64(len(rows)), Bytes: uint64(len(body)),
		}
		_, err := c.objects().Create(c.ctx(), file.Key, body)
		c.check(err)
		_, err = c.client().Commit(c.ctx(), adding(file))
		c.check(err)
	}
	// The objects are read as they are, so a row that is only hidden still counts.
	awaitStored := func(table string, want ...string) {
		c.eventually(table+" is right", func(ctx context.Context) error {
			var got []string
			for _, file := range c.files(table) {
				body, err := c.objects().GetRange(ctx, file.Key, 0, int64(file.Bytes))
				if err != nil {
					return err
				}
				got = append(got, strings.Fields(string(body))...)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				return fmt.Errorf("it holds %q, want %q", got, want)
			}
			return nil
		})
	}

	write(row(0, "t1", 10), row(1, "t2", 200))
	write(row(2, "t1", 30), row(3, "t2", 400))
	c.keelson("policy", "rollup", "energy", "--window", "1m", "--into", "minutes")
	awaitStored("minutes", row(0, "t1", 40), row(0, "t2", 600))

	c.leader().Kill()
	write(row(4, "t1", 5))
	c.keelson("delete", "energy", "--tag", "turbine=t2", "--from", "now-2h", "--to", "now", "--erase", "--yes")
	awaitStored("energy", row(0, "t1", 10), row(2, "t1", 30), row(4, "t1", 5))
	awaitStored("minutes", row(0, "t1", 45))
}
