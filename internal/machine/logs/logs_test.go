package logs

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestALogThatNobodyReadsHoldsUpNothingAndSaysWhatItLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, in := io.Pipe()
		q := NewQueue(slog.New(slog.NewTextHandler(in, nil)))
		logger := q.Logger().With("node", "a")
		logger.Info("line", "n", 0)
		synctest.Wait() // That one is stuck in the pipe.
		const lost = 10
		for n := range capacity + lost {
			logger.Info("line", "n", n+1)
		}
		q.Flush()

		lines := bufio.NewScanner(out)
		for n := range capacity + 1 {
			if want := fmt.Sprint("node=a n=", n); !lines.Scan() || !strings.HasSuffix(lines.Text(), want) {
				t.Fatalf("got %q, want %q", lines.Text(), want)
			}
		}
		if !lines.Scan() || !strings.HasSuffix(lines.Text(), fmt.Sprint("lines=", lost)) {
			t.Fatalf("got %q after the last line that was kept", lines.Text())
		}
	})
}

func TestFlushWaitsForTheLastLine(t *testing.T) {
	var out strings.Builder
	q := NewQueue(slog.New(slog.NewTextHandler(&out, nil)))
	q.Logger().Info("last")
	if q.Flush(); !strings.Contains(out.String(), "last") {
		t.Fatalf("got %q", out.String())
	}
}
