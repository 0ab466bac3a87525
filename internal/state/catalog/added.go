package catalog

import (
	"iter"

	"github.com/tidewell-grid/keelson/model"
)

// Added yields the files that the edits add, in every table.
func (e Edits) Added() iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for kind, record := range e.all {
			if kind != added {
				continue
			}
			var r Row
			r.read(&record)
			if !yield(r.File(string(tableOf(record.Key)))) {
				return
			}
		}
	}
}
