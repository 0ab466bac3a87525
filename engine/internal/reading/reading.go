// Package reading turns listed files into vectors and the runs of visible rows in them. It fetches
// far ahead and in any order, decodes on several cores, and hands row groups on in the order given.
package reading

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// The slowest of a thousand requests takes 15 times as long as the usual one, and the work behind it has to wait.
	// So the reading runs far ahead, and leaves it to the node's queue how many requests are under way.
	groupsAhead = 256
	filesAhead  = 4 * groupsAhead
	// footerBytes is about what an open file holds besides its tail.
	footerBytes = 16 << 10
	// MostGroupBytes caps the estimate of a row group's memory. Only long strings come to more, and those are decoded in pieces.
	MostGroupBytes = 1 << 30
)

// Reader is the means to read with.
type Reader struct {
	// Objects may be an *Access, which keeps footers too and reads no more of a file than it must.
	Objects model.Objects
	// Cores decode the row groups. Waiting for the bucket takes none.
	Cores model.Cores
	// Ahead bounds the bytes that are fetched before they are needed.
	Ahead int64
	// Widen, if set, may allow so many bytes more than that. It is asked when the reading would have to wait.
	Widen func(bytes int64) bool
	// Footers is the memory for long footers.
	Footers model.Memory
	// RowGroups, if set, is the memory of those that are being visited. Their visits must then wait for nothing but their turn.
	RowGroups model.Memory
	// PartBytes, if set, is the size of the parts in which an adopted file's row groups are read. Their numbers depend on it.
	// An *Access shares its footers, and so cannot have it.
	PartBytes int64
}

// NewReader returns one that draws on a node's budget for a kind of work.
func NewReader(resources model.Resources, work model.Work, objects model.Objects, ahead int64) Reader {
	return Reader{
		Objects: objects, Cores: resources.Cores(work), Ahead: ahead,
		Footers: resources.Memory(model.FooterMemory), RowGroups: resources.Memory(model.RowGroupMemory),
	}
}

// Selection picks points.
type Selection struct {
	Span model.Span
	// Shard, if set, is the only one whose files are listed.
	Shard *string
	// Unveiled has them listed as in a model.Selection.
	Unveiled bool
	// Tags holds, for some tags, the values of which a series must have one. The empty value stands for a series without the tag.
	Tags map[string][]string
	// Match, if set, must accept the series too. It is called from several goroutines at once, and may give any answer once its context has ended.
	Match func(context.Context, points.Series) bool
	// TagTests follow from Match. They are asked once for each value in a row group, and spare it the series that they fail.
	TagTests []TagTest
	Striping model.Striping
	// Rehearses readies the cache for reads of any few series, and visits nothing.
	Rehearses bool
	parquetfile.Projection
}

// TagTest judges a series by the value of one tag, which is empty if it lacks that. Accepts is called as a Selection's Match is.
type TagTest struct {
	Name    string
	Accepts func(ctx context.Context, value string) bool
}

// Exactly returns the Tags of a selection that allows one value for each.
func Exactly(tags map[string]string) map[string][]string {
	sets := make(map[string][]string, len(tags))
	for name, value := range tags {
		sets[name] = []string{value}
	}
	return sets
}

// MayPick reports whether the catalog leaves it open that a file has such a point.
func (s *Selection) MayPick(file *model.File) bool {
	if !file.Span.Overlaps(s.Span) || !file.Striping.Overlaps(s.Striping) {
		return false
	}
	values, named := s.Tags[file.Striping.Tag]
	return !named || file.Striping.All() || slices.ContainsFunc(values, func(value string) bool { return file.Striping.Stripes.Overlaps(model.StripeOf(value)) })
}

// Request is what to read.
type Request struct {
	Selection
	Files []*model.File
	// Opened, if set, is shown each file in turn.
	Opened func(*parquetfile.Reader)
	// Sparing opens a file by its footer alone. That costs a further request for a small one, and is for a read of little of it.
	Sparing bool
	// Wants, if set, is asked in turn about each row group that the selection leaves in question.
	Wants func(file, group int) bool
}

