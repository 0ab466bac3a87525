package adoption

import (
	"context"
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	open "github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// mapper is a later release than the rig's own executor. Its meta is the name of the time, and any file has a row that matches.
type mapper struct {
	doubter
}

func (mapper) DoubtsSpan(*model.File) bool { return false }

func (mapper) MappingOf(meta []byte) (model.Mapping, bool) {
	return model.Mapping{Time: string(meta)}, len(meta) > 0
}

func (mapper) Match(_ context.Context, _ model.Objects, files []model.File, _ model.Delete) (model.Match, error) {
	return model.Match{Rows: uint64(len(files))}, nil
}

func (m mapper) DescribeOriginal(ctx context.Context, objects model.Objects, task model.OriginalTask) (model.Original, error) {
	if len(task.NullIsValue) > 0 {
		return model.Original{}, model.Refuse(model.Invalid, "NULL is a value of %v", task.NullIsValue)
	}
	found, err := m.rig.DescribeOriginal(ctx, objects, task)
	found.Meta = []byte(task.Mapping.Time)
	return found, err
}

func (r *rig) mapped(owned bool, timeColumn string) *Adoption {
	a := r.adoption(owned)
	a.Executor, a.Mapping.Time = mapper{doubter: doubter{r}}, timeColumn
	return a
}

func TestARewrittenOriginalIsKnownByItsMappingAtEachLevel(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six} {
		for _, owned := range []bool{false, true} {
			r := newRig(t, 1)
			r.log = statetest.NewAt(t, at)
			r.expectOf(r.mapped(owned, "at"), 1, 0)
			r.rewrite()
			r.expectOf(r.mapped(owned, "at"), 0, 1)
			r.expectOf(r.mapped(owned, "other"), 0, 0, "to read it otherwise")
		}
	}
}

func TestANullFolderIsRememberedOnceItsOriginalsAreDeleted(t *testing.T) {
	r := newRig(t, 0)
	r.upload("old/1/site=NULL/f", "0")
	r.expect(true, 1, 0)
	r.rewrite()
	lost := r.view()
	r.log = statetest.New(t)
	r.log.State.InheritHolds(1, lost) // As a collection does, this leaves only the key.
	r.rewrite()
	r.upload("old/2/site=NULL/f", "1")
	a := r.mapped(true, "at")
	a.Prefix, a.Mapping.Tags = "old/2/", []string{"site"}
	r.expectOf(a, 0, 0, "[site]")
	a.Table = "other"
	r.expectOf(a, 1, 0)
}

func TestWhatTheLastReleaseAdoptedAndRewroteWasAdoptedBefore(t *testing.T) {
	r := newRig(t, 1)
	r.log = statetest.NewAt(t, level.Five)
	r.expect(false, 1, 0) // As that release's, its id lacks the stamp of the later run.
	r.rewrite()
	var wrong error
	err := r.mapped(false, "at").Run(t.Context(), func(batch *api.AdoptResponse) error {
		if len(batch.Refused) > 0 {
			wrong = errors.New(batch.Refused[0].Reason)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	open.Bug(t, wrong)
}
