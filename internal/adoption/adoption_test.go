package adoption

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// rig is a writer on the real state machine. Each of its objects holds the time of one row, in digits, which are also the value of its tags.
type rig struct {
	t     *testing.T
	store *bucket.Memory
	reads atomic.Int64
	// beforeCommit, if set, runs once, between a run's judging and its commit.
	beforeCommit func()
	archiveErr   error

	mu  sync.Mutex
	log *statetest.Log
}

func newRig(t *testing.T, objects int) *rig {
	r := &rig{t: t, log: statetest.New(t)}
	r.store = bucket.NewMemory(r.Now)
	for i := range objects {
		r.upload(fmt.Sprintf("old/%04d", i), strconv.Itoa(i%7))
	}
	return r
}

func (r *rig) upload(key, body string) {
	_, etag, _ := r.store.Get(r.t.Context(), key)
	if _, err := bucket.Replace(r.t.Context(), r.store, key, []byte(body), etag); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) view() *state.View {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.State.View()
}

func (r *rig) apply(command []byte) (model.Position, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	outcome := r.log.Apply(command)
	return outcome.Position, outcome.Err()
}

func (r *rig) Now() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Now
}

func (r *rig) ReadWhole(context.Context, model.Freshness) (*state.View, error) { return r.view(), nil }

func (r *rig) Reserve(context.Context) (uint64, error) {
	at, err := r.apply(state.EncodeReserve(model.NewIDAt(r.Now())))
	return at.Index, err
}

func (r *rig) CommitAdoption(_ context.Context, change model.Change) (model.Position, error) {
	if before := r.beforeCommit; before != nil {
		r.beforeCommit = nil
		before()
	}
	return r.apply(r.log.Encode(change))
}

func (r *rig) AwaitArchived(context.Context, uint64) error { return r.archiveErr }

func (r *rig) DescribeOriginal(ctx context.Context, objects model.Objects, task model.OriginalTask) (model.Original, error) {
	r.reads.Add(1)
	body, err := objects.GetRange(ctx, task.Key, 0, task.Size)
	if err != nil {
		return model.Original{}, err
	}
	if string(body) == "unreachable" {
		return model.Original{}, errors.New("the connection was reset")
	}
	at, err := strconv.ParseInt(string(body), 10, 64)
	if err != nil {
		return model.Original{}, model.Refuse(model.Invalid, "it holds no time")
	}
	takesRow := func(d model.Delete) bool {
		d.Span = model.AllTime() // It may have been adopted by another time.
		return d.Hides(at, func(string) string { return string(body) })
	}
	described := model.Description{Span: model.Span{Min: at, Max: at}, Rows: 1}
	return model.Original{Description: described, LacksErased: !slices.ContainsFunc(task.Erased, takesRow)}, nil
}

func (r *rig) adoption(owned bool) *Adoption {
	return &Adoption{Node: r, Store: r.store, Executor: r, Table: "t", Prefix: "old/", Owned: owned}
}

// expect runs an adoption, of whose refusals each must hold its phrase.
func (r *rig) expect(owned bool, adopted, known uint64, refusals ...string) {
	r.t.Helper()
	r.expectOf(r.adoption(owned), adopted, known, refusals...)
}

func (r *rig) expectOf(a *Adoption, adopted, known uint64, refusals ...string) {
	r.t.Helper()
	var got api.AdoptResponse
	err := a.Run(r.t.Context(), func(batch *api.AdoptResponse) error {
		batch.Adopted, batch.Known = batch.Adopted+got.Adopted, batch.Known+got.Known
		proto.Merge(&got, batch)
		return nil
	})
	explained := slices.EqualFunc(got.Refused, refusals, func(o *api.RefusedObject, phrase string) bool { return strings.Contains(o.Reason, phrase) })
	if err != nil || got.Adopted != adopted || got.Known != known || !explained {
		r.t.Fatalf("got %v and %v; want %d adopted, %d known and the refusals %q", &got, err, adopted, known, refusals)
	}
}

func (r *rig) files() []model.File {
	return slices.Collect(r.view().Files(model.Selection{Table: "t", Span: model.AllTime()}))
}