// Open reads a file's footer.
func Open(ctx context.Context, objects model.Objects, file *model.File) (*parquetfile.Reader, error) {
	reader, err := parquetfile.OpenFile(ctx, objects, fetchOf(objects, file), file)
	return reader, Blame(file, err)
}

func fetchOf(objects model.Objects, file *model.File) parquetfile.Fetch {
	return func(ctx context.Context, offset, length int64) ([]byte, error) {
		return objects.GetRange(ctx, file.Key, offset, length)
	}
}

// FileError says which file could not be read.
type FileError struct {
	ID  model.ID
	Key string
	Err error
}

func (e *FileError) Error() string {
	return fmt.Sprintf("reading %s: %v", model.ObjectKey(e.Key), e.Err)
}

func (e *FileError) Unwrap() error { return e.Err }

// Blame makes a FileError of an error that is not nil.
func Blame(file *model.File, err error) error {
	if err == nil {
		return nil
	}
	return &FileError{file.ID, file.Key, err}
}

// Each visits the row groups that have a visible row. Visits run side by side, each on a core, up to
// their call of Group.AwaitTurn, and from there one at a time and in order. None is running when it returns.
func (r Reader) Each(ctx context.Context, request Request, visit func(*Group) error) error {
	access, cached := r.Objects.(*Access)
	if cached {
		tags, possible := access.narrow(request.Tags)
		if !possible {
			return nil
		}
		request.Tags = tags
	}
	p := pipeline{
		Request: request, cores: r.Cores, footers: r.Footers, rowGroups: r.RowGroups, objects: r.Objects, partBytes: r.PartBytes,
		sought: parquetfile.Seek(request.Tags), horizons: horizonsOf(request.Files),
	}
	err := tasks.Call(func() error {
		done, err := p.visitKept(ctx, visit)
		if err != nil || done == len(p.Files) {
			return err
		}
		return p.run(ctx, r, done, visit)
	})
	if cached && ctx.Err() == nil {
		access.forgetUnread(err)
	}
	return err
}

// horizonsOf returns, for each file, the first time in those behind it.
func horizonsOf(files []*model.File) []int64 {
	horizons := make([]int64, len(files))
	for i, first := len(files)-1, int64(math.MaxInt64); i >= 0; i-- {
		horizons[i], first = first, min(first, files[i].Span.Min)
	}
	return horizons
}

// run visits the files from a position on.
func (p *pipeline) run(ctx context.Context, r Reader, first int, visit func(*Group) error) error {
	ahead := max(r.Ahead/2, 1)
	p.wide, p.tails, p.chunks = semaphore.NewWeighted(ahead), newWindow(ahead, r.Widen), newWindow(ahead, r.Widen)
	p.files, p.groups = make(chan *openFile, min(filesAhead, len(p.Files)-first)), make(chan *Group, groupsAhead)
	p.visits = make(chan struct{}, r.Cores.Size())
	p.tasks, ctx = tasks.WithContext(ctx)
	p.tasks.Go(func() error { return p.open(ctx, first) })
	p.tasks.Go(func() error { return p.fetch(ctx) })
	p.tasks.Go(func() error { return p.decode(ctx, visit) })
	defer func() {
		for _, footer := range p.longFooters {
			footer.Release()
		}
	}()
	return p.tasks.Wait()
}

// pipeline has three stages, each of which starts its work in order and waits for none of it. Each takes
// what it needs in that order too, so the oldest row group never waits for something that a later one holds.
type pipeline struct {
	Request
	sought             parquetfile.Sought
	horizons           []int64
	objects            model.Objects
	cores              model.Cores
	footers, rowGroups model.Memory
	tails, chunks      window
	partBytes          int64
	tasks              *tasks.Group
	// wide bounds the footers that are open ahead, and longer than their files' sizes suggested.
	wide *semaphore.Weighted
	// longFooters is all that it has reserved for them. An error leaves some files open.
	longFooters []model.Reservation

	files  chan *openFile
	groups chan *Group
	// visits has a place for each core. Without it, every group behind a slow one would be decoded and held.
	visits chan struct{}
}

