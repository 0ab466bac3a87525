package adoption

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestASieveWithNoRoomStillFindsEachRepeat(t *testing.T) {
	const objects, each = 12, fewEntries / 6
	s, passes := newSieve(objects, model.ByRow, func(int64) bool { return false }), 0
	at := func(time int) []model.Place {
		return []model.Place{{Span: model.Span{Min: int64(time), Max: int64(time)}}}
	}
	for more := true; more; more = s.nextPass() {
		passes++
		for time := range objects * each {
			s.add(time/each, at(time))
		}
		for object := 1; object < objects-2; object += 2 {
			s.add(object, at((object-1)*each))
		}
	}
	if want := []int{1, 0, 3, 2, 5, 4, 7, 6, 9, 8, -1, -1}; !slices.Equal(s.rivals, want) || passes < 2 || s.room > fewEntries {
		t.Errorf("%d passes with room for %d found the rivals %v", passes, s.room, s.rivals)
	}
}

func TestASieveTellsWhenAnObjectRepeatsItself(t *testing.T) {
	s := newSieve(1, model.ByPoint, func(int64) bool { return false })
	for _, at := range []int64{5, 7, 9, 7} {
		s.add(0, []model.Place{{Hash: 1, Span: model.Span{Min: at, Max: at}}})
	}
	if s.nextPass(); s.rivals[0] != 0 || s.overlaps[0] != 7 {
		t.Errorf("its rival is %d, at %d", s.rivals[0], s.overlaps[0])
	}
}
