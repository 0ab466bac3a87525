package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Summary returns the small part of the state. With Maps and JobParts, it is all that Load needs.
func (v *View) Summary() *logpb.Summary {
	summary := v.scalars()
	summary.Index, summary.Term, summary.Roster = v.position.Index, v.position.Term, v.roster.Proto()
	summary.Marks, summary.IdFloor, summary.Values = v.marks, v.idFloor, v.values.List
	return summary
}

// scalars returns the part of the Summary that a reader takes over as it is. Any new field belongs here.
func (v *View) scalars() *logpb.Summary {
	return &logpb.Summary{
		Wall: v.clock.Wall, Now: v.clock.Now, Horizon: v.clock.Horizon, Grace: int64(v.clock.Grace),
		Settings: v.settings.Proto(), Graces: v.graces.proto(), Extensions: v.extensions.proto(), Age: int64(v.age),
		ValuesChanged: v.values.Changed, CommitsWaitUntil: uint64(v.move),
	}
}

func (s *State) loadScalars(summary *logpb.Summary) {
	s.clock = Clock{summary.GetWall(), summary.GetNow(), summary.GetHorizon(), time.Duration(summary.GetGrace()), summary.GetSettings() != nil}
	s.settings, s.graces = roster.SettingsFromProto(summary.GetSettings()), gracesFromProto(summary.GetGraces())
	s.extensions, s.age = extensionsFromProto(summary.GetExtensions()), time.Duration(summary.GetAge())
	s.values.Changed, s.move = summary.GetValuesChanged(), announcement(summary.GetCommitsWaitUntil())
}

// Maps returns the large parts of the state.
func (v *View) Maps() []packed.View {
	return append([]packed.View{v.catalog.Records()}, v.VerdictMaps()...)
}

// VerdictMaps returns all of Maps but the catalog.
func (v *View) VerdictMaps() []packed.View { return []packed.View{v.ids, v.voids} }

// JobParts returns the stored form of the jobs.
func (v *View) JobParts() (parts []packed.Part) {
	for _, chunk := range v.jobs.Parts() {
		parts = append(parts, partOf(chunk))
	}
	return parts
}

func partOf(chunk cow.Chunk) packed.Part {
	switch {
	case chunk.IsStub():
		return Stub(packed.Digest(chunk.Data))
	case chunk.Digest == "":
		return packed.PartOf(chunk.Data)
	}
	return packed.Part{Digest: packed.DigestOf([]byte(chunk.Digest)), Data: chunk.Data}
}

// Hash is equal on all replicas at one position. With VerdictHash, it covers the whole state but
// the marks. It reads no files, but takes a millisecond or so.
func (v *View) Hash() uint64 {
	summary := v.Summary()
	summary.Marks, summary.IdFloor = nil, 0
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(summary)
	if err != nil {
		panic(err) // all of its text came out of a protobuf message
	}
	data = binary.LittleEndian.AppendUint64(data, v.catalog.Hash())
	for _, part := range v.JobParts() {
		data = append(data, part.Digest[:]...)
	}
	return xxhash.Sum64(data)
}

// VerdictHash covers the ids and the void entries. It is equal on all writers at one position.
func (v *View) VerdictHash() uint64 { return v.ids.Hash() + v.voids.Hash() }

// Load rebuilds a state from its stored form, which it keeps. It refuses a roster in which anyone
// but a writer votes.
func Load(summary *logpb.Summary, maps []*packed.Map, jobParts [][]byte) (*State, error) {
	if len(maps) != 3 {
		return nil, fmt.Errorf("the state has %d maps, not 3", len(maps))
	}
	return load(summary, catalog.New(maps[0]), maps[1], maps[2], jobParts)
}

// LoadReader is Load for a reader, which brings its own catalog and needs only the ids within ReadersIDs.
func LoadReader(summary *logpb.Summary, files *catalog.Catalog, ids *packed.Map, jobParts [][]byte) (*State, error) {
	return load(summary, files, ids, &packed.Map{}, jobParts)
}

// ReadersIDs returns the keys of the second of Maps that a reader keeps.
func ReadersIDs(summary *logpb.Summary) packed.Range {
	return packed.Range{From: firstKeyAt(Clock{Now: summary.GetNow(), Wall: summary.GetWall()}.learnersFloor())}
}

// Catalog returns the files, for a caller that changes how they are held and not which they are.
func (s *State) Catalog() *catalog.Catalog { return s.catalog }

func load(summary *logpb.Summary, files *catalog.Catalog, ids, voids *packed.Map, jobParts [][]byte) (*State, error) {
	members, err := roster.FromProto(summary.GetRoster())
	if err != nil {
		return nil, fmt.Errorf("roster: %w", err)
	}
	if summary.GetWall() < 0 { // The other instants may have wrapped, which a tick mends.
		return nil, errors.New("the clock is before 1970")
	}
	maintenance, err := tables.Load(jobParts)
	if err != nil {
		return nil, err
	}
	maintenance.SetLevel(members.Level)
	s := &State{
		position: model.Position{Index: summary.GetIndex(), Term: summary.GetTerm()},
		roster:   members,
		catalog:  files,
		ids:      memory{ids, summary.GetIdFloor()},
		voids:    voids,
		jobs:     maintenance,
		marks:    summary.GetMarks(),
	}
	s.values.List = summary.GetValues()
	s.loadScalars(summary)
	s.hideMarked()
	if !files.Current().Paged() && s.View().HasStubs() {
		return nil, errors.New("it lacks some of its tombstones")
	}
	return s, nil
}