type openFile struct {
	position int
	// opened is closed once reader or err is set, or the footer has proved long. due says that the file's turn has come.
	opened chan struct{}
	due    context.CancelFunc
	reader *parquetfile.Reader
	err    error
	// held is of the pipeline's tails, and wide of its wide footers. A long footer needs footerBytes, which footer holds once the file is open.
	held, wide, footerBytes int64
	footer                  model.Reservation
}

func (p *pipeline) open(ctx context.Context, first int) (err error) {
	defer close(p.files)
	access, cached := p.objects.(*Access)
	for position, file := range p.Files {
		if position < first || !p.MayPick(file) {
			continue
		}
		var kept *parquetfile.Reader
		if cached {
			kept = access.keptFooter(file)
		}
		if kept != nil && p.passesOver(kept) {
			continue
		}
		untilDue, due := context.WithCancel(ctx)
		f := &openFile{position: position, opened: make(chan struct{}), due: due}
		if f.held, err = p.tails.take(ctx, p.tailBytes(file)+footerBytes); err != nil {
			return err
		}
		if err := send(ctx, p.files, f); err != nil {
			return err
		}
		if kept == nil {
			p.tasks.Go(func() error { return p.openAhead(ctx, untilDue, f) })
			continue
		}
		f.reader = access.through(kept, file)
		close(f.opened)
	}
	return nil
}

// passesOver reports whether nothing is wanted of a file that is open already. Most flushes lack any one series.
func (p *pipeline) passesOver(file *parquetfile.Reader) bool {
	for group := range file.Groups() {
		if p.mayCarry(file, group) {
			return false
		}
	}
	return p.Opened == nil
}

func (p *pipeline) mayCarry(file *parquetfile.Reader, group int) bool {
	if len(p.sought) > 0 && file.HasDirectory(group) {
		return file.MayHold(group, p.sought)
	}
	return len(p.Tags) == 0 || file.MayCarry(group, p.Tags)
}

