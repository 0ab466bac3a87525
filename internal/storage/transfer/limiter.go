package transfer

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// The limiter judges the answers of shortestSample. With no limit it waits up to longestSample for manyRefusals.
	shortestSample, longestSample = 500 * time.Millisecond, 2 * time.Second
	manyRefusals                  = 10
	// The usual share is that of about so many samples.
	remembered = 8
	// A few answers may all succeed by luck on a store that refuses most. It takes manyAnswers to cast doubt on a limit.
	manyAnswers = 10
	// It sets a limit once the store refuses more than the share bearable, beyond chance, and keeps it while that is not negligible.
	bearable, negligible = 0.12, 0.02
	// Each sample cuts the limit by its share of refusals, and raises it by gain, and by step times its root or else by
	// leastStep. It is in doubt once the store has been calm for so long.
	gain, step, leastStep = 0.01, 0.22, 1
	calm                  = 5 * time.Second
	// A cut is made as if the sample had had damping more successes, so that bad luck does not halve a low rate. With leastStep,
	// such a rate yields only to a share that makes the other nodes set limits too, and so does not give way to them all.
	damping = 4
	// From the share wasteful on, a node claims no others' shares, since pushing them back further costs too many repeats.
	wasteful = 1.0 / 8
	// From the share crowded on, several nodes have probably yet to slow down.
	crowded = 1.0 / 3
	// minRate is in requests a second. Those of one burst may go at once.
	minRate = 3
	burst   = 200 * time.Millisecond
	// longestGap is in mean gaps between two requests.
	longestGap = 3
	// Slowing down is futile if the share stays the same at a rate that is futileCut times lower, or for futileTime.
	// The first settling of a limit does not count, since the other nodes may not have slowed down yet.
	futileCut            = 3
	settling, futileTime = time.Second, 10 * time.Second
	// A limit or a verdict is tested again after so long.
	lifetime = time.Minute
)

// limiter spaces the requests in one direction once the store refuses a share of them. It cuts the rate to what the
// store took, and keeps raising it a little. The steps up are larger for a small rate, in proportion, so that the nodes
// which share a store come to equal rates.
//
// A store may also refuse a share of all requests, however few there are. No rate cures that, and a limit would only
// sink to the floor. So when slowing down has proved futile, the limiter takes that share for background, and lifts the
// limit. If the share then changes, it did depend on the rate after all, and the limiter begins again.
type limiter struct {
	// rate is zero while there is no limit. The next request may go at next.
	rate   float64
	next   time.Time
	random rand.PCG
	// others is the number of further nodes whose shares of the store it claims.
	others int
	// taken is the rate that the store has lately taken, which is steadier than the limit.
	taken float64
	// cause is the sample that set the limit, which was sent at causeRate. since sums the samples that have followed.
	cause, since sample
	causeRate    float64
	// usual sums the latest samples that had no limit, for as long as they agree. Its time is that of the last.
	usual sample
	// futile is when a limit proved futile against that share.
	futile time.Time
	// doubted is set while the limit may be needless. It began to be so at doubtedRate.
	doubted     bool
	doubtedRate float64
	// outage is set if the store refused all of the last sample.
	outage bool
	// refusing is when the store last refused enough to set the limit, or to keep it.
	refusing time.Time

	sample sample
}

// sample counts the answers since a time.
type sample struct {
	began            time.Time
	answers, refused int
}

func (s sample) share() float64 { return float64(s.refused) / float64(max(s.answers, 1)) }

// chance returns how far its share may lie from the true one, p, by luck alone.
func (s sample) chance(p float64) float64 { return 2 * math.Sqrt(p*(1-p)/float64(max(s.answers, 1))) }

func (s sample) unbearable() bool { return s.share() > bearable+s.chance(bearable) }

func (s sample) plus(other sample) sample {
	return sample{s.began, s.answers + other.answers, s.refused + other.refused}
}

// faded leaves room for a new sample in a sum of the latest few.
func (s sample) faded() sample {
	answers := s.answers - s.answers/remembered
	return sample{s.began, answers, int(math.Round(s.share() * float64(answers)))}
}

// resembles reports whether the two may have the same true share.
func (s sample) resembles(other sample) bool { return s.isWithin(1.25, other) }

