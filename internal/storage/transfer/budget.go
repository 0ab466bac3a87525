package transfer

import "time"

const (
	// reserve is the most tokens that the budget holds, and so what the start of an outage can waste.
	reserve = 12
	// refill tokens come each second, so that a store which has stopped answering is still tried.
	refill = 2
	// Each answer earns answerReward, which lets a tenth of all requests be repeated in vain.
	answerReward = 0.1
	// A repeat that works earns its cost so many times over.
	repeatReward = 3
	// A repeat gets this part of its cost back if it was refused by a store that is known to refuse a share. A run
	// of such bad luck would otherwise empty the budget several times a minute.
	luckRefund = 0.75
	// The copy of an upload fills the link whether or not it is answered, so it costs more than other repeats.
	repeatCost, uploadCopyCost = 1, 4
)

// budget pays for all repeats, whether they follow a failure or run beside a request that is slow.
//
// Repeats are paid for by repeats that work. So where requests are lost by chance, each round of repeats can be three
// times as large as the last. Where the store is down or the link is full, none works, and they all but cease.
type budget struct {
	// spent is how far it was below the reserve, at the time.
	spent float64
	at    time.Time
	// rationed is when a failing table may next use the lower half.
	rationed time.Time
}

func (b *budget) advance(now time.Time) {
	b.spent, b.at = max(0, b.spent-refill*now.Sub(b.at).Seconds()), now
}

// wait returns how long it is until a repeat can be paid for. The tables whose repeats keep failing must leave some
// for the others. They may use the upper half of the reserve, and below that only half of the refill.
func (b *budget) wait(cost float64, failing bool) time.Duration {
	wait := seconds((b.spent + cost - reserve) / refill)
	if failing {
		wait = max(wait, min(seconds((b.spent+cost-reserve/2)/refill), b.rationed.Sub(b.at)))
	}
	return wait
}

func (b *budget) spend(cost float64, failing bool) {
	if b.spent = min(b.spent+cost, reserve); failing {
		b.rationed = b.at.Add(seconds(2 * cost / refill))
	}
}

// earn may exceed the reserve until the next advance, so that the repeats which wait get all of it.
func (b *budget) earn(tokens float64) { b.spent -= tokens }

// seconds converts to a duration that is not negative.
func seconds(s float64) time.Duration { return time.Duration(max(0, s) * float64(time.Second)) }
