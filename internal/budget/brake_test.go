package budget

import (
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// No collection ends by itself here, and each task leaves all that it took as garbage.
func TestWorkWaitsForACollectionThatIsLate(t *testing.T) {
	const limit, live, task = 432 << 20, 150 << 20, 8 << 20
	for name, take := range map[string]func(*Part) model.Reservation{
		"reserved": func(p *Part) model.Reservation {
			held, _ := p.Reserve(t.Context(), "", task) // The part is empty.
			return held
		},
		"grown": func(p *Part) model.Reservation {
			held := p.Empty()
			held.Grow(task)
			return held
		},
	} {
		b := New(Config{Heap: 360 << 20})
		var garbage, collections int64
		b.brake.heap = func() (_, _, _ int64) { return limit, live, live + garbage }
		b.brake.collect = func() { garbage, collections = 0, collections+1 }
		for range 100 {
			take(b.Part(model.IngestMemory)).Release()
			if garbage += task; live+garbage > limit {
				t.Fatalf("%s: the heap has passed its limit", name)
			}
		}
		if collections > 4 {
			t.Errorf("%s: work waited for %d collections", name, collections)
		}
	}
}
