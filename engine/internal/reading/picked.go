package reading

import (
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// PickedShare estimates the part of some files' rows that a read with some Tags decodes. The catalog cannot tell a tag of one
// series from one of half the table, so it asks the directories of a few of the larger files. The first such read makes those.
func (a *Access) PickedShare(files []*model.File, tags map[string][]string) float64 {
	const samples, unknownShare = 8, 1.0 / 64
	tags, _ = a.narrow(tags)
	sought := parquetfile.Seek(tags)
	if len(sought) == 0 || len(files) == 0 {
		return 1
	}
	var all uint64
	for _, file := range files {
		all += file.Rows
	}
	var passed uint64
	var picked, known int
	for _, file := range files { // A file is asked if one of some evenly spaced rows lies in it.
		before, spacing := passed, all/samples+1
		if passed += file.Rows; (before+spacing/2)/spacing == (passed+spacing/2)/spacing {
			continue
		}
		if footer := a.keptFooter(file); footer != nil {
			some, of := footer.PickedRows(tags, sought)
			picked, known = picked+some, known+of
		}
	}
	if known == 0 {
		return unknownShare
	}
	return float64(picked) / float64(known)
}
