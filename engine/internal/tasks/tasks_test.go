package tasks_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
)

func TestAPanicIsItsGroupsErrorAndStopsTheOtherTasks(t *testing.T) {
	group, ctx := tasks.WithContext(t.Context())
	group.Go(func() error {
		<-ctx.Done()
		return ctx.Err()
	})
	group.Go(func() error { panic("an odd file") })
	if err := group.Wait(); err == nil || !strings.Contains(err.Error(), "an odd file") {
		t.Errorf("the group ended with %v", err)
	}
}

func TestAPanicOfWorkThatReportsToNobodyLeavesTheProcessRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := make(chan struct{}, 2)
		work := func() {
			began <- struct{}{}
			panic("a bug")
		}
		tasks.Go(work)
		tasks.After(time.Second, work)
		time.Sleep(2 * time.Second)
		if len(began) != 2 {
			t.Errorf("%d of 2 tasks ran", len(began))
		}
	})
}
