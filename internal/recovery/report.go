package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// reportFormat is that of a report which gives each object a fate, and all that it takes to repeat each delete.
const reportFormat = 2

// Report says what a restore keeps, and what may have been lost. It is all that TakeBack, and the next
// restore, know of the history that has ended.
type Report struct {
	Format  int    `json:"format,omitempty"`
	Cluster string `json:"cluster"`
	// Alive is set if the cluster still saves changes, so that the restore cannot be applied.
	Alive bool `json:"alive"`
	// Unheard are the addresses of the writers that could not be asked whether they have stopped.
	Unheard []string `json:"unheard"`
	// Caveats say what the restore could not learn or keep.
	Caveats []string `json:"caveats,omitempty"`
	// Source is the state that is restored. Every later change is lost, but for Deletes.
	Source Point `json:"source"`
	Files  int   `json:"files"`
	// Reached is the highest index of the old cluster that the bucket knows of.
	Reached uint64 `json:"reached"`
	// Newer is a checkpoint in the bucket that holds more than the source.
	Newer *Point `json:"newerCheckpoint,omitempty"`
	// Deletes are those that came after the source. They are complete up to the index DeletesKnown.
	Deletes      []Delete `json:"deletes"`
	DeletesKnown uint64   `json:"deletesKnownUpTo"`
	// DeleteGaps say where one may be lacking: last after what this restore knows, and before that where earlier ones left a gap.
	DeleteGaps []Gap `json:"deleteGaps,omitempty"`
	// EarlierDeletes are those that the source has obeyed, and that an unlisted object may not have, or that
	// it knows only from a repeat, which the next restore would take for a later delete.
	EarlierDeletes []Delete `json:"earlierDeletes,omitempty"`
	// Eased are the retentions that are not restored as they were, since the lost history kept more.
	Eased []Eased `json:"eased,omitempty"`
	// Unswept are the prefixes under which the source's sweep would delete, and the lost history's no longer did.
	Unswept []string `json:"unswept,omitempty"`
	// Lapsed says where rows return that the lost history had removed, perhaps without their later changes.
	Lapsed []Range `json:"lapsed,omitempty"`
	// Staying are the backups for which no object is deleted, in a state that can have no hold.
	Staying []Backup `json:"staying,omitempty"`
	// Unheld are the backups whose holds end with the restore.
	Unheld []Backup `json:"unheld,omitempty"`
	// Missing are the source's files whose objects have been deleted since. They are left out.
	Missing []MissingFile `json:"missing"`
	// Vanished are the files that only Newer lists, and whose objects are gone.
	Vanished []MissingFile `json:"vanished,omitempty"`
	// Condemned are files that are restored, and whose objects the old leader may have been deleting.
	Condemned []MissingFile `json:"condemned,omitempty"`
	// Unlisted are the objects that the source does not know. They hold any rows that were written,
	// or moved by compaction, after it.
	Unlisted []Object `json:"unlisted"`
	// Earlier stand for windows that only a checkpoint before the latest state has. Their keys are among Unlisted.
	Earlier []Object `json:"earlier,omitempty"`
	// Returning says where a replaced object may hold rows that are wanted, and that no other has.
	Returning []Range `json:"returning,omitempty"`
	// Outliving says where a rollup's object that no state lists may count raw rows whose objects are gone.
	Outliving []Range `json:"outliving,omitempty"`
	// Rollups holds, by table, what the lost history's rollups were made from.
	Rollups map[string]Basis `json:"rollups,omitempty"`
	// Sharded holds the tables that had raw rows in a shard with a name.
	Sharded map[string]bool `json:"sharded,omitempty"`
	// Doubted is set if points of any time may have been lost, so that windows before the source are not called whole either.
	Doubted bool `json:"doubted,omitempty"`
	// Start is where the new epoch begins.
	Start Point `json:"start"`
	// Orders counts those that the first state of the epoch has ever obeyed.
	Orders uint64 `json:"orders,omitempty"`
}

// Basis is the raw table at the foot of a rollup's chain, and the rollup's window.
type Basis struct {
	Root   string        `json:"root"`
	Window time.Duration `json:"window"`
}

// Point is a place in a cluster's history.
type Point struct {
	Epoch uint64    `json:"epoch"`
	Index uint64    `json:"index"`
	Term  uint64    `json:"term"`
	Time  time.Time `json:"time,omitzero"`
}

// Gap is the indexes between two, without either.
type Gap struct {
	After  uint64 `json:"after"`
	Before uint64 `json:"before"`
}

// Gaps is DeleteGaps, and has one at least, also for the report of an earlier release.
func (r *Report) Gaps() []Gap {
	if len(r.DeleteGaps) == 0 {
		return []Gap{{r.DeletesKnown, r.Start.Index}}
	}
	return r.DeleteGaps
}

// Backup is one that was to be whole until some time.
type Backup struct {
	ID    string    `json:"id"`
	Name  string    `json:"name"`
	Until time.Time `json:"until"`
}

