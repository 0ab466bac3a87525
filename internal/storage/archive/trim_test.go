package archive

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func (r *rig) expectTrimToLeave(recall Recall, want ...uint64) {
	r.Helper()
	err := r.Trim(r.Context(), 1000, recall)
	if got, _ := r.Numbers(r.Context()); err != nil || !slices.Equal(got, want) {
		r.Errorf("left %v, %v; want %v", got, err, want)
	}
}

func TestASegmentThatIsDatedAheadGoesWithALaterOne(t *testing.T) {
	const year = 365 * 24 * time.Hour
	r := newRig(t, 1)
	r.now = r.now.Add(year)
	r.add(following(r.end(), 10))
	r.now = r.now.Add(-year)
	r.add(following(r.end(), 10))
	r.now = r.now.Add(minAge)
	r.add(following(r.end(), 10))
	r.add(following(r.end(), 10))
	r.expectTrimToLeave(recallNone, 4, 5)
}

func TestTheOrdersOfASegmentThatCannotBeReadAreRecalled(t *testing.T) {
	for _, object := range [][]byte{nil, []byte("damaged")} {
		for _, number := range []uint64{1, 3} {
			r, order := newRig(t, 5), &logpb.Order{Index: 10*number + 5, At: 7, Table: "wind"}
			r.replace(number, object)
			r.now = r.now.Add(minAge)
			r.expectTrimToLeave(func(after, through uint64) ([]*logpb.Order, bool) {
				if after < order.Index && order.Index <= through {
					return []*logpb.Order{order}, true
				}
				return nil, true
			}, 5)
			r.expectCopy(order)
		}
	}
}

func TestADamagedSegmentStaysIfItsOrdersAreForgotten(t *testing.T) {
	r := newRig(t, 5)
	r.replace(2, []byte("damaged"))
	r.now = r.now.Add(minAge)
	r.expectTrimToLeave(func(_, _ uint64) ([]*logpb.Order, bool) { return nil, false }, 2, 5)
}

func TestNoFlippedBitChangesTheCopyOfAnOrder(t *testing.T) {
	r, order := newRig(t, 0), &logpb.Order{Index: 25, At: 7, Table: "wind", Action: &logpb.Order_Drop{Drop: []byte("id")}}
	if err := SaveOrders(t.Context(), r.Runtime, r.Store, "c", order); err != nil {
		t.Fatal(err)
	}
	key := layout.OrderKey("c", order.Index, order.At)
	object, _, _ := r.Store.Get(t.Context(), key)
	for bit := range 8 * len(object) {
		flipped := slices.Clone(object)
		flipped[bit/8] ^= 1 << (bit % 8)
		if read, sound := decodeOrder(key, flipped); sound {
			t.Errorf("with bit %d flipped it reads as %v", bit, read)
		}
	}
	released, _ := proto.Marshal(order)
	if read, sound := decodeOrder(key, released); !sound || !proto.Equal(read, order) {
		t.Errorf("the copy of an earlier release reads as %v", read)
	}
}
