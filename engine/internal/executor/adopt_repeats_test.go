package executor

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/adoption"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

type twoFields struct {
	Time    int64    `parquet:"time,timestamp(nanosecond)"`
	Turbine string   `parquet:"turbine"`
	KW      *float64 `parquet:"kw"`
	RPM     *float64 `parquet:"rpm"`
}

// folder is a bucket of Parquet files, and as much of a writer as a dry run needs.
type folder struct {
	adoption.Node
	t     *testing.T
	log   *statetest.Log
	store *bucket.Memory
}

func newFolder(t *testing.T) folder {
	return folder{t: t, log: statetest.New(t), store: bucket.NewMemory(time.Now)}
}

func (f folder) Now() time.Time { return f.log.Now }

func (f folder) ReadWhole(context.Context, model.Freshness) (*state.View, error) {
	return f.log.State.View(), nil
}

func (f folder) upload(key string, perGroup int64, rows ...twoFields) {
	var body bytes.Buffer
	if err := parquet.Write(&body, rows, parquet.MaxRowsPerRowGroup(perGroup), parquet.PageBufferSize(256)); err != nil {
		f.t.Fatal(err)
	}
	if _, err := f.store.Create(f.t.Context(), key, body.Bytes()); err != nil {
		f.t.Fatal(err)
	}
}

// refused returns the reasons by key.
func (f folder) refused(after string, tags ...string) map[string]string {
	e, reasons := newFakeNode().Executor, map[string]string{}
	a := adoption.Adoption{
		Node: f, Store: f.store, Executor: e, Memory: e.resources.Memory(model.RewriteMemory),
		Table: "t", Prefix: "old/", After: after, Mapping: model.Mapping{Time: "time", Tags: tags}, DryRun: true,
	}
	err := a.Run(f.t.Context(), func(batch *api.AdoptResponse) error {
		for _, o := range batch.Refused {
			reasons[o.Key] = o.Reason
		}
		return nil
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return reasons
}

func TestExactlyTheObjectsThatRepeatAPointAreRefused(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		r, holders, want := newFolder(t), map[string][]string{}, map[string]bool{}
		var keys []string
		for i := range rapid.IntRange(1, 20).Draw(rt, "objects") {
			site, from := rapid.SampledFrom([]string{"a", "b", "b", ""}).Draw(rt, "site"), rapid.Int64Range(0, 60).Draw(rt, "from")
			value := rapid.Ptr(rapid.Just(1.0), true)
			rows := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) twoFields {
				return twoFields{from + rapid.Int64Range(0, 9).Draw(t, "time"), rapid.SampledFrom([]string{"", "x", "y"}).Draw(t, "turbine"), value.Draw(t, "kw"), value.Draw(t, "rpm")}
			}), 1, 5).Draw(rt, "rows")
			key := fmt.Sprintf("old/site=%s/%d.parquet", site, i)
			keys = append(keys, key)
			r.upload(key, rapid.Int64Range(1, 5).Draw(rt, "perGroup"), rows...)
			for _, row := range rows {
				for field, cell := range []*float64{row.KW, row.RPM} {
					if point := fmt.Sprint(site, ",", row.Turbine, ",", row.Time, field); cell != nil {
						holders[point] = append(holders[point], key)
					}
				}
			}
		}
		for _, keys := range holders {
			for _, key := range keys {
				want[key] = want[key] || len(keys) > 1
			}
		}
		got := r.refused("", "site", "turbine")
		for _, key := range keys {
			if want[key] != (got[key] != "") {
				rt.Fatalf("%s repeats a point: %v; its refusal is %q", key, want[key], got[key])
			}
		}
	})
}

func TestARefusalNamesTheMissingTagAndOutlastsACursor(t *testing.T) {
	r := newFolder(t)
	for _, folder := range []string{"site=a", "site=b"} {
		r.upload("old/"+folder+"/f.parquet", 9, twoFields{1, "x", new(1.0), nil}, twoFields{1, "y", new(2.0), nil})
	}
	for tag, missing := range map[string]string{"site": "--tag turbine", "turbine": "--tag site"} {
		if got := r.refused("old/site=a/f.parquet", tag); len(got) != 1 || !strings.Contains(got["old/site=b/f.parquet"], missing) {
			t.Errorf("with only the tag %s: %q", tag, got)
		}
	}
	if got := r.refused("", "site", "turbine"); len(got) > 0 {
		t.Errorf("with both tags: %q", got)
	}
}
