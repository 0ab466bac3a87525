package ingest

import "github.com/tidewell-grid/keelson/model"

// A sender is light if another has lately offered lightFraction times its bytes. While rollups lag, such senders share
// the room of lightWrites large writes.
const lightFraction, lightWrites = 8, 8

var errRollupsLag = model.Refuse(model.Overloaded, "this writer takes few points until the rollups have caught up")

// offers holds the latest writes that have come to the door, whatever became of them. It takes no lock.
type offers struct {
	latest [128]offeredWrite
	next   int
}

type offeredWrite struct {
	from  sender
	bytes int64
}

// add takes a write that states no length to be as large as its sender's last. It is added again once it has arrived.
func (o *offers) add(from sender, bytes int64) {
	for age := 1; age <= len(o.latest) && bytes == requestBytes; age++ {
		if earlier := o.latest[(o.next-age+len(o.latest))%len(o.latest)]; earlier.from == from {
			bytes = earlier.bytes
		}
	}
	o.latest[o.next], o.next = offeredWrite{from, bytes}, (o.next+1)%len(o.latest)
}

// givesWay reports whether a sender's write is refused while rollups lag. They come before ingest, so the writer then holds
// next to nothing, except of those who are not the cause. It needs the lock.
func (r *room) givesWay(from sender) bool {
	bySender, heaviest, largest := map[sender]int64{}, from, int64(0)
	for _, write := range r.offers.latest {
		if bySender[write.from] += write.bytes; bySender[write.from] > bySender[heaviest] {
			heaviest = write.from
		}
		largest = max(largest, write.bytes)
	}
	if lightFraction*bySender[from] > bySender[heaviest] {
		return r.held > leastRoom
	}
	ofOthers := r.held
	if share := r.senders[heaviest]; share != nil {
		ofOthers -= share.bytes
	}
	return ofOthers > leastRoom+lightWrites*largest
}