func TestARunThatIsBrokenOffGoesOnAndReadsNothingThatWasSaved(t *testing.T) {
	need.Long(t)
	r, stop := newRig(t, 7500), errors.New("stop")
	if err := r.adoption(false).Run(t.Context(), func(*api.AdoptResponse) error { return stop }); !errors.Is(err, stop) {
		t.Fatal(err)
	}
	if ahead := r.reads.Swap(0); ahead > (pagesAhead+2)*bucket.MaxBatch {
		t.Errorf("%d objects were read for the first page", ahead)
	}
	r.expect(false, 6500, 1000)
	if len(r.files()) != 7500 || r.reads.Load() != 6500 {
		t.Errorf("%d files are listed, after %d reads", len(r.files()), r.reads.Load())
	}
}

func TestARunThatIsOvertakenAddsNothingTwice(t *testing.T) {
	for _, removed := range []bool{false, true} {
		r := newRig(t, 5)
		r.beforeCommit = func() {
			if r.expect(true, 5, 0); removed {
				r.rewrite()
			}
		}
		r.expect(true, 0, 5)
	}
	r := newRig(t, 5)
	r.beforeCommit = func() { // A client removes what the other run has added.
		r.expect(true, 5, 0)
		r.log.Commit(nil, r.files())
	}
	r.expect(true, 0, 0, slices.Repeat([]string{"not known to have its rows"}, 5)...)
	if files := r.files(); len(files) > 0 {
		t.Errorf("%d files were added again", len(files))
	}
}

func TestOfTwoObjectsWithOneTimeTheLaterRanksHigher(t *testing.T) {
	r := newRig(t, 1100)
	r.expect(false, 1100, 0)
	files, highest := r.files(), map[int64]uint64{}
	slices.SortFunc(files, func(a, b model.File) int { return strings.Compare(a.Key, b.Key) })
	for _, file := range files {
		alias, _ := model.ParseAlias(file.Key)
		if alias.Rank <= highest[file.Span.Min] || alias.Rank >= file.Index {
			t.Fatalf("%s follows the rank %d, and has the index %d", file.Key, highest[file.Span.Min], file.Index)
		}
		highest[file.Span.Min] = alias.Rank
	}
}

func TestWhatCannotBeUsedIsNamedAndTheRestGoOn(t *testing.T) {
	r := newRig(t, 1)
	r.upload("old/a", "garbage")
	r.upload("old/b\x7f", "1")
	r.upload("old/c"+strings.Repeat("x", 700), "1")
	r.upload("old/d.parquet", "")
	r.upload("old/e//f,%2F \\,keep", "1")
	r.expect(false, 2, 0, "no time", "unprintable", "the limit is 768", "empty")

	r.upload("old/a", "unreachable")
	if err := r.adoption(false).Run(t.Context(), nil); model.ReasonOf(err) != model.Overloaded {
		t.Errorf("a failure of the bucket must end the run, and gave %v", err)
	}
}

func TestAKeyWhoseRowsLiveOnIsNotAdoptedAgain(t *testing.T) {
	for _, owned := range []bool{false, true} {
		r := newRig(t, 1)
		r.expect(owned, 1, 0)
		r.rewrite()
		r.log.Pass(time.Minute)
		r.expect(owned, 0, 1)
		if r.upload("old/0000", "0"); owned {
			r.expect(false, 0, 0, "WILL BE DELETED")
			continue
		}
		r.expect(false, 0, 1)
		r.upload("old/0000", "1")
		r.expect(false, 0, 0, "could bring those back")
	}
}

func TestARestoreKeepsTheKeysThatTheLostHistoryCondemned(t *testing.T) {
	r := newRig(t, 1)
	r.expect(true, 1, 0)
	r.log.Commit(nil, r.files())
	lost := r.view()
	r.log = statetest.New(t)
	r.log.State.InheritHolds(1, lost)
	r.upload("old/0000", "1")
	r.expect(false, 0, 0, "condemned")
}

func TestAnOlderVersionIsNotAdoptedOnceTheNewerIsDeleted(t *testing.T) {
	c := claim{content: 2, file: model.NewIDAt(time.Unix(1000, 0)), standing: condemnedVersion, home: thisTable}
	for _, o := range []struct {
		version  uint64
		modified int64
		want     outcome
	}{{1, 900, refused}, {2, 990, adoptedBefore}, {3, 1000, adoptable}} {
		if got := c.judge(sighting{o.version == c.content, true, time.Unix(o.modified, 0), false}); got.outcome != o.want {
			t.Errorf("version %d: got %v, want %v", o.version, got, o.want)
		}
	}
}