// differs reports whether luck cannot explain the difference, even once in a day of samples.
func (s sample) differs(other sample) bool { return !s.isWithin(2, other) }

func (s sample) isWithin(chances float64, other sample) bool {
	p := s.plus(other).share()
	return math.Abs(s.share()-other.share()) <= negligible+chances*math.Hypot(s.chance(p), other.chance(p))
}

// limit returns the requests that may go in a second, or zero for any number.
func (l *limiter) limit(now time.Time) float64 {
	if now.Sub(l.refusing) > calm && now.Sub(l.sample.began) > longestSample { // Nothing is being sent.
		l.rate = 0
	}
	return l.rate
}

// pace returns how many requests can be expected to succeed in a second, or zero for any number. It errs upward, or
// callers that go by it would never find out that the store takes more.
func (l *limiter) pace(now time.Time) float64 { return min(l.limit(now), max(l.taken*5/4, minRate)) }

// getsThrough reports whether there is a limit under which the store works. Near the floor it may take next to nothing, or
// most requests of a node that has few.
func (l *limiter) getsThrough(now time.Time) bool {
	return l.pace(now) > 2*minRate || l.limit(now) > 0 && !l.outage && l.cause.plus(l.since).share() < 0.5
}

// expectsRefusals reports whether the store is known to work, and yet to refuse a share of requests.
func (l *limiter) expectsRefusals(now time.Time) bool {
	known := l.limit(now) > 0 || now.Sub(l.futile) <= lifetime && now.Sub(l.usual.began) <= calm
	return known && !l.outage
}

// throttled reports whether the store has lately refused enough requests to hold work up.
func (l *limiter) throttled(now time.Time) bool { return now.Sub(l.refusing) <= calm }

// wait returns how long it is until a request may go.
func (l *limiter) wait(now time.Time) time.Duration {
	if l.limit(now) == 0 {
		return 0
	}
	return max(0, l.next.Sub(now))
}

// send draws the gap to the next request at random. A busy node whose requests came evenly would fall into step with the
// store's own limiter, be refused less often than the other nodes, and crowd them out.
func (l *limiter) send(now time.Time) {
	if l.rate > 0 {
		gap := min(rand.New(&l.random).ExpFloat64(), longestGap)
		l.next = now.Add(max(l.next.Sub(now), -burst) + seconds(gap/l.rate))
	}
}

// answer takes the store's answer to a request that was sent at a time. With no limit, only a refusal begins a sample: what a store takes
// before that is its allowance for bursts, and says nothing of its rate.
func (l *limiter) answer(now, sent time.Time, refused bool) {
	s, limited := &l.sample, l.limit(now) > 0
	if now.Sub(s.began) > longestSample {
		if *s = (sample{}); !limited && !refused {
			return
		}
		s.began = now
	}
	if !limited && !refused && sent.Before(s.began) { // It may have got in ahead of an outage.
		return
	}
	if s.answers++; refused {
		s.refused++
	}
	if now.Sub(s.began) >= shortestSample && (limited || s.refused >= manyRefusals) {
		l.judge(now, *s)
		*s = sample{began: now}
	}
}

func (l *limiter) judge(now time.Time, s sample) {
	sent, unbearable := float64(s.answers)/now.Sub(s.began).Seconds(), s.unbearable()
	if unbearable || l.rate > 0 && s.share() > negligible {
		l.refusing = now
	}
	wasOutage := l.outage
	l.outage = s.refused == s.answers && s.answers > minRate
	switch {
	case l.outage || wasOutage: // An outage is the budget's business, and its end says nothing of the store's rate.
	case l.rate > 0 && l.doubted:
		l.test(now, s, sent)
	case l.rate > 0:
		l.adjust(now, s, sent)
	default:
		l.watch(now, s, sent)
	}
}

