package recovery_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const hour = int64(time.Hour)

// host runs a restored state. Its format has a row at each end of a file's span.
type host struct {
	model.Executor
	ruin
	report recovery.Report
	// mu guards the state, since objects are taken at once.
	mu sync.Mutex
	// beforeCommit runs once. unreadable fails every read.
	beforeCommit func()
	unreadable   error
	// rewritten, if it is set, is shown each file that is copied.
	rewritten func(model.File)
	// oldLeader drops the condition of ProposeAsOf.
	oldLeader bool
	// slow makes it a database that may commit a file long after its upload.
	slow bool
	// orders are those that were proposed and accepted.
	orders []*logpb.Order
}

func (h *host) Read(context.Context, model.Freshness) (*state.View, model.Read, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.State.View(), model.Read{}, nil
}

func (h *host) Commit(ctx context.Context, change model.Change) (model.Position, error) {
	return h.Propose(ctx, must(state.EncodeCommit(change)))
}

func (h *host) Propose(ctx context.Context, command []byte) (model.Position, error) {
	return h.ProposeAsOf(ctx, command, 0)
}

func (h *host) ProposeAsOf(_ context.Context, command []byte, index uint64) (model.Position, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if before := h.beforeCommit; before != nil {
		h.beforeCommit = nil
		before()
	}
	for order := range h.State.View().Jobs().Orders() {
		if o := tables.OvertakerOf(order); o != nil && index != 0 && order.Index > index && !h.oldLeader && h.State.View().Overtakes([]tables.Overtaker{*o}, command) {
			return model.Position{}, model.Refuse(model.Conflict, "a delete has come since")
		}
	}
	outcome := h.Apply(command)
	if decoded := new(logpb.Command); outcome.Err() == nil && state.IsOrder(command) && proto.Unmarshal(command, decoded) == nil {
		h.orders = append(h.orders, decoded.GetJobs().GetOrder())
	}
	return outcome.Position, outcome.Err()
}

func (h *host) Format() (model.Executor, model.Objects) { return h, h }
func (h *host) Now() time.Time                          { return h.Log.Now }
func (*host) Key(table, _ string, id model.ID) string   { return "test/" + table + "/" + id.String() }

func (h *host) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if h.unreadable != nil {
		return nil, h.unreadable
	}
	return h.store.GetRange(ctx, key, offset, length)
}

func (h *host) Describe(_ context.Context, _ model.Objects, key string, _ int64) (model.File, error) {
	file, readable := h.uploaded[key]
	if !readable {
		return file, model.Refuse(model.Invalid, "its footer is damaged")
	}
	if file.Shard == model.RollupShard {
		return file, model.Refuse(model.Invalid, "it is a rollup's")
	}
	return file, nil
}

func (h *host) CommitsPromptly() bool { return !h.slow }

func (*host) IsMerge(file model.File) bool { return file.Index != 0 && file.AsOf == 0 }

func (*host) DescribeOrigin(context.Context, model.Objects, model.File) (string, error) {
	return "prod", nil
}

func (h *host) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (output model.Output, _ error) {
	if h.rewritten != nil {
		h.rewritten(inputs[0])
	}
	body, err := objects.GetRange(ctx, inputs[0].Key, 0, 4)
	if err != nil {
		return output, err
	}
	if string(body) != "rows" {
		return output, errors.New("the file is damaged")
	}
	rows := slices.DeleteFunc([]int64{inputs[0].Span.Min, inputs[0].Span.Max}, func(time int64) bool { return inputs[0].Hides(time, func(string) string { return "" }) })
	if len(rows) > 0 {
		output = model.Output{Body: body, Rows: uint64(len(rows)), Span: model.Span{Min: rows[0], Max: rows[len(rows)-1]}}
	}
	return output, nil
}

// restore ends the ruin's cluster, and starts the next.
func (r ruin) restore(t *testing.T, from *state.State) *host {
	check(t, r.store.Delete(t.Context(), []string{r.newer.Key}))
	restore := must(recovery.Survey(t.Context(), r.store, from, recovery.Watch{}))
	check(t, restore.Apply(t.Context(), 0))
	r.State, r.Term, r.Now = r.restored(t), restore.Start.Term+1, time.Now().Add(time.Second)
	r.Pass(0)
	return &host{ruin: r, report: restore.Report}
}

func (h *host) takeBack(t *testing.T) recovery.Taken {
	return must(recovery.TakeBack(t.Context(), h, h.store, 0, false))
}

