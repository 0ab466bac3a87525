package model_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestFilesShareNoDeletesThatOnlyHaveTheSameID(t *testing.T) {
	var lists model.DeleteLists
	id := model.NewID()
	for at := range int64(2) {
		span := model.Span{Min: at, Max: at}
		file := model.File{PendingDeletes: []model.Delete{{ID: id, Index: 7, Span: span}}}
		if lists.Share(&file); file.PendingDeletes[0].Span != span {
			t.Errorf("the file at %d was given %v", at, file.PendingDeletes)
		}
	}
}
