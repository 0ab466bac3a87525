package tables

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// filler gives each field of a message a value that no other has.
type filler struct{ last int64 }

func (f *filler) fill(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if field.IsList() {
			list := m.Mutable(field).List()
			list.Append(f.next(list.NewElement()))
		} else {
			m.Set(field, f.next(m.NewField(field)))
		}
	}
}

func (f *filler) next(zero protoreflect.Value) protoreflect.Value {
	f.last++
	switch value := zero.Interface().(type) {
	case protoreflect.Message:
		f.fill(value)
		return zero
	case bool:
		return protoreflect.ValueOf(true)
	case string:
		return protoreflect.ValueOf(fmt.Sprint("text ", f.last))
	case []byte:
		return protoreflect.ValueOf(fmt.Appendf(nil, "%016d", f.last))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(1)
	default:
		return protoreflect.ValueOf(reflect.ValueOf(f.last).Convert(reflect.TypeOf(value)).Interface())
	}
}

var filledTables = []string{"hours", "wind"}

// filled returns a state that knows all that it can of the table hours.
func filled(t *testing.T) *State {
	var f filler
	record, erasure, standing := &logpb.TableRecord{}, &logpb.Erasure{}, &logpb.StandingDelete{}
	for _, m := range []proto.Message{record, erasure, standing} {
		f.fill(m.ProtoReflect())
	}
	record.Name, record.Targets, record.Rollup.Source, record.Rollup.Policy.Into = "hours", nil, "wind", "hours"
	record.Progress = slices.Repeat(record.Progress, len(progress{}))
	erasure.Table, standing.Table = "hours", "hours"

	s := New(level.Newest)
	s.loadTable(&logpb.TableRecord{Name: "wind", Targets: []string{"hours"}, Switched: record.Switched})
	s.loadTable(record)
	s.erasures, s.standing, s.mixed = []*logpb.Erasure{unfinished(erasure)}, []*logpb.StandingDelete{standing}, []string{"hours"}
	if stored := s.Table("hours").proto(); !proto.Equal(stored, record) {
		t.Fatalf("the record\n%v\nis stored again as\n%v", record, stored)
	}
	return s
}

func TestEveryFieldOfATableIsStored(t *testing.T) {
	table := *filled(t).Table("hours")
	table.Targets = []string{"days"}
	for _, value := range []reflect.Value{reflect.ValueOf(table), reflect.ValueOf(table.hiding), reflect.ValueOf(*table.Rollup), reflect.ValueOf(table.Rollup.windows), reflect.ValueOf(*table.Schema)} {
		for i := range value.NumField() {
			if value.Field(i).IsZero() {
				t.Errorf("no record fills %s.%s", value.Type(), value.Type().Field(i).Name)
			}
		}
	}
}

func TestEveryFieldOfATableSurvivesEachWayThatItTravels(t *testing.T) {
	for name, travel := range map[string]func(*State) (*State, error){
		"a snapshot": func(from *State) (*State, error) {
			var parts [][]byte
			for _, part := range from.Freeze().Parts() {
				parts = append(parts, part.Data)
			}
			return Load(parts)
		},
		"a patch": func(from *State) (*State, error) {
			return New(level.Newest).Patch(from.Freeze().PatchSince(Watermark{}, nil))
		},
		"a switch": func(from *State) (*State, error) {
			s, env := New(level.Newest), jobs.Env{Level: level.Newest}
			s.undo, env.At.Index = &logpb.PendingUndo{Tables: filledTables, Frozen: 1}, from.Table("hours").Switched
			to := &logpb.UndoStep_Switch{First: 1, Mixed: from.mixed, Standing: from.standing, Erasures: from.erasures}
			for _, name := range filledTables {
				to.Tables = append(to.Tables, from.Table(name).proto())
			}
			to.Order = &logpb.Order{Action: &logpb.Order_Undo{Undo: &logpb.Undone{}}}
			return s, s.Switch(to, 0, env)
		},
	} {
		t.Run(name, func(t *testing.T) {
			got, err := travel(filled(t))
			if err != nil {
				t.Fatal(err)
			}
			want := filled(t)
			if got.lastSwitch != 0 { // A survey of the old history must not complete a schema.
				want.doubtSurveys(got.inUndo, jobs.Env{At: model.Position{Index: got.lastSwitch}})
			}
			if !proto.Equal(recordsOf(got), recordsOf(want)) {
				t.Errorf("got\n%v\nwant\n%v", recordsOf(got), recordsOf(want))
			}
		})
	}
}

func recordsOf(s *State) proto.Message {
	tables := []*logpb.TableRecord{s.Table("hours").proto(), s.Table("wind").proto()}
	return &logpb.UndoStep_Switch{Tables: tables, Erasures: s.erasures, Standing: s.standing, Mixed: s.mixed}
}

func TestEachRecordBesideTheTablesIsSwitchedOrIsKnownToStay(t *testing.T) {
	const (
		switched = "tables erasures mixed standing"
		// No order that level 6 can undo changes these, but for unmerged, which the leader notes again.
		staying = "Board Bin level early old trusting uncheckedUntil untracedUntil roundedUntil textsUnknownUntil restoring unmerged undo lastSwitch lastEmptied revocables hiddenErasures"
	)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[View]()) {
		if len(field.Index) == 1 && !slices.Contains(strings.Fields(switched+" "+staying), field.Name) {
			t.Errorf("if View.%s says anything of a table, Switch must carry it, and filled must set it", field.Name)
		}
	}
}

func TestTheCheckOfTheRecordsFindsEachContradiction(t *testing.T) {
	for want, plant := range map[string]func(*State){
		"<nil>":            func(*State) {},
		"dirty and frozen": func(s *State) { old := s.edit("hours").Rollup.windows.Old(); *old.Dirty = *old.Frozen },
		"out of order":     func(s *State) { s.hide("hours", &logpb.RowDelete{}, jobs.Env{}) },
		"twice":            func(s *State) { s.erasures = append(s.erasures, s.erasures...) },
		"is pending":       func(s *State) { s.erasures[0].Finished, s.erasures[0].Delete = 1, s.Table("hours").Deletes[0].Record },
	} {
		s := filled(t)
		plant(s)
		if err := s.CheckRecords(filledTables); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