// shown returns the times of the rows that a read of wind would give.
func (h *host) shown() (times []int64) {
	for file := range h.State.View().Files(model.Selection{Table: "wind", Span: model.AllTime()}) {
		times = append(times, slices.DeleteFunc([]int64{file.Span.Min, file.Span.Max}, func(time int64) bool { return file.Hides(time, nil) })...)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

func (h *host) untaken(t *testing.T) uint64 {
	return must(recovery.Untaken(t.Context(), h.store, h.State.View()))
}

func TestADeleteThatOvertakesACopyWins(t *testing.T) {
	for _, at := range []level.Level{level.Two, level.Three, level.Four} {
		for _, oldLeader := range []bool{false, true} {
			r := newRuinAt(t, at)
			backup := r.backUp(t)
			r.upload(t, "wind", model.Span{Min: 1, Max: 2})
			h := r.restore(t, backup)
			h.oldLeader, h.beforeCommit = oldLeader, func() { h.erase(t, "wind", model.Span{Min: 1, Max: 1}) }
			if h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) {
				t.Errorf("at level %d the table shows %v", at, h.shown())
			}
		}
	}
}

func TestBelowLevel4AWriteJustAfterTheLastDeleteIsTakenBack(t *testing.T) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	file := r.save(t, model.Span{Min: 1, Max: 2})
	earlier, _ := r.State.View().Jobs().CloseDelete(file, r.State.Position().Index)
	must(r.store.Create(t.Context(), earlier.Mark(file.Key), nil))
	r.leaveReceipt(t, r.erase(t, "wind", model.Span{Min: 1, Max: 1}))
	h := r.restore(t, backup)
	if h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) {
		t.Errorf("the table shows %v", h.shown())
	}
}

// dieInARace has the node die just after a delete has overtaken a copy of its row at time 1, and then runs take-back again.
func dieInARace(t *testing.T, oldLeader bool) (_ *host, died error) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	h := r.restore(t, backup)
	h.oldLeader, h.beforeCommit = oldLeader, func() {
		h.erase(t, "wind", model.Span{Min: 1, Max: 1})
		h.unreadable = errors.New("the node has died")
	}
	_, died = recovery.TakeBack(t.Context(), h, h.store, 0, false)
	h.unreadable = nil
	h.takeBack(t)
	return h, died
}

func TestBelowLevel4ADeleteThatRacesTakeBackOutlivesItsNode(t *testing.T) {
	if h, died := dieInARace(t, false); died == nil || !slices.Equal(h.shown(), []int64{2}) {
		t.Errorf("the table shows %v after %v", h.shown(), died)
	}
}

func TestADamagedObjectIsLeftAndAnUnreadableOneIsTriedAgain(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	damaged := r.upload(t, "wind", model.Span{Min: 1, Max: 1})
	check(t, r.store.Delete(t.Context(), []string{damaged.Key}))
	must(r.store.Create(t.Context(), damaged.Key, []byte("rots")))
	r.upload(t, "wind", model.Span{Min: 2, Max: 2})
	h := r.restore(t, backup)

	h.unreadable = errors.New("the connection broke")
	if _, err := recovery.TakeBack(t.Context(), h, h.store, 0, false); !errors.Is(err, h.unreadable) || h.untaken(t) != 2 {
		t.Fatalf("got %v, with %d objects to take", err, h.untaken(t))
	}
	h.unreadable = nil
	if taken := h.takeBack(t); len(taken.Left) != 1 || taken.Left[0].Key != damaged.Key || !slices.Equal(h.shown(), []int64{2}) || h.untaken(t) != 1 {
		t.Errorf("got %+v, and the table shows %v", taken, h.shown())
	}
}

func TestOnlyRowsThatWereNotTakenBackStandInTheWayOfTheSweep(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: 1, Max: 1})
	refused := r.upload(t, "wind", model.Span{Min: 2, Max: 2})
	must(r.store.Create(t.Context(), refused.Key+model.RefusedSuffix, nil))
	h := r.restore(t, backup)
	must(recovery.TakeBack(t.Context(), h, h.store, 0, true))
	if h.untaken(t) != 1 {
		t.Errorf("after a dry run %d objects are to be taken", h.untaken(t))
	}
	if taken := h.takeBack(t); len(taken.Left) != 1 || taken.Left[0].Key != refused.Key || !slices.Equal(h.shown(), []int64{1}) || h.untaken(t) != 0 {
		t.Errorf("got %+v, and the table shows %v", taken, h.shown())
	}
}