func (p *pipeline) fetch(ctx context.Context) error {
	defer close(p.groups)
	var hider *Hider
	for f := range p.files {
		if err := p.awaitOpen(ctx, f); err != nil {
			return err
		}
		hider = hider.For(p.Files[f.position])
		numbers, err := p.prepare(ctx, f)
		if err != nil {
			return Blame(p.Files[f.position], err)
		}
		if len(numbers) == 0 {
			p.closeFile(f)
		}
		for batch := range p.batchesOf(f.reader, p.groupsOf(f, numbers, hider)) {
			if err := p.start(ctx, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepare returns the numbers of the groups that have to be read, once the file is ready for that.
func (p *pipeline) prepare(ctx context.Context, f *openFile) ([]int, error) {
	if p.partBytes > 0 {
		if err := f.reader.Divide(p.partBytes); err != nil {
			return nil, err
		}
	}
	if p.Opened != nil {
		p.Opened(f.reader)
	}
	if err := p.makeDirectories(ctx, f); err != nil {
		return nil, err
	}
	numbers := slices.DeleteFunc(p.inQuestion(f.reader), func(number int) bool { return p.Wants != nil && !p.Wants(f.position, number) })
	numbers, err := f.reader.RuleOut(ctx, numbers, p.Tags, p.cores, p.rowGroups)
	if err != nil || len(numbers) == 0 || p.NoCells {
		return numbers, err
	}
	return numbers, f.reader.Prepare(ctx, numbers, p.Projection, p.cores, p.rowGroups)
}

// makeDirectories spares a read of a few series the requests for the groups that lack them.
func (p *pipeline) makeDirectories(ctx context.Context, f *openFile) error {
	if len(p.sought) == 0 {
		return nil
	}
	core := cores.Turn{Cores: p.cores}
	defer core.End()
	for _, number := range p.inQuestion(f.reader) {
		if !f.reader.LacksDirectory(number) {
			continue
		}
		if err := core.Begin(ctx); err != nil {
			return err
		}
		if err := f.reader.MakeDirectory(ctx, number); err != nil {
			return err
		}
	}
	return nil
}

func (p *pipeline) inQuestion(file *parquetfile.Reader) (numbers []int) {
	for number := range file.Groups() {
		if file.Span(number).Overlaps(p.Span) && p.mayCarry(file, number) {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) == 0 || !file.MayHave(p.Projection) {
		return nil
	}
	return numbers
}

// groupsOf makes each as it is asked for. A list would keep all that they fetch and decode until the file's end.
func (p *pipeline) groupsOf(f *openFile, numbers []int, hider *Hider) iter.Seq[*Group] {
	horizons, horizon := make([]int64, len(numbers)), p.horizons[f.position]
	for i, number := range slices.Backward(numbers) {
		horizons[i], horizon = horizon, min(horizon, f.reader.Span(number).Min)
	}
	return func(yield func(*Group) bool) {
		for i, number := range numbers {
			g := &Group{
				File: f.position, Number: number, Span: f.reader.Span(number), Only: f.reader.Groups() == 1, Horizon: horizons[i],
				stored: f.reader.Group(number, p.Projection), hider: hider,
			}
			g.stored.Pick(p.sought)
			if i == len(numbers)-1 {
				g.last = f
			}
			if !yield(g) {
				return
			}
		}
	}
}

func (p *pipeline) decode(ctx context.Context, visit func(*Group) error) error {
	previous := noWait
	for g := range p.groups {
		if err := await(ctx, g.fetched); err != nil {
			return err
		}
		leave, err := p.admit(ctx, g)
		if err != nil {
			return err
		}
		g.ctx, g.turn, previous = ctx, previous, g.done
		p.tasks.Go(func() error {
			defer leave()
			if err := g.visit(&p.Selection, p.Files[g.File], visit); err != nil {
				return err // and no later group has its turn
			}
			p.chunks.Release(g.held)
			if g.last != nil {
				p.closeFile(g.last)
			}
			g.pass()
			return nil
		})
	}
	return nil
}

// admit waits for a place among the visits, for the memory to decode a group, and then for a core.
func (p *pipeline) admit(ctx context.Context, g *Group) (leave func(), err error) {
	if err := send(ctx, p.visits, struct{}{}); err != nil {
		return nil, err
	}
	release := func() {}
	if p.rowGroups != nil {
		const copies = 2 // A page is held beside what it decodes to.
		held, err := p.rowGroups.Reserve(ctx, "", int64(min(copies*g.stored.DecodedBytes(), MostGroupBytes)))
		if err != nil {
			return nil, err
		}
		release = held.Release
	}
	g.core.Cores = p.cores
	if err := g.core.Begin(ctx); err != nil {
		release()
		return nil, err
	}
	return func() {
		g.core.End()
		release()
		<-p.visits
	}, nil
}

// window bounds how far one pipeline fetches ahead. It lets through, by itself, what is larger than all of it.
type window struct {
	*semaphore.Weighted
	size  int64
	widen func(bytes int64) bool
}

func newWindow(bytes int64, widen func(int64) bool) window {
	w := window{semaphore.NewWeighted(math.MaxInt64), bytes, widen}
	w.TryAcquire(math.MaxInt64 - bytes)
	return w
}

// take is for one goroutine.
func (w *window) take(ctx context.Context, bytes int64) (int64, error) {
	if w.TryAcquire(bytes) {
		return bytes, ctx.Err()
	}
	if w.widen != nil && w.widen(bytes) {
		w.size += bytes
		return bytes, ctx.Err()
	}
	bytes = min(bytes, w.size)
	return bytes, w.Acquire(ctx, bytes)
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
