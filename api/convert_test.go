package api_test

import (
	"math"
	"reflect"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

func TestAChangeSurvivesJSON(t *testing.T) {
	file := model.File{
		ID: model.NewID(), Key: "k", Table: "wind", Shard: "7", Span: model.AllTime(), Rows: math.MaxUint64, Bytes: 2, Meta: []byte{0xff}, Index: 9,
		PendingDeletes: []model.Delete{{ID: model.NewID(), Index: 10, Span: model.Span{Min: -1, Max: 1}, Tags: map[string]string{"turbine": "t1"}}},
		Expired:        []model.Span{{Min: math.MinInt64, Max: -1}},
	}
	want := model.Change{ID: model.NewID(), Add: []model.File{file}, Remove: []model.File{file}}
	var received api.CommitRequest
	if err := protojson.Unmarshal([]byte(protojson.Format(api.CommitRequestOf(want))), &received); err != nil {
		t.Fatal(err)
	}
	if got, err := received.Model(); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
}

// fill gives each field, at any depth, a value that is not zero and that no other has.
func fill(v reflect.Value, next *int) {
	switch *next++; v.Kind() {
	case reflect.Struct:
		for declared, field := range v.Fields() {
			if declared.Name != "Cleaned" && declared.Name != "Shared" { // which never leave the process
				fill(field, next)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fallthrough
	case reflect.Array:
		fill(v.Index(0), next)
	case reflect.Map:
		value := reflect.New(v.Type().Elem()).Elem()
		fill(value, next)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(reflect.ValueOf("key"), value)
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(strconv.Itoa(*next))
	default:
		v.Set(reflect.ValueOf(*next).Convert(v.Type()))
	}
}

func survives[T any, M interface {
	proto.Message
	Model() (T, error)
}](t *testing.T, messageOf func(T) M) {
	var want T
	fill(reflect.ValueOf(&want).Elem(), new(0))
	if got, err := messageOf(want).Model(); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestEveryFieldOfTheModelSurvivesTheAPI(t *testing.T) {
	survives(t, api.CommitRequestOf)
	survives(t, api.WatchResponseOf)
}

func TestBoundsBeyondNanosecondsLeaveASpanOpen(t *testing.T) {
	year := func(y int) *timestamppb.Timestamp { return timestamppb.New(time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC)) }
	if span, err := api.ParseSpan(year(1), year(9999)); err != nil || span != model.AllTime() {
		t.Errorf("got %v, %v", span, err)
	}
	if _, err := api.ParseSpan(year(2027), year(2026)); api.RefusalIn(err) == nil {
		t.Errorf("a backward span gave %v", err)
	}
}

func TestFilesShareNoMessageOfDeletesThatOnlyHaveTheSameID(t *testing.T) {
	id := model.NewID()
	var files []model.File
	for _, d := range []model.Delete{{ID: id, Index: 7}, {ID: id, Index: 8}, {ID: id, Index: 8, Span: model.Span{Max: 1}}} {
		files = append(files, model.File{PendingDeletes: []model.Delete{d}})
	}
	for i, file := range api.FilesOf(files) {
		if want := api.PendingDeleteOf(files[i].PendingDeletes[0]); !proto.Equal(file.PendingDeletes[0], want) {
			t.Errorf("file %d was given %v; want %v", i, file.PendingDeletes[0], want)
		}
	}
}