func TestAFileWhoseObjectIsDeletedAfterTheRestoreIsDropped(t *testing.T) {
	for _, at := range []level.Level{level.Two, level.Four} {
		r := newRuinAt(t, at)
		merged := r.save(t, model.Span{Min: 1, Max: 1})
		backup := r.backUp(t)
		r.Commit([]model.File{r.upload(t, "wind", model.Span{Min: 1, Max: 2})}, []model.File{merged})
		r.checkpoint(t)
		h := r.restore(t, backup)
		check(t, h.store.Delete(t.Context(), []string{merged.Key}))
		taken := h.takeBack(t)
		if _, live := h.State.View().Catalog().Lookup("wind", merged.ID, merged.Span); live || !slices.Equal(taken.Dropped, []string{merged.Key}) || taken.Rows != 2 {
			t.Errorf("at level %d got %+v, and the file is live: %v", at, taken, live)
		}
	}
}

func TestATableKeepsItsOrigin(t *testing.T) {
	for _, checkpointed := range []bool{true, false} {
		r := newRuin(t)
		backup := r.backUp(t)
		file := r.upload(t, "wind", model.Span{})
		check(t, r.Apply(r.Encode(model.Change{Add: []model.File{file}, Origins: map[string]string{"wind": "prod"}})).Err())
		if checkpointed {
			r.checkpoint(t)
		} else {
			file.AsOf = backup.Position().Index + 1
			r.uploaded[file.Key] = file
		}
		h := r.restore(t, backup)
		if h.takeBack(t); h.State.View().Jobs().Table("wind").Origin != "prod" {
			t.Errorf("the table has no origin; with a checkpoint: %v", checkpointed)
		}
	}
}

func TestADropThatOnlyAReceiptShowsEndsTheOrigin(t *testing.T) {
	r := newRuin(t)
	file := r.upload(t, "wind", model.Span{})
	check(t, r.Apply(r.Encode(model.Change{Add: []model.File{file}, Origins: map[string]string{"wind": "old"}})).Err())
	backup := r.backUp(t)
	r.checkpoint(t)
	r.leaveReceipt(t, r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}}))
	if origin := r.restore(t, backup).State.View().Jobs().Table("wind").Origin; origin != "" {
		t.Errorf("the dropped table has the origin %q", origin)
	}
}

// The restored retention is shorter than the one that the operator then repeats.
func TestOnlyThePresentRetentionKeepsRowsOut(t *testing.T) {
	r := newRuin(t)
	first := r.save(t, model.Span{Min: 3 * hour, Max: 3 * hour})
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: 0, Max: 2 * hour})
	h := r.restore(t, backup)
	h.expire(t, first)
	h.retain(t, "wind", h.Log.Now.UnixNano()-hour)
	if taken := h.takeBack(t); !slices.Equal(h.shown(), []int64{2 * hour}) || len(taken.Left) != 1 || !strings.Contains(taken.Left[0].Reason, "expired") {
		t.Errorf("got %+v, and the table shows %v", taken, h.shown())
	}
}

// A merge holds the rows of a file whose object is gone, and so whose window has frozen.
func TestAFrozenWindowKeepsOutNoMoreThanItMust(t *testing.T) {
	for at, want := range map[level.Level][]int64{level.Three: {0}, level.Four: {0, hour}} {
		r := newRuinAt(t, at)
		merged := r.save(t, model.Span{Min: hour, Max: hour})
		r.rollUp(t, "hours", model.Span{Min: hour, Max: 2*hour - 1})
		backup := r.backUp(t)
		r.upload(t, "wind", model.Span{Min: 0, Max: hour})
		check(t, r.store.Delete(t.Context(), []string{merged.Key}))
		h := r.restore(t, backup)
		if taken := h.takeBack(t); !slices.Equal(h.shown(), want) || len(taken.Left)+len(taken.Doubts) == 0 {
			t.Errorf("at level %d got %+v, and the table shows %v", at, taken, h.shown())
		}
	}
}

func TestARollupThatHasOutlivedItsRowsIsReportedAsLeft(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	window := model.Span{Max: hour - 1}
	raw := r.save(t, window)
	sums := r.rollUp(t, "hours", window)
	r.expire(t, raw)
	check(t, r.store.Delete(t.Context(), []string{raw.Key}))
	r.checkpoint(t)
	h := r.restore(t, backup)
	taken := h.takeBack(t)
	reported := slices.ContainsFunc(h.orders, func(order *logpb.Order) bool {
		return order.GetLeftBehind() != nil && order.Table == "hours" && spans.Of(order.GetLeftBehind()).Covers(sums.Span)
	})
	if len(taken.Left) != 1 || taken.Left[0].Key != sums.Key || !reported {
		t.Errorf("got %+v; the log knows of it: %v", taken, reported)
	}
	if h.setRollup(t, "hours"); h.isWhole(window) {
		t.Error("the rollup is set again, lacks the window's rows, and calls it whole")
	}
}

