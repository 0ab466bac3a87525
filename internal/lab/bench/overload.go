package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// The search for what fits begins at firstRate posts a second, and raises that by rampFactor at each rampStep.
	firstRate  = 20
	rampFactor = 1.3
	rampStep   = 3 * time.Second
	// recoveryTime is how long the cluster is watched once an overload has ended.
	recoveryTime = 15 * time.Second
)

// scarce makes each resource the one that runs out first.
var scarce = map[string]func(*Setup){
	"cores":  func(s *Setup) { s.WriterCores = cmp.Or(s.WriterCores, 2) },
	"memory": func(s *Setup) { s.WriterMemory = cmp.Or(s.WriterMemory, 512) },
}

// overload finds how many posts a second the leader can save, offers it twice that, and then half. No post is sent
// again, and all go to the leader, whose consensus has the most to lose.
func (r *run) overload(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	leader, firstTerm, err := r.leader(ctx)
	if err != nil {
		return err
	}
	gateways := leader.(*keelsonNode).apart()
	defer gateways.close()
	p := &poster{writer: gateways, feed: r.feedOf("overload")}
	p.feed.Start = time.Now().Add(-time.Hour).Truncate(time.Hour).UnixNano()
	fits := p.findLimit(ctx)
	r.tell("%.0f posts a second fit", fits)
	machine.Sleep(ctx, recoveryTime)
	calm := p.offer(ctx, fits/2, 2*rampStep).wait()
	waits := r.consensusWaits(ctx)
	during := p.offer(ctx, 2*fits, r.Duration)
	after := p.offer(ctx, fits/2, recoveryTime).wait()
	during.wait()

	row := Row{Scenario: "overload-" + r.Resource}
	row.add("fits_points_per_s", fits*turbines.PointsPerPost)
	row.add("saved_percent_of_fits", 100*during.savedPerSecond()/fits)
	row.latency("saved", during.latencies(saved))
	row.count("refused", int64(during.latencies(refused).count()))
	row.latency("refused", during.latencies(refused))
	row.trouble("failed", int64(during.latencies(failed).count()))
	row.ms("normal_again", after.lastWorseThan(2*calm.latencies(saved).worst()))
	waits(&row)
	_, lastTerm, err := r.leader(ctx)
	if err != nil {
		return err
	}
	row.count("elections", int64(lastTerm-firstTerm))
	if used := usageOf(leader.Process()); used != nil {
		row.mib("peak_memory", used.peakMemory)
	}
	r.publish(row)
	return p.check(ctx, r)
}

type outcome int

const (
	saved outcome = iota
	refused
	// failed posts may or may not have been saved.
	failed
)

// poster sends each post of a feed once, at the rates that it is told.
type poster struct {
	writer *keelsonNode
	feed   turbines.Feed
	sent   int
	offers []*offer
}

// offer is the posts of one stretch at one rate.
type offer struct {
	began   time.Time
	length  time.Duration
	pending sync.WaitGroup
	posts   []answer
}

// answer is what became of a post. Its times are from the start of the offer.
type answer struct {
	outcome
	due, answered time.Duration
}

// findLimit returns the most posts a second that were saved on the way up.
func (p *poster) findLimit(ctx context.Context) (fits float64) {
	for rate := float64(firstRate); ctx.Err() == nil; rate *= rampFactor {
		o := p.offer(ctx, rate, rampStep).wait()
		got := o.savedPerSecond()
		if fits = max(fits, got); got < 0.85*rate {
			break
		}
	}
	return max(fits, 1)
}

// offer returns once the last post is due.
func (p *poster) offer(ctx context.Context, rate float64, length time.Duration) *offer {
	o := &offer{began: time.Now(), length: length, posts: make([]answer, int(rate*length.Seconds()))}
	p.offers = append(p.offers, o)
	for i := range o.posts {
		post := turbines.Post{Gateway: p.sent % p.feed.Gateways, Second: p.sent / p.feed.Gateways, Due: int64(p.sent)}
		a := &o.posts[i]
		p.sent, a.due = p.sent+1, time.Duration(float64(i)/rate*float64(time.Second))
		machine.Sleep(ctx, time.Until(o.began.Add(a.due)))
		o.pending.Go(func() {
			a.outcome = p.send(ctx, post)
			a.answered = time.Since(o.began)
		})
	}
	return o
}

func (p *poster) send(ctx context.Context, post turbines.Post) outcome {
	ctx, cancel := context.WithTimeout(ctx, postPatience)
	defer cancel()
	err := p.writer.Write(ctx, p.feed.AppendPost(make([]byte, 0, postBytes(p.feed)), post))
	if status, ok := errors.AsType[*statusError](err); ok && status.code == http.StatusTooManyRequests {
		return refused
	} else if err != nil {
		return failed
	}
	return saved
}

// check counts the points. Those of a post that was refused must not be there.
func (p *poster) check(ctx context.Context, r *run) error {
	var least, most uint64
	for _, o := range p.offers {
		least += uint64(o.latencies(saved).count())
		most += uint64(len(o.posts) - o.latencies(refused).count())
	}
	lines := uint64(turbines.PointsPerPost / len(p.feed.Fields))
	return r.callAny(ctx, r.readers, func(ctx context.Context, reader *keelsonNode) error {
		got, err := reader.Total(ctx, p.feed.Table, p.feed.Fields[0], model.AllTime(), r.Patience)
		if err == nil {
			r.verdicts.expect(least*lines <= got.count && got.count <= most*lines, func() string {
				return fmt.Sprintf("%d lines were confirmed, %d were not refused, and %d are there", least*lines, most*lines, got.count)
			})
		}
		return err
	})
}

func (o *offer) wait() *offer {
	o.pending.Wait()
	return o
}

func (o *offer) latencies(of outcome) *samples {
	var s samples
	for _, a := range o.posts {
		if a.outcome == of {
			s.add(a.answered - a.due)
		}
	}
	return &s
}

// savedPerSecond goes by the time from the first answer to the last, if a queue has made that longer than the offer.
func (o *offer) savedPerSecond() float64 {
	var answered samples
	for _, a := range o.posts {
		if a.outcome == saved {
			answered.add(a.answered)
		}
	}
	return float64(answered.count()) / max(answered.worst()-answered.quantile(0), o.length).Seconds()
}

// lastWorseThan returns when the last post was due that was not saved within a time.
func (o *offer) lastWorseThan(limit time.Duration) time.Duration {
	for _, a := range slices.Backward(o.posts) {
		if a.outcome != saved || a.answered-a.due > limit {
			return a.due
		}
	}
	return 0
}
