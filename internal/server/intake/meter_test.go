package intake

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

var noon = time.Date(2026, 5, 1, 12, 0, 0, 0, time.UTC)

func saved(table string, points int) *model.Receipt {
	return &model.Receipt{Tables: []model.TablePoints{{Table: table, Saved: points}}}
}

func refused(table string, points int) *model.Receipt {
	return &model.Receipt{Refusal: "line 1: too old", Tables: []model.TablePoints{{Table: table, Refused: points, Cause: "too old"}}}
}

var revoked = &model.Receipt{Refusal: "revoked"}

// rig is a meter and its clock.
type rig struct {
	Meter
	passed time.Duration
}

func (r *rig) now() time.Time { return noon.Add(r.passed) }

// send repeats some receipts in turn, for a time.
func (r *rig) send(length, every time.Duration, receipts ...*model.Receipt) {
	for i := range int(length / every) {
		r.passed += every
		r.Count("gateway", receipts[i%len(receipts)], r.now())
	}
}

func TestWhichSendersNeedAPerson(t *testing.T) {
	const second, minute = time.Second, time.Minute
	good, bad := saved("wind", 10), refused("wind", 10)
	oneTable := &model.Receipt{Refusal: "line 9: too old", Tables: []model.TablePoints{{Table: "sun", Saved: 100}, bad.Tables[0]}}
	oneTurbine := &model.Receipt{Refusal: "line 9: too old", Tables: []model.TablePoints{{Table: "wind", Saved: 100, Refused: 1}}}
	busy := &model.Receipt{Tables: []model.TablePoints{{Table: "wind", Failed: 10}}}
	for name, c := range map[string]struct {
		happen func(*rig)
		want   string
	}{
		"a minute of refusals":   {func(r *rig) { r.send(61*second, second, revoked) }, `Most writes of "gateway" have been refused for 1m0s: revoked`},
		"under a minute":         {func(r *rig) { r.send(60*second, second, revoked) }, ""},
		"after a day of success": {func(r *rig) { r.send(24*time.Hour, second, good); r.send(61*second, second, bad) }, "for 1m0s: line 1: too old"},
		"two in three":           {func(r *rig) { r.send(5*minute, second, bad, bad, good) }, "Most writes"},
		"one in three":           {func(r *rig) { r.send(5*minute, second, bad, good, good) }, ""},
		"one table of two":       {func(r *rig) { r.send(2*minute, second, oneTable) }, `sends to table "wind" have been refused for 1m59s: too old`},
		"one turbine of many":    {func(r *rig) { r.send(5*minute, second, oneTurbine) }, ""},
		"one table behind garbled lines": {func(r *rig) {
			for i := range 2 * maxTablesPerSender {
				r.Count("gateway", &model.Receipt{Refusal: "garbled", Tables: []model.TablePoints{{Table: "sun", Saved: 100}, {Table: fmt.Sprint("junk", i), Refused: 1}}}, r.now())
			}
			r.send(3*minute, second, oneTable)
		}, `sends to table "wind"`},
		"a rare sender":           {func(r *rig) { r.send(30*minute, 15*minute, revoked); r.passed += 16 * minute }, "for 15m0s"},
		"a rare sender, mended":   {func(r *rig) { r.send(45*minute, 15*minute, revoked, revoked, good) }, ""},
		"two mistakes in one day": {func(r *rig) { r.send(4*time.Hour, 2*time.Hour, bad) }, ""},
		"mended":                  {func(r *rig) { r.send(time.Hour, second, bad); r.send(20*second, second, good) }, ""},
		"given up":                {func(r *rig) { r.send(time.Hour, second, bad); r.passed += minute }, ""},
		"the cluster is busy":     {func(r *rig) { r.send(5*minute, second, busy) }, ""},
	} {
		r := &rig{}
		c.happen(r)
		if got := r.Report(r.now()).Refusal; !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestTheRateIsAMeanOfTenSeconds(t *testing.T) {
	r := &rig{}
	r.send(time.Minute, time.Second, saved("wind", 100), refused("wind", 1))
	if got := r.Report(r.now()); got.Saved != 50 || got.Refused != 1 {
		t.Errorf("got %+v", got)
	}
	if got := r.Report(r.now().Add(11 * time.Second)); got.Saved+got.Refused != 0 {
		t.Errorf("after a pause, got %+v", got)
	}
}

func TestJunkNamesTakeBoundedRoomAndLoseNoCount(t *testing.T) {
	const tables = 20_000
	r := &rig{}
	for i := range tables {
		r.Count("gateway", refused(fmt.Sprint("junk", i), 1), noon)
		r.Count(fmt.Sprint("sender", i), revoked, noon)
	}
	for i := range tables {
		r.Count("other", saved(fmt.Sprint("wind", i), 2), noon)
	}
	var sum Points
	totals := r.Totals(noon)
	for _, points := range totals {
		sum.Saved += points.Saved
		sum.Refused += points.Refused
	}
	if len(totals) != MaxTables+1 || totals["wind0"].Saved != 2 || sum != (Points{Saved: 2 * tables, Refused: tables}) {
		t.Errorf("%d tables have %+v, and the first real one %+v", len(totals), sum, totals["wind0"])
	}
	if len(r.senders) > maxSenders || len(r.senders["gateway"]) > maxTablesPerSender+1 {
		t.Errorf("it keeps %d senders, and %d streaks of one", len(r.senders), len(r.senders["gateway"]))
	}

	later := noon.Add(placeLifetime + time.Second)
	if r.Refusals(later); len(r.Totals(later)) != 1 || len(r.senders) != 0 || r.totals.unsaved != 0 {
		t.Errorf("after a day it keeps %d tables and %d senders", len(r.Totals(later)), len(r.senders))
	}
}

func BenchmarkCount(b *testing.B) {
	for _, tables := range []int{10, 100_000} {
		b.Run(fmt.Sprint(tables, "-tables"), func(b *testing.B) {
			var receipts []*model.Receipt
			for i := range tables {
				receipts = append(receipts, saved(fmt.Sprint("wind", i), 5000))
			}
			m, i := &Meter{}, 0
			for b.Loop() {
				m.Count("gateway", receipts[i%tables], noon)
				i++
			}
		})
	}
}
