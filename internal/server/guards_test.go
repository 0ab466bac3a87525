package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func startAt(t *testing.T, at level.Level) *rig {
	members := roster.Found("test", 1, servertest.Founder, 1)
	members.Level = at
	return startWith(t, members).reading()
}

func TestTheGuardOfARetentionCountsTheWindowThatItsCutoffCuts(t *testing.T) {
	for at := level.Served; at <= level.Newest; at++ {
		r := startAt(t, at)
		r.add("t", 15) // in the window that begins in 1970, and is still open
		r.maintain("SetRollup", fmt.Sprintf(`{"id":"ID","table":"t","into":"u","window":"%ds"}`, 2*time.Now().Unix()), http.StatusOK)
		r.maintain("SetRetention", `{"table":"t","keep":"1s","dryRun":true}`, http.StatusOK, `"files":"15"`, `"large":true`)
	}
}

func TestAReopenIsRefusedUnderATierThatWouldDropItsRows(t *testing.T) {
	const reopen = `{"id":"ID","table":"t","minTime":"2000-01-01T00:00:00Z","maxTime":"2000-01-02T00:00:00Z"}`
	for at := level.Served; at <= level.Newest; at++ {
		r := startAt(t, at)
		r.maintain("SetRollup", `{"id":"ID","table":"t","into":"minutes","window":"60s"}`, http.StatusOK)
		r.maintain("SetRetention", `{"id":"ID","table":"minutes","keep":"86400s"}`, http.StatusOK)
		r.maintain("Reopen", reopen, http.StatusOK) // Nothing is made from the minutes.
		r.maintain("SetRollup", `{"id":"ID","table":"minutes","into":"hours","window":"3600s"}`, http.StatusOK)
		r.maintain("Reopen", reopen, http.StatusBadRequest, `\"minutes\" keeps nothing`)
	}
}

// tagged is an executor whose rollups keep their tags.
type tagged struct{ model.Streamer }

func (tagged) Abilities() model.Abilities { return model.Abilities{KeepsTags: true} }

func TestAReaderAsksTheWritersWhetherTheirRollupsKeepTags(t *testing.T) {
	need.Long(t)
	for _, keep := range []bool{false, true} {
		members, _ := servertest.Fleet(1, 1)
		writer := startWith(t, members).reading()
		members.Members = slices.Clone(members.Members)
		members.Members[0].Address = strings.TrimPrefix(writer.url, "http://")
		reader := startWith(t, members).reading()
		reader.solo.Change(func(c *servertest.Solo) { c.News.Self = members.Members[1] })
		map[bool]*rig{true: writer, false: reader}[keep].node.SetExecutor(guard.Executor(tagged{}, slog.New(slog.DiscardHandler)))
		reader.maintain("Delete", `{"id":"ID","table":"t",`+allTime+`,"tags":{"a":"b"}}`, http.StatusOK)
		if d := slices.Collect(reader.solo.Replica.View().Jobs().Orders())[0].GetDelete(); d.Opaque == keep {
			t.Errorf("the writer's rollups keep tags: %v, and the delete is %v", keep, d)
		}
	}
}