// watch takes a sample that had no limit. It goes by the usual share, and not by that sample alone: of the many that it
// sees, some lie far from the truth by luck. No later share would resemble such a cause, so its limit would never prove futile.
func (l *limiter) watch(now time.Time, s sample, sent float64) {
	if now.Sub(l.usual.began) > calm || s.differs(l.usual) {
		l.usual, l.futile = sample{}, time.Time{}
	}
	l.usual = l.usual.faded().plus(s)
	l.usual.began = now
	if !l.usual.unbearable() || now.Sub(l.futile) <= lifetime {
		return
	}
	// The first cut at most halves the rate, since an outage may be beginning.
	l.rate, l.taken = max(sent*max(1-s.share(), 0.5), minRate), max(sent*(1-s.share()), minRate)
	l.cause, l.causeRate, l.since, l.doubted = l.usual, sent, sample{began: now}, false
	l.usual, l.refusing = sample{}, now
}

// test doubles a limit that is in doubt until it holds nothing back, or the store refuses a larger share. To lift it at
// once would release a whole backlog.
func (l *limiter) test(now time.Time, s sample, sent float64) {
	switch {
	case s.share() > l.since.share() && !s.resembles(l.since):
		l.rate, l.since, l.doubted = max(min(l.rate, sent*(1-s.share())), minRate), sample{began: now}, false
		l.taken = l.rate
	case sent < l.rate/4:
		l.lift(now, l.since)
		if sent > futileCut*l.doubtedRate && l.since.refused >= manyRefusals && s.resembles(l.since) { // The same proof, upward.
			l.futile = now
		}
	case l.refusing.After(l.since.began):
		l.rate, l.taken = 2*l.rate, 2*l.taken
	default: // Nothing has been refused under this limit, so its cause has probably passed.
		l.rate, l.taken = 4*l.rate, 4*l.taken
	}
}

// lift ends the limit, and keeps what the store has shown under it.
func (l *limiter) lift(now time.Time, shown sample) {
	l.rate, l.usual = 0, sample{now, shown.answers, shown.refused}
}

func (l *limiter) adjust(now time.Time, s sample, sent float64) {
	tried := now.Sub(l.since.began)
	if tried > settling {
		l.since = l.since.plus(s)
	} else if !s.differs(l.cause) { // The cause may be a single sample, and a fluke.
		l.cause = l.cause.plus(s)
	}
	unchanged := l.since.refused >= manyRefusals && l.since.resembles(l.cause)
	// Even so the cause may be off. A limit that has sunk with little to show for it is therefore tested.
	fruitless := l.rate < l.causeRate/futileCut && l.since.share() >= l.cause.share()/2
	// On a crowded store each node that slows down makes room for another, until all have had their turn.
	early := l.since.share() > crowded && tried < futileTime
	switch {
	case unchanged && !early && l.rate < l.causeRate/futileCut && l.since.share() >= 0.8*l.cause.share():
		l.lift(now, l.cause.plus(l.since))
		l.futile = now
		return
	case (unchanged || fruitless) && tried >= futileTime, l.since.answers >= manyAnswers && !l.refusing.After(l.since.began):
		// The limit may have been set by chance, or for a short outage. That is too little for a background, since a
		// node that wrongly ignores refusals crowds the others out.
		l.doubted, l.doubtedRate = true, l.rate
	case now.Sub(l.refusing) > calm, tried > lifetime:
		l.doubted, l.doubtedRate = true, l.rate
	}
	taken, raise := min(l.rate, sent*(1-s.share())), l.stepUp(s)
	if s.refused > 0 || taken > l.taken {
		l.taken += (taken - l.taken) / 4
	}
	if sent < l.rate/2 { // A limit that is hardly used has not been tested.
		raise = 0
		// Cuts would take seconds to reach what is sent. Until then the few calls that get through would fill the store.
		if s.refused >= minRate {
			l.rate = sent
		}
	}
	cut := float64(s.refused) / float64(s.answers+damping)
	l.rate = max(l.rate*(1-cut)+raise, taken, minRate)
	if l.since.answers > 0 && l.since.resembles(l.cause) { // A deeper cut would only delay the verdict.
		l.rate = max(l.rate, l.causeRate/futileCut/2)
	}
}

// stepUp returns what its nodes would add to the rate together, if each had an equal part of it.
func (l *limiter) stepUp(s sample) float64 {
	nodes := 1.0
	if s.share() < wasteful {
		nodes += float64(l.others)
	}
	each := l.rate / nodes
	return nodes * (gain*each + max(step*math.Sqrt(each), leastStep))
}
