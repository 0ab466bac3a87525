package audit

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// recognizeWidth is the originals that are read at once.
const recognizeWidth = 32

// recognize asks for each original that the listing has not vouched for, and notes the copies among them. A listing has no
// version ids, and so vouches for no original that has one.
//
// It takes in those that have left the catalog, so that no adoption takes their copies for new, and a delete reaches them.
// It leaves one out if a live file has its key, since that delete would then take the live file's object.
func (v *Inventory) recognize(ctx context.Context, store bucket.Store) error {
	if v.view.Jobs().LastAdoption() == 0 {
		return nil
	}
	var doubted []model.File
	reused := map[string]bool{}
	for file := range FilesOf(v.view) {
		if alias, _ := model.ParseAlias(file.Key); alias.Again {
			reused[alias.Object] = true
		}
		if v.doubts(file.Key) {
			doubted = append(doubted, file)
		}
	}
	live := len(doubted)
	release := func(key string) {
		if v.doubts(key) && !reused[model.ObjectKey(key)] {
			doubted = append(doubted, model.File{Key: key})
		}
	}
	dead, _ := v.view.Jobs().DeadKeys()
	for key := range dead {
		release(key)
	}
	for original := range v.view.Jobs().Kept() {
		if model.IsKept(original.Key) { // A late DELETE of any other must find no note.
			release(original.Key)
		}
	}
	outcomes := make([]bucket.Recognition, len(doubted))
	err := machine.EachAtMost(v.runtime, doubted, recognizeWidth, func(i int, file model.File) (err error) {
		alias, _ := model.ParseAlias(file.Key)
		outcomes[i], err = bucket.Recognize(ctx, store, alias, int64(file.Bytes))
		return err
	})
	if err != nil {
		return fmt.Errorf("look for copies of the adopted originals, which takes a writer's rights to the bucket: %w", err)
	}
	for i, file := range doubted[:live] {
		v.take(file, outcomes[i])
	}
	return nil
}

func (v *Inventory) doubts(key string) bool {
	alias, adopted := model.ParseAlias(key)
	return adopted && (alias.VersionID != "" || v.Size(key) == Absent || v.IsArchived(key))
}

func (v *Inventory) take(file model.File, outcome bucket.Recognition) {
	size := int64(Absent)
	switch outcome {
	case bucket.Readable:
		size = int64(file.Bytes)
	case bucket.Recognized:
		size = int64(file.Bytes)
		v.Recognized = append(v.Recognized, model.ObjectKey(file.Key))
	case bucket.Unrecognized:
		v.Unrecognized = append(v.Unrecognized, model.ObjectKey(file.Key))
	case bucket.Locked:
		size = v.Size(file.Key)
		v.Locked = append(v.Locked, model.ObjectKey(file.Key))
	case bucket.Resized, bucket.Vacant:
	}
	v.Correct(file.Key, size)
}
