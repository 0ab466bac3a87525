package past

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// ReportFormat is that of this build's reports. Those of earlier releases have a lower one. Each release reads
// the other's, so no field may change its type.
const ReportFormat = 3

// marksTakeBack is the format of the only release whose state shows that its take-back has run. The one before had such a command too.
const marksTakeBack = 2

// Report says what a restore keeps and what it gives up. It also holds all that the restore does to its source.
type Report struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	// Alive is set if the cluster still saves changes, so that the restore cannot be applied.
	Alive bool `json:"alive"`
	// Unheard are the addresses of the writers that could not be asked whether they have stopped.
	Unheard []string `json:"unheard"`
	// Writers says what has become of each old writer.
	Writers []OldWriter `json:"writers,omitempty"`
	// Recovered counts the entries that only the survivors' logs had.
	Recovered uint64 `json:"recovered,omitempty"`
	// Caveats say what the restore could not learn or use.
	Caveats []string `json:"caveats,omitempty"`

	// Ended is the old cluster's last state that could be rebuilt. Archived is set if that has every answer which waited for the archive.
	Ended    Point `json:"ended"`
	Archived bool  `json:"archived"`
	// Copy is set if the bucket is a copy of the cluster's own, and so is not known to be Archived.
	Copy bool `json:"copy,omitempty"`
	// Promoted is set if that copy was a mirror's. It is Archived if the promotion has fenced the original and copied the rest.
	Promoted bool `json:"promoted,omitempty"`
	// MovedFrom is set if that copy was a standby which its cluster listed. It is the location of that cluster's bucket.
	MovedFrom string `json:"movedFrom,omitempty"`
	// EndedLevel is the level of that state.
	EndedLevel level.Level `json:"endedLevel"`
	// Reached is the highest index of the old cluster that the bucket knows of.
	Reached uint64 `json:"reached"`
	// Source is the state that is restored. Lossless is set if it is Ended, and that is Archived.
	Source   Point `json:"source"`
	Lossless bool  `json:"lossless"`
	Files    int   `json:"files"`
	// EveryPoint is set if the restore is Lossless, and the bucket's objects bear that out: none is absent, and none Unaccounted.
	EveryPoint bool `json:"everyPoint"`
	// UndoWindow is that of the deletes which are repeated, and can still be undone.
	UndoWindow time.Duration `json:"undoWindow,omitempty"`
	// EveryCommit is set if the restore is Lossless, and has every plain commit that was confirmed. Enough logs have
	// survived to show that, or the old cluster has taken up the announcement of a promotion.
	EveryCommit bool `json:"everyCommit"`
	// Newer is Ended, if that is later than the source.
	Newer *Point `json:"newerCheckpoint,omitempty"`
	// RedoneFrom is set only by an earlier release, whose source held from that index on only what clients saved.
	RedoneFrom uint64 `json:"redoneFrom,omitempty"`
	// Final holds the indexes of the orders that the source could undo, and that the old cluster has since made final.
	Final []uint64 `json:"final,omitempty"`
	// Undone holds the indexes that this restore and the earlier ones have left out or revived. None is repeated, unless it comes
	// to be Overruled.
	Undone []uint64 `json:"undone,omitempty"`
	// UndoneAgain holds the indexes of the source's orders that the restore takes back, as the old cluster had.
	UndoneAgain []uint64 `json:"undoneAgain,omitempty"`
	// Revived are the deletes that were undone, and that stand all the same, at their RepeatedAt, since the source refuses their undo.
	Revived []Delete `json:"revived,omitempty"`
	// Overruled are the deletes that an order has made final while they were revived. No undo from before that counts.
	Overruled []Delete `json:"overruled,omitempty"`

	// Deletes are those that came after the source, and those that an earlier restore could not apply to it.
	Deletes []Delete `json:"deletes"`
	// DeletesKnown is an index up to which every confirmed delete is known. DeleteGaps say where one may be lacking, since
	// this restore or an earlier one had no archive, or lacked the record of an order.
	DeletesKnown uint64 `json:"deletesKnownUpTo"`
	DeleteGaps   []Gap  `json:"deleteGaps,omitempty"`
	// Eased are the retentions that are not restored as they were, since the old cluster later kept more.
	Eased []Eased `json:"eased,omitempty"`
	// Unswept are the prefixes under which the source's sweep would delete, and the old cluster's no longer did.
	Unswept []string `json:"unswept,omitempty"`
	// Reloaded says where a table may have been given points after a drop that is repeated.
	Reloaded []Range `json:"reloadedRanges,omitempty"`
	// Doubted says where raw tables may lack points that were saved after the source, and DoubtsAll that any may anywhere.
	// No rollup is called whole there, nor between the source and Start.
	Doubted   []Range `json:"doubtedRanges,omitempty"`
	DoubtsAll bool    `json:"doubted,omitempty"`
	// DoubtsNew is set if the lost history may have had tables of which nothing is known, so that no later one is whole before Start.
	DoubtsNew bool `json:"doubtsNewTables,omitempty"`
	// Unsynced is the part of Doubted in which writes may be lost that did not wait for the archive.
	Unsynced []Range `json:"unsynced,omitempty"`
	// Lapsed says where raw rows return that had expired, perhaps without later points. Only a new rollup is not whole there.
	Lapsed []Range `json:"lapsed,omitempty"`
	// Missing are the source's files whose objects have been deleted, or may be being deleted. They are left out.
	Missing []MissingFile `json:"missing"`
	// Lost are the files that stay in the catalog although their objects are absent, so that those can be put back.
	Lost []MissingFile `json:"lost,omitempty"`
	// Unlisted are the objects that may have been committed after the source. Only a restore that is not Lossless
	// looks for them, and the report in the bucket leaves them out.
	Unlisted []Object `json:"unlisted"`
	// UnlistedCount is their number, with that of earlier restores for which the sweep is still held.
	UnlistedCount uint64 `json:"unlistedCount,omitempty"`
	// Unaccounted are the objects that a commit beyond the archive's end may have named, if the restore is Lossless. Their
	// commits were never confirmed, unless the bucket has lost its newest segments. The report in the bucket leaves them out.
	Unaccounted []Object `json:"unaccounted,omitempty"`

	// Start is where the new epoch begins, and Level its level.
	Start Point       `json:"start"`
	Level level.Level `json:"level"`
	// Nonce tells this restore from one that began an epoch of the same number on a copy. Earlier releases record none.
	Nonce uint64 `json:"nonce,string,omitempty"`
	// ConfirmedTime is one that the operator has said has come. Retention goes on from there.
	ConfirmedTime time.Time `json:"confirmedTime,omitzero"`
	// RetentionTime is the time from which retention goes on.
	RetentionTime time.Time `json:"retentionTime,omitzero"`
	// Seed is the key of the epoch's first state, and SeedIndex its index. The restore's own orders lie between Start and that.
	Seed      string `json:"seed,omitempty"`
	SeedIndex uint64 `json:"seedIndex,omitempty"`
}