// Range is a table's rows from one instant to another, with both.
type Range struct {
	Table string    `json:"table"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
}

func rangeOf(table string, span model.Span) Range {
	return Range{table, instant(span.Min), instant(span.Max)}
}

func (r Range) span() model.Span { return model.Span{Min: r.From.UnixNano(), Max: r.To.UnixNano()} }

// meets reports whether some of the ranges may hold rows of a file.
func meets(ranges []Range, file model.File) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool { return r.Table == file.Table && r.span().Overlaps(file.Span) })
}

// MissingFile is a file whose object is gone, or may be going.
type MissingFile struct {
	Key     string    `json:"key"`
	Table   string    `json:"table"`
	MinTime time.Time `json:"minTime"`
	MaxTime time.Time `json:"maxTime"`
	Rows    uint64    `json:"rows"`
}

func missingFile(f model.File) MissingFile {
	return MissingFile{f.Key, f.Table, instant(f.Span.Min), instant(f.Span.Max), f.Rows}
}

// Object is an object in the bucket.
type Object struct {
	Key      string    `json:"key"`
	Bytes    int64     `json:"bytes"`
	Modified time.Time `json:"modified"`
	Fate     Fate      `json:"fate,omitempty"`
	// Index ranks its rows among those of the lost history, unless they carry their own ranks.
	Index uint64 `json:"index,omitempty"`
	// Seen is an index up to which no delete takes its rows. Of the later ones each does if it is Listed, and
	// otherwise the object itself or the clocks must tell.
	Seen uint64 `json:"seen,omitempty"`
	// After, unless zero, is a delete that came before it, as did all of that history up to there.
	After tables.Stamp `json:"after,omitzero"`
	// Since, unless zero, is an index from which every delete is of the object's epoch or a later one.
	Since uint64 `json:"since,omitempty"`
	// Holds is set if it is known where its rows lie.
	Holds *Range `json:"holds,omitempty"`
	// Shard is known if it is Listed.
	Shard string `json:"shard,omitempty"`
	// Expired holds what had expired of it by the source.
	Expired []Range `json:"expired,omitempty"`
	// Reserved is set if a job that was open in the latest state has made it.
	Reserved bool `json:"reserved,omitempty"`
	// Overdue is set if only its age makes it NeverSaved. That is no proof of a database that commits slowly.
	Overdue bool `json:"overdue,omitempty"`
	// UnknownAt, if it is Overdue, is the index of the state that does not know it.
	UnknownAt uint64 `json:"unknownAt,omitempty"`
	// Sole is set if it may be a merge whose inputs have been deleted.
	Sole bool `json:"sole,omitempty"`
	// Was is what a Released object was to the restore that left it, if an undo may want it.
	Was *Object `json:"was,omitempty"`
	// Windows is set if it stands for some files of a rollup that can be taken back.
	Windows *Windows `json:"windows,omitempty"`
}

func (o Object) id() model.ID {
	id, _ := model.KeyID(o.Key) // only a key that has one is reported
	return id
}

// isVoid reports whether no restore can want the object's rows.
func (o Object) isVoid() bool { return o.Fate == NeverSaved || o.Fate == Released || o.Fate == Spared }

// isUnsaved reports whether the object was never saved, whatever database made it.
func (o Object) isUnsaved() bool { return o.Fate == NeverSaved && !o.Overdue }

func byID(a, b Object) int { return a.id().Compare(b.id()) }

var errNoReport = errors.New("it is no report of that restore")

// readReport returns the report of the restore that began an epoch, bucket.ErrNotFound or errNoReport.
func readReport(ctx context.Context, store bucket.Store, epoch uint64) (*Report, error) {
	key, report := layout.ReportKey(epoch), new(Report)
	body, _, err := store.Get(ctx, key)
	if err == nil && (json.Unmarshal(body, report) != nil || report.Start.Epoch != epoch) {
		err = errNoReport
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	if report.Format < reportFormat {
		report.guessFates()
	}
	return report, nil
}

// guessFates ranks the objects of an earlier release's report as that release does, so that a copy which
// it has made ranks alike.
func (r *Report) guessFates() {
	slices.SortFunc(r.Unlisted, byID)
	for i := range r.Unlisted {
		o := &r.Unlisted[i]
		if o.Fate, o.Sole = Unsure, true; o.id().Timestamp().Before(r.Source.Time.Add(-commitWithin)) {
			o.Fate = NeverSaved
		} else if o.Index == 0 {
			o.Index = r.lastRank(i)
		}
	}
}

// lastRank ranks an unlisted object, by its place in the order of the ids, above all of the lost history.
func (r *Report) lastRank(i int) uint64 { return r.Start.Index - uint64(len(r.Unlisted)-i) }

// Recent returns the unlisted objects that may hold rows which the source lacks, in the order of their ids.
func (r *Report) Recent() []Object {
	return r.unlistedBut(func(o Object) bool { return o.isUnsaved() || r.needless(o) })
}

// needless reports whether an object is known to hold nothing that is to be taken back.
func (r *Report) needless(o Object) bool {
	return o.Fate == Remade || o.Fate == Joined || o.Fate == Released || o.Fate == Replaced && len(r.Returning) == 0
}

func (r *Report) unlistedBut(skip func(Object) bool) []Object {
	objects := slices.DeleteFunc(slices.Concat(r.Unlisted, r.Earlier), skip)
	slices.SortFunc(objects, byID)
	return objects
}

func (r *Report) addCaveat(format string, args ...any) {
	r.Caveats = append(r.Caveats, fmt.Sprintf(format, args...))
}

func pointOf(s *logpb.Summary) Point {
	return Point{s.GetRoster().GetEpoch(), s.GetIndex(), s.GetTerm(), instant(s.GetWall())}
}

func instant(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }
