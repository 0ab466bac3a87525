package bench

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// bug is a wrong answer that the fake can be told to give.
type bug string

const (
	losesOneChange  bug = "loses one change"
	keepsRemoved    bug = "keeps the files that a swap removed"
	addsTwice       bug = "applies one change twice"
	altersFile      bug = "alters one file"
	overstatesIndex bug = "labels an old answer with a new index"
	ignoresMinIndex bug = "answers below the index that was asked for"
	reusesIndex     bug = "saves at an index that has passed"
	refusesValid    bug = "refuses a valid change"
	hidesDelete     bug = "lists a file without its pending delete"
	dropsPoint      bug = "drops a point"
)

// The bugs that strike once do so at this change, and a crash stops the fake for this long.
const (
	unluckyChange = 50
	fakeOutage    = 300 * time.Millisecond
)

// fake is a whole system in one struct: it is its own cluster and every node of it.
type fake struct {
	bug bug

	mu      sync.Mutex
	at      model.Position
	downTo  time.Time
	changes int
	files   map[string][]model.File
	values  map[string]map[int64]total // by table and time
}

func newFake(b bug) *fake {
	return &fake{bug: b, at: model.Position{Index: 1, Term: 1}, files: map[string][]model.File{}, values: map[string]map[int64]total{}}
}

func (f *fake) Name() string                                         { return "fake" }
func (f *fake) Start(context.Context, Setup, Fault) (Cluster, error) { return f, nil }
func (f *fake) Writers() []Node                                      { return []Node{f} }
func (f *fake) Readers() []Node                                      { return []Node{f} }
func (f *fake) AddReader(context.Context) (Node, error)              { return f, nil }
func (f *fake) RemoveReader(context.Context, Node) error             { return nil }
func (f *fake) Close() error                                         { return nil }
func (f *fake) Process() Process                                     { return Process{} }

func (f *fake) Leader(context.Context) (Node, uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f, f.at.Term, nil
}

func (f *fake) Inject(_ context.Context, fault Fault, _ Node) (func() error, error) {
	if fault != Crash {
		return nil, ErrUnsupported
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.at.Term, f.downTo = f.at.Term+1, time.Now().Add(fakeOutage)
	return func() error { return nil }, nil
}

var errDown = errors.New("no leader")

func (f *fake) Commit(_ context.Context, change model.Change) (model.Position, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Now().Before(f.downTo) {
		return model.Position{}, errDown
	}
	f.at.Index++
	table, add := change.Add[0].Table, slices.Clone(change.Add)
	if !strings.HasSuffix(table, "_deleted") {
		if f.changes++; f.changes == unluckyChange {
			switch f.bug {
			case losesOneChange:
				add = nil
			case addsTwice:
				add = append(add, add...)
			case altersFile:
				add[0].Rows++
			case reusesIndex:
				return model.Position{Index: 1, Term: 1}, nil
			case refusesValid:
				return model.Position{}, model.Refuse(model.Conflict, "no")
			}
		}
	}
	for i := range add {
		add[i].Index = f.at.Index
	}
	f.files[table] = slices.DeleteFunc(append(f.files[table], add...), func(file model.File) bool {
		return f.bug != keepsRemoved && slices.ContainsFunc(change.Remove, func(gone model.File) bool { return gone.ID == file.ID })
	})
	return f.at, nil
}

func selects(of model.Selection, file model.File) bool {
	return file.Span.Overlaps(of.Span) && (of.Shard == nil || *of.Shard == file.Shard)
}

func (f *fake) List(_ context.Context, of model.Selection, minIndex uint64) ([]model.File, uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.at.Index < minIndex {
		return nil, 0, errDown
	}
	read, label := f.at.Index, f.at.Index
	if of.Shard != nil && f.bug == overstatesIndex {
		read--
	} else if of.Shard != nil && f.bug == ignoresMinIndex {
		read, label = minIndex-1, minIndex-1
	}
	return slices.DeleteFunc(slices.Clone(f.files[of.Table]), func(file model.File) bool { return file.Index > read || !selects(of, file) }), label, nil
}

func (f *fake) Delete(_ context.Context, id model.ID, of model.Selection) (uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Now().Before(f.downTo) {
		return 0, errDown
	}
	for i, file := range f.files[of.Table] {
		if selects(of, file) && f.bug != hidesDelete {
			f.files[of.Table][i].PendingDeletes = []model.Delete{{ID: id}}
		}
	}
	time.AfterFunc(50*time.Millisecond, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.at.Index++
		f.files[of.Table] = slices.DeleteFunc(f.files[of.Table], func(file model.File) bool { return selects(of, file) })
	})
	f.at.Index++
	return f.at.Index, nil
}

func (f *fake) SetRetention(context.Context, model.ID, string, time.Duration) error { return nil }

func (f *fake) SetRollup(context.Context, model.ID, string, string, time.Duration, time.Duration) error {
	return nil
}

func (f *fake) Write(_ context.Context, body []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	lines := strings.Split(strings.TrimSpace(string(body)), "\n")
	if f.bug == dropsPoint {
		lines = lines[1:]
	}
	for _, line := range lines {
		// table,site=S,turbine=T power=VALUE,... TIME
		words := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(" ,=", r) })
		value, valueErr := strconv.ParseFloat(words[6], 64)
		at, timeErr := strconv.ParseInt(words[len(words)-1], 10, 64)
		if err := errors.Join(valueErr, timeErr); err != nil {
			return err
		}
		if f.values[words[0]] == nil {
			f.values[words[0]] = map[int64]total{}
		}
		f.values[words[0]][at] = f.values[words[0]][at].plus(total{1, value})
	}
	return nil
}

func (f *fake) Total(_ context.Context, table, _ string, span model.Span, _ time.Duration) (sum total, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for at, t := range f.values[strings.TrimSuffix(table, rollupOf(""))] {
		if span.Min <= at && at <= span.Max {
			sum = sum.plus(t)
		}
	}
	return sum, nil
}
