package reading

import (
	"context"
	"maps"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// A point lies in a flush, and then in one merge after another. Each of those is read, so the files that are no longer
// listed would soon be most of the cache. Nearly all are replaced within youngAge, and any other is dropped as it ages.
const youngAge = time.Hour

// filePlace is where the catalog lists a file: in a table, at the start of its first minute.
type filePlace struct {
	table  string
	minute int64
}

// youngFile has been listed in its place at or before a time.
type youngFile struct {
	filePlace
	listed time.Time
}

func isYoung(file model.ID) bool { return time.Since(file.Timestamp()).Abs() < youngAge }

// watch has ForgetReplaced look for a file.
func (c *Cache) watch(file *model.File) {
	if isYoung(file.ID) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.young[file.ID] = youngFile{filePlace{file.Table, points.WindowStart(file.Span.Min, time.Minute)}, time.Now()}
	}
}

// ForgetReplaced drops what is kept of the young files that a state does not list. That was the newest at a time, and may lack those that came since.
func (c *Cache) ForgetReplaced(ctx context.Context, state model.State, newest time.Time) error {
	gone, places := absentFiles{}, map[filePlace]bool{}
	c.mu.Lock()
	maps.DeleteFunc(c.young, func(file model.ID, _ youngFile) bool { return !isYoung(file) })
	for id, file := range c.young {
		if file.listed.Before(newest) {
			gone[id], places[file.filePlace] = true, true
		}
	}
	c.mu.Unlock()
	for place := range places {
		listing, err := state.Files(ctx, model.Selection{Table: place.table, Span: points.Window(place.minute, time.Minute), Unveiled: true, Screen: gone})
		if err != nil {
			return err
		}
		for file := range listing {
			delete(gone, file.ID)
		}
	}
	if len(gone) > 0 {
		c.forget(gone)
	}
	return nil
}

// absentFiles is a model.Screen that strikes off the files of a listing, and spares it their copies.
type absentFiles map[model.ID]bool

func (a absentFiles) Passes(file model.ID, _ model.Striping) bool {
	delete(a, file)
	return false
}