func TestWhatIsLeftBehindPushesOutNoOrder(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	h := r.restore(t, backup)
	for range 10_001 {
		h.order(t, &logpb.Order{Table: "other", Action: &logpb.Order_LeftBehind{LeftBehind: &logpb.Span{}}})
	}
	if h.takeBack(t); !slices.Equal(h.shown(), []int64{1, 2}) {
		t.Errorf("the table shows %v", h.shown())
	}
}

// An earlier release's report has no fates.
func TestAReportOfAnEarlierReleaseIsTakenBack(t *testing.T) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	file := r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	h := r.restore(t, backup)
	h.rewriteReport(t, recovery.Report{Cluster: h.report.Cluster, Source: h.report.Source, Start: h.report.Start, Unlisted: []recovery.Object{{Key: file.Key, Bytes: 4}}})
	h.erase(t, "wind", model.Span{Min: 1, Max: 1})
	if h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) {
		t.Errorf("the table shows %v", h.shown())
	}
}

// forgetOrders pushes every order out of the state's memory.
func (h *host) forgetOrders(t *testing.T) {
	for i := range int64(10_500) {
		h.retain(t, "other", 1000*hour+i)
	}
}

func TestTakingBackHeedsADeleteThatOnlyAReceiptRemembers(t *testing.T) {
	for _, restoresAgain := range []bool{false, true} {
		r := newRuin(t)
		backup := r.backUp(t)
		r.upload(t, "wind", model.Span{Min: 1, Max: 2})
		h := r.restore(t, backup)
		h.leaveReceipt(t, h.erase(t, "wind", model.Span{Min: 1, Max: 1}))
		if h.forgetOrders(t); restoresAgain {
			h = h.restore(t, h.backUp(t))
		}
		if h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) {
			t.Errorf("the table shows %v; after a second restore: %v", h.shown(), restoresAgain)
		}
	}
}

func TestTakingBackRefusesIfAForgottenDeleteHasNoReceipt(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	h := r.restore(t, backup)
	h.erase(t, "wind", model.Span{Min: 1, Max: 1})
	h.forgetOrders(t)
	if _, err := recovery.TakeBack(t.Context(), h, h.store, 0, false); err == nil || len(h.shown()) > 0 {
		t.Errorf("got %v, and the table shows %v", err, h.shown())
	}
}

func TestASecondRestoreAsksForNoDeleteThatItsSourceHasObeyed(t *testing.T) {
	r := newRuin(t)
	h := r.restore(t, r.backUp(t))
	obeyed := h.erase(t, "wind", firstHour)
	gaps := h.restore(t, h.backUp(t)).report.Gaps()
	if len(gaps) != 2 || gaps[0] != h.report.Gaps()[0] || gaps[0].Before > obeyed || gaps[1].After < obeyed {
		t.Errorf("the gaps are %v, and it has the delete at %d", gaps, obeyed)
	}
}

func TestAMergeHasHeededTheDeletesBeforeItsLastRow(t *testing.T) {
	for lead, want := range map[uint64]int{0: 0, 2: 1} {
		r := newRuin(t)
		backup := r.backUp(t)
		deleted := r.erase(t, "wind", firstHour)
		r.leaveReceipt(t, deleted)
		merge := r.upload(t, "wind", model.Span{Min: 1, Max: 1})
		merge.Index = deleted - 1 + lead
		r.uploaded[merge.Key] = merge
		h := r.restore(t, backup)
		if h.takeBack(t); len(h.shown()) != want {
			t.Errorf("with a last row at %d and a delete at %d, the table shows %v", merge.Index, deleted, h.shown())
		}
	}
}

// The clocks were set back, or a compactor was paused between reading its inputs and making its id.
func TestAMergeHeedsADeleteAfterItsLastRowWhateverItsIDSays(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	input := r.upload(t, "wind", model.Span{Min: 1, Max: 2})
	saved := r.Commit([]model.File{input}, nil).Index
	r.erase(t, "wind", model.Span{Min: 1, Max: 1})
	r.Pass(5 * time.Second)
	merge := r.upload(t, "wind", input.Span)
	input.Index = saved
	r.State.View().Jobs().Table("wind").Annotate(&input)
	r.Commit([]model.File{merge}, []model.File{input})
	index := r.erase(t, "wind", firstHour)
	r.purge(t, index, merge)
	merge.Index = saved
	r.uploaded[merge.Key] = merge

	h := &host{ruin: r.undo(t, backup, index)}
	if taken := h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) {
		t.Errorf("the table shows %v, after %+v", h.shown(), taken)
	}
}