func TestLevel4TakesNoAdoptedFile(t *testing.T) {
	r := newRig(t, 1)
	r.log = statetest.NewAt(t, level.Four)
	alias := model.Alias{Object: "old/0000", ID: r.log.ID(), ETag: "e"}
	_, commitErr := r.CommitAdoption(t.Context(), model.Change{AsOf: 1, Add: []model.File{{ID: alias.ID, Key: alias.Key(), Table: "t"}}})
	for _, err := range []error{commitErr, r.adoption(false).Run(t.Context(), nil)} {
		if !strings.Contains(fmt.Sprint(err), "needs level 5") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAPrefixIsTakenAsPeopleTypeIt(t *testing.T) {
	const refused = "refused"
	for typed, want := range map[string]string{
		"old": "old/", "/old/": "old/", "./old": "old/", "old/f.parquet": "old/f.parquet", "/": "", "s3://b/p/old": "old/", "s3a://b/p": "",
		"": refused, "s3://b/p2/old": refused, "s3://other/p/old": refused, "_keelson": refused,
	} {
		got, err := ParsePrefix(typed, bucket.Location{Bucket: "b", Prefix: "p/"})
		if err != nil {
			got = refused
		}
		if got != want {
			t.Errorf("%q: got %q, want %q", typed, got, want)
		}
	}
}

func TestATableWithALogIsRefused(t *testing.T) {
	r := newRig(t, 1)
	r.upload("old/_delta_log/0.json", "{}")
	if err := r.adoption(false).Run(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "Delta Lake") {
		t.Errorf("got %v", err)
	}
}

// hidesVersions has versions, and lets none be read by its id.
type hidesVersions struct{ bucket.Client }

func (h hidesVersions) Do(ctx context.Context, request bucket.Request) (bucket.Reply, error) {
	if alias, _ := model.ParseAlias(request.Key); alias.VersionID != "" {
		return bucket.Reply{}, bucket.ErrDenied
	}
	reply, err := h.Client.Do(ctx, request)
	reply.VersionID = "a/b,c"
	return reply, err
}

func TestNothingIsAdoptedWithoutTheRightToReadVersions(t *testing.T) {
	r := newRig(t, 3)
	a := r.adoption(false)
	a.Store = bucket.Methods{Client: hidesVersions{bucket.ClientOf(r.store)}}
	if err := a.Run(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "s3:GetObjectVersion") || len(r.files()) > 0 {
		t.Errorf("got %v and %d files", err, len(r.files()))
	}
}

func TestOnlyObjectsOfDifferentSeriesOrTimesShareARank(t *testing.T) {
	var candidates []*candidate
	for _, values := range [][]string{{"a", ""}, {"b", ""}, {"a", "x"}, {"", "y"}, nil} {
		candidates = append(candidates, &candidate{original: model.Original{TagValues: values}})
	}
	var ranks ranking
	r := newRig(t, 0)
	first := r.view().Position().Index + 1
	for batch := range slices.Chunk(candidates, 3) {
		if err := ranks.extend(t.Context(), r, batch); err != nil {
			t.Fatal(err)
		}
	}
	for i, depth := range []uint64{0, 0, 1, 1, 2} {
		if candidates[i].rank != first+depth {
			t.Errorf("object %d has the rank %d, want %d", i, candidates[i].rank, first+depth)
		}
	}
}

func TestNoObjectIsReportedUntilItsAdoptionIsArchived(t *testing.T) {
	r := newRig(t, 40)
	r.archiveErr = errors.New("the archive is behind")
	reasons := []model.Reason{"", model.Overloaded} // Only a run that has saved nothing may end in a refusal.
	for i, run := range []string{"that saves them", "that finds them saved"} {
		err := r.adoption(false).Run(t.Context(), func(batch *api.AdoptResponse) error {
			t.Errorf("the run %s reported %v", run, batch)
			return nil
		})
		if !strings.Contains(fmt.Sprint(err), r.archiveErr.Error()) || model.ReasonOf(err) != reasons[i] {
			t.Errorf("the run %s ended with %v", run, err)
		}
	}
	r.archiveErr = nil
	r.expect(false, 0, 40)
}