// Point is a place in a cluster's history.
type Point struct {
	Epoch uint64    `json:"epoch"`
	Index uint64    `json:"index"`
	Term  uint64    `json:"term"`
	Time  time.Time `json:"time,omitzero"`
	// Orders counts those that the history had obeyed by then. Earlier releases record no count.
	Orders *uint64 `json:"orders,omitempty"`
}

// PointOf returns the place of a state.
func PointOf(view *state.View) Point {
	orders, _ := view.Jobs().OrderCount()
	return Point{view.Roster().Epoch, view.Position().Index, view.Position().Term, Instant(view.Clock().Wall), &orders}
}

// Eased says how a table's restored retention is changed.
type Eased struct {
	Table   string `json:"table"`
	Cleared bool   `json:"cleared,omitempty"`
	// Keep is set if it is longer.
	Keep   time.Duration `json:"keep,omitempty"`
	Paused bool          `json:"paused,omitempty"`
	// Awaits names the rollups that it was paused for. They were set or paused later, and would have held it.
	Awaits []string `json:"awaits,omitempty"`
}

// Account says how a restore knows what has become of an old writer.
type Account string

// The accounts.
const (
	// Answered is a writer that runs with no leader, and has left the end of its log in the bucket.
	Answered Account = "answered"
	// Stopped is one whose directory the restore has locked and read.
	Stopped Account = "stopped"
	// Lost is one that the operator has named.
	Lost Account = "lost"
	// Silent is any other. It may run on, or hold commits that no other has.
	Silent Account = "silent"
)

// OldWriter is one in a report.
type OldWriter struct {
	Name    string  `json:"name"`
	Account Account `json:"account"`
}

// Gap is the indexes between two, without either.
type Gap struct {
	After  uint64 `json:"after"`
	Before uint64 `json:"before"`
}

