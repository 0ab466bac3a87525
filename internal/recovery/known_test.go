package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/model"
)

func errorIf(wrong bool, what string) error {
	if wrong {
		return errors.New(what)
	}
	return nil
}

func TestARepeatedDeleteFromARollupTakesNoRawRows(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	backup := r.backUp(t)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	known.Bug(t, errorIf(len(r.restore(t, from(backup)).shown()) == 0, "the raw rows of the backup are deleted"))
}

func TestARestoreNoticesTheLossOfASegmentThatNoWitnessHasSeen(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.leaveWitness(t)
	r.save(t, at(1))
	r.archive(t)
	r.lose(t, r.chain().Key(2))
	plan, err := r.planAt(t, "prod", toTheEnd)
	known.Bug(t, errorIf(err == nil && plan.Lossless, "it claims every point"))
}

func TestARestoreToATimeKeepsNoCommitThatWasSavedLater(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	commit := r.Encode(model.Change{Add: []model.File{r.upload(t, "wind", at(1))}})
	when := r.Now.Add(100 * time.Millisecond)
	r.Now = r.Now.Add(200 * time.Millisecond)
	check(t, r.Apply(commit).Err())
	r.Pass(50 * time.Millisecond)
	known.Bug(t, errorIf(len(r.restore(t, recovery.Request{ToTime: when}).shown()) > 0, "it keeps a commit from 0.1 s later"))
}
