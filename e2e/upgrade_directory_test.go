package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
)

// The writer is alone and is always killed, so each saved file can only have come from its log.
func TestTheLogCrossesBuildsUntilItIsUpgraded(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, theLogCrossesBuildsUntilItIsUpgraded)
}

func theLogCrossesBuildsUntilItIsUpgraded(t *testing.T, b builds) {
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	writer, saved := c.leader(), 0
	saveAndRestartOn := func(binary string) {
		_, err := c.client(writer).Commit(c.ctx(), adding(foreignFile("t", time.Now())))
		c.check(err)
		saved++
		writer.Kill()
		writer.Binary = binary
		c.check(errors.Join(writer.Start(), writer.WaitReady(c.ctx())))
		if files := c.files("t"); len(files) != saved {
			t.Fatalf("%d of %d saved files are listed", len(files), saved)
		}
	}
	for _, binary := range []string{b.current, b.released, b.current} {
		saveAndRestartOn(binary)
	}

	c.keelson("upgrade", "finish", "--yes")
	c.awaitLevel(level.Newest)
	c.eventually("the log is upgraded", func(context.Context) error {
		identity, err := os.ReadFile(filepath.Join(writer.Data, "identity.json"))
		if err == nil && !strings.Contains(string(identity), fmt.Sprint(`"version":`, level.Newest)) {
			return fmt.Errorf("the identity is %s", identity)
		}
		_, missing := os.Stat(filepath.Join(writer.Data, "log", "first"))
		return errors.Join(err, missing)
	})
	saveAndRestartOn(b.current)

	writer.Kill()
	writer.Binary = b.released
	c.check(writer.Start())
	if writer.WaitReady(c.ctx()) == nil || !strings.Contains(writer.LogTail(), fmt.Sprintf("has format %d, and this build reads", level.Newest)) {
		t.Fatalf("the released build did not refuse the directory:\n%s", writer.LogTail())
	}
	writer.Binary = b.current
	c.check(errors.Join(writer.Start(), writer.WaitReady(c.ctx())))
	saveAndRestartOn(b.current)
	if _, err := os.Stat(filepath.Join(writer.Data, "set-aside")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("something was set aside: %v", err)
	}
}