// Range is a table's rows from one instant to another, with both.
type Range struct {
	Table string    `json:"table"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
}

// RangeOf returns a span of a table as a report has it.
func RangeOf(table string, span model.Span) Range {
	return Range{table, Instant(span.Min), Instant(span.Max)}
}

// SpanOf undoes Instant for two times.
func SpanOf(from, to time.Time) model.Span {
	return model.Span{Min: from.UnixNano(), Max: to.UnixNano()}
}

// MissingFile is a file whose object is gone, or may be going.
type MissingFile struct {
	Key     string    `json:"key"`
	Table   string    `json:"table"`
	MinTime time.Time `json:"minTime"`
	MaxTime time.Time `json:"maxTime"`
	Rows    uint64    `json:"rows"`
}

// MissingFiles returns some files as a report has them.
func MissingFiles(files []model.File) []MissingFile {
	missing := make([]MissingFile, len(files))
	for i, f := range files {
		missing[i] = MissingFile{f.Key, f.Table, Instant(f.Span.Min), Instant(f.Span.Max), f.Rows}
	}
	return missing
}

// Object is an object in the bucket.
type Object struct {
	Key      string    `json:"key"`
	Bytes    int64     `json:"bytes"`
	Modified time.Time `json:"modified"`
}

// AddCaveat formats one as fmt.Sprintf does.
func (r *Report) AddCaveat(format string, args ...any) {
	r.Caveats = append(r.Caveats, fmt.Sprintf(format, args...))
}

var errReportDamaged = errors.New("the report is damaged; put it back from the bucket's versions, or delete it to do without what that restore undid")

// readReport returns that of the restore which began an epoch, or nil if the bucket has none, or errReportDamaged.
func readReport(ctx context.Context, store bucket.Store, epoch uint64) (*Report, error) {
	key, report := layout.ReportKey(epoch), new(Report)
	body, _, err := store.Get(ctx, key)
	if err == nil && (bucket.UnmarshalRecord(body, report) != nil || report.Start.Epoch != epoch) {
		err = cmp.Or(bucket.Confirm(ctx, store, key, body), errReportDamaged)
	}
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return nil, nil //nolint:nilnil // An epoch need not have a report.
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", key, err)
	case report.Format < ReportFormat:
		report.SeedIndex, report.Ended.Epoch, report.UnlistedCount = report.Start.Index, epoch-1, uint64(len(report.Unlisted))
		if len(report.DeleteGaps) == 0 {
			report.DeleteGaps = []Gap{{report.DeletesKnown, report.Start.Index}}
		}
		for _, d := range report.Deletes {
			if d.NotApplied == UndoneByOperator {
				report.Undone = append(report.Undone, d.Index)
			}
		}
	}
	return report, nil
}

// ReadReport returns that of the restore which began an epoch, or nil if the bucket has none.
func (b Bucket) ReadReport(ctx context.Context, epoch uint64) (*Report, error) {
	return readReport(ctx, b.Store, epoch)
}

// Write replaces any object at the report's key. The epoch is new, so that is no earlier report.
func (r Report) Write(ctx context.Context, store bucket.Store) error {
	r.Unlisted, r.Unaccounted = nil, nil // They can be millions, and an audit lists them.
	return writeRecord(ctx, store, layout.ReportKey(r.Start.Epoch), r)
}

func writeRecord(ctx context.Context, store bucket.Store, key string, record any) error {
	body, err := bucket.MarshalRecord(record)
	if err == nil {
		_, etag, _ := store.Get(ctx, key) // After an error there is no ETag, and the write tells what is wrong.
		_, err = bucket.Replace(ctx, store, key, body, etag)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// Instant returns a time as a report has it.
func Instant(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }

// Untaken counts the objects whose rows the restores have given up, while only the sweep's hold keeps them.
func Untaken(ctx context.Context, store bucket.Store, view *state.View) (uint64, error) {
	if view.Roster().Epoch <= 1 || !view.Jobs().Sweep().Held {
		return 0, nil
	}
	report, err := readReport(ctx, store, view.Roster().Epoch)
	return report.UntakenIn(view), err
}

// HasLost reports whether the restore has kept all of some files without their objects. The report may be nil.
func (r *Report) HasLost(files []model.File) bool {
	if r == nil {
		return false
	}
	lost := map[string]bool{}
	for _, file := range r.Lost {
		lost[file.Key] = true
	}
	return !slices.ContainsFunc(files, func(file model.File) bool { return !lost[file.Key] })
}

// UntakenIn is Untaken for a state of the report's epoch. The report may be nil.
func (r *Report) UntakenIn(view *state.View) uint64 {
	if r == nil || !view.Jobs().Sweep().Held || r.Format == marksTakeBack && !view.Jobs().AwaitsTakeBack() {
		return 0
	}
	return r.UnlistedCount
}