func TestTakingBackAgainNamesTheSameDoubts(t *testing.T) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	r.save(t, firstHour)
	h := r.restore(t, backup)
	if first, again := h.takeBack(t).Doubts, h.takeBack(t).Doubts; len(first) != 1 || !slices.Equal(first, again) {
		t.Errorf("it names %v, and then %v", first, again)
	}
}

func TestAnObjectThatCannotSayWhatItIsIsNamedWhereItMayHoldRawRows(t *testing.T) {
	for _, expired := range []bool{false, true} {
		r := newRuin(t)
		if !expired {
			r.setRollup(t, "x/../wind") // The two tables share a folder.
		}
		backup := r.backUp(t)
		damaged := r.save(t, firstHour)
		if delete(r.uploaded, damaged.Key); expired {
			r.expire(t, damaged)
			r.checkpoint(t)
		}
		h := r.restore(t, backup)
		h.retain(t, "wind", 100*365*24*hour)
		if taken := h.takeBack(t); len(taken.Left) != 1 || taken.Left[0].Key != damaged.Key {
			t.Errorf("expired: %v; got %+v", expired, taken)
		}
	}
}

// takeBackBesideDeletes takes back the first hour of wind at level 3, with a delete of one series just before each commit.
func takeBackBesideDeletes(t *testing.T, table string, span model.Span) (*host, error) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.upload(t, "wind", firstHour)
	h := r.restore(t, backup)
	var erase func()
	erase = func() {
		rows := &logpb.RowDelete{Id: h.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "erased"}}}
		h.order(t, &logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: rows}})
		h.beforeCommit = erase
	}
	h.beforeCommit = erase
	_, err := recovery.TakeBack(t.Context(), h, h.store, 0, false)
	return h, err
}

func TestBelowLevel4TakeBackEndsBesideDeletesOfAnotherTable(t *testing.T) {
	if h, err := takeBackBesideDeletes(t, "other", firstHour); err != nil || len(h.shown()) != 2 {
		t.Errorf("got %v, and the table shows %v", err, h.shown())
	}
}

func TestBelowLevel4TakeBackEndsBesideDeletesOfAnotherTime(t *testing.T) {
	if h, err := takeBackBesideDeletes(t, "wind", model.Span{Min: hour, Max: 2 * hour}); err != nil || len(h.shown()) != 2 {
		t.Errorf("got %v, and the table shows %v", err, h.shown())
	}
}

func TestAnObjectWhosePrefixIsDeclaredAfterTakeBackStandsInTheWayOfTheSweep(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	file := r.File("wind", "", firstHour)
	file.Key, file.Bytes = "data/wind/"+file.ID.String(), 4
	must(r.store.Create(t.Context(), file.Key, []byte("rows")))
	r.uploaded[file.Key] = file
	h := r.restore(t, backup)
	if taken := h.takeBack(t); len(taken.Left) != 1 || h.untaken(t) != 0 {
		t.Fatalf("got %+v", taken)
	}
	h.order(t, &logpb.Order{Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: "data/", Swept: true}}})
	if h.untaken(t) != 1 {
		t.Error("the sweep may take it unasked")
	}
	if h.takeBack(t); len(h.shown()) == 0 || h.untaken(t) != 0 {
		t.Errorf("the table shows %v", h.shown())
	}
}

func TestAnObjectThatASecondHoldHasSparedStandsInTheWayOfTheSweep(t *testing.T) {
	for _, fromBackup := range []bool{false, true} {
		r := newRuin(t)
		backup, again := r.backUp(t), r.backUp(t)
		swept, spared := r.save(t, firstHour), r.save(t, firstHour)
		h := r.restore(t, backup)
		h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
		check(t, h.store.Delete(t.Context(), []string{swept.Key}))
		h.run(t, &logpb.Job{Kind: jobs.Sweep}, &logpb.JobResult{Orphans: []string{spared.Key}})
		if h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}}); h.untaken(t) != 1 {
			t.Errorf("%d objects stand in its way", h.untaken(t))
		}
		if h.checkpoint(t); !fromBackup {
			again = nil
		}
		h = h.restore(t, again)
		if taken := h.takeBack(t); taken.Untaken != 1 || taken.Left[0].Key != spared.Key || h.untaken(t) != 1 {
			t.Errorf("after another restore (from the backup: %v), got %+v", fromBackup, taken)
		}
		h.checkpoint(t)
		if h = h.restore(t, nil); h.untaken(t) != 1 {
			t.Errorf("after one more (the first from the backup: %v), %d objects stand in its way", fromBackup, h.untaken(t))
		}
	}
}
