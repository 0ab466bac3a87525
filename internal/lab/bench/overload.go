package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// The search for what fits begins at firstRate posts a second, and raises that by rampFactor at each rampStep.
	firstRate  = 50
	rampFactor = 1.3
	rampStep   = 3 * time.Second
	// The cluster is watched for calmTime before an overload, and for recoveryTime once that has ended.
	calmTime, recoveryTime = 10 * time.Second, 15 * time.Second
	// On a store with a limit, posts go in turn to the tables that it could take in spreadTime. So no flush has two
	// for one table, and each costs an upload.
	spreadTime = 10
	// One gateway in lateEvery runs up to lateSeconds behind the others.
	lateEvery, lateSeconds = 9, 25
	// Another sender offers modestShare of what fits throughout.
	modestShare = 0.05
	// A sender's kernel takes so much of a post before the writer has read any. By default it would copy all of each
	// refused one, on the cores that all senders share here.
	sendBuffer = 128 << 10
)

// scarce makes each resource the one that runs out first.
var scarce = map[string]func(*Setup){
	"cores":  func(s *Setup) { s.WriterCores = cmp.Or(s.WriterCores, 2) },
	"memory": func(s *Setup) { s.WriterMemory = cmp.Or(s.WriterMemory, 512) },
	// With no compactor, all that the store takes is for ingest.
	"store":     func(s *Setup) { s.StoreLimit, s.Compactors = cmp.Or(s.StoreLimit, 100), 0 },
	"bandwidth": func(s *Setup) { s.StoreLink, s.Compactors = cmp.Or(s.StoreLink, 10), 0 },
	// A disk carries no points. It bounds them by how long each stays in memory.
	"disk": func(s *Setup) {
		s.SyncDelay, s.WriterMemory = cmp.Or(s.SyncDelay, 200*time.Millisecond), cmp.Or(s.WriterMemory, 2048)
	},
}

// overload finds how many posts a second the leader can save, offers it several times that, and then half. All go to the
// leader, whose consensus and rollups have the most to lose. A modest sender and the windows of a small table show what others suffer.
func (r *run) overload(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	leader, firstTerm, err := r.leader(ctx)
	if err != nil {
		return err
	}
	p, modest := r.newPoster(leader, "overload"), r.newPoster(leader, "modest")
	defer p.writer.gateways.CloseIdleConnections()
	defer modest.writer.gateways.CloseIdleConnections()
	p.tables = spreadTime * r.StoreLimit
	if p.tiers, err = r.setRollups(ctx, p.feedOf(0).Table); err != nil {
		return err
	}
	fits := float64(r.StoreLimit)
	if fits == 0 { // A short step ends before its points have been rolled up, so the rate must also be held.
		fits = p.offer(ctx, p.findLimit(ctx), min(r.Duration, 2*slices.Max(r.Window))).wait().savedPerSecond()
		machine.Sleep(ctx, recoveryTime)
	}
	r.tell("%.0f posts a second fit", fits)
	offerBoth := func(rate float64, length time.Duration) (flood, other *offer) {
		var both sync.WaitGroup
		both.Go(func() { flood = p.offer(ctx, rate, length) })
		both.Go(func() { other = modest.offer(ctx, modestShare*fits, length) })
		both.Wait()
		return flood, other
	}
	calm, otherInCalm := offerBoth(fits/2, calmTime)
	calm.wait()
	waits := r.consensusWaits(ctx)
	before := r.uploads()
	row := Row{Scenario: "overload-" + r.Resource}
	var during, other, after *offer
	err = r.besideLiveWindows(ctx, &row, r.smallFeed("live"), func() error {
		windows := p.followWindows(ctx, r)
		during, other = offerBoth(r.Times*fits, r.Duration)
		after = p.offer(ctx, fits/2, max(recoveryTime, lateSeconds*time.Second)).wait()
		during.wait()
		p.stopped.Store(true)
		return windows(&row)
	})
	if err != nil {
		return err
	}
	row.add("fits_points_per_s", fits*turbines.PointsPerPost)
	row.add("saved_percent_of_fits", 100*(during.wait().savedPerSecond()+other.wait().savedPerSecond())/fits)
	row.ms("senders_behind_p99", during.lags().quantile(0.99))
	row.latency("saved", during.latencies(saved))
	row.count("refused", int64(during.latencies(refused).count()))
	row.latency("refused", during.latencies(refused))
	row.trouble("failed", int64(during.latencies(failed).count()))
	if r.StoreLimit > 0 { // Each post after the overload is taken to need one request, so all the others count here.
		extra := r.uploads() - before - int64(after.latencies(saved).count())
		row.add("requests_per_saved", float64(extra)/float64(max(1, during.latencies(saved).count()+other.latencies(saved).count())))
	}
	row.latency("other_in_calm", otherInCalm.wait().latencies(saved))
	row.latency("other", other.latencies(saved))
	row.trouble("other_unsaved", int64(len(other.posts)-other.latencies(saved).count()))
	row.ms("normal_again", after.lastWorseThan(2*calm.latencies(saved).worst()))
	waits(&row)
	_, lastTerm, err := r.leader(ctx)
	if err != nil {
		return err
	}
	row.count("elections", int64(lastTerm-firstTerm))
	var peak float64
	for _, writer := range r.writers {
		if used := usageOf(writer.Process()); used != nil {
			peak = max(peak, used.peakMemory)
		}
	}
	row.mib("peak_memory", peak)
	r.publish(row)
	return errors.Join(p.check(ctx, r), modest.check(ctx, r))
}

func (r *run) newPoster(writer Node, table string) *poster {
	own := *writer.(*keelsonNode)
	own.token = cmp.Or(own.token, table) // A writer tells senders apart by their tokens, even if it asks for none.
	own.gateways = own.gateways.Clone()
	own.gateways.DialContext = dialWithSendBuffer
	p := &poster{writer: &own, feed: r.feedOf(table), doubted: map[int]bool{}, seconds: map[int]*postedSecond{}, composing: make(chan struct{}, runtime.GOMAXPROCS(0))}
	p.feed.Gateways = math.MaxInt32 // There are as many as the rate needs, and their seconds all begin together.
	p.feed.Start = time.Now().Add(-time.Hour).Truncate(time.Hour).UnixNano()
	return p
}

func dialWithSendBuffer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	_ = conn.(*net.TCPConn).SetWriteBuffer(sendBuffer) // fails only on a closed connection
	return conn, nil
}

// uploads returns how many a store with a limit has been sent.
func (r *run) uploads() int64 {
	if local, ok := r.cluster.(*localCluster); ok {
		return local.uploads.Load()
	}
	return 0
}

type outcome int

const (
	saved outcome = iota
	refused
	// failed posts may or may not have been saved.
	failed
)

// poster sends a feed at the rates that it is told, as real senders do. It hangs up on a slow answer, and sends a
// post that was not saved again, in place of a new one.
type poster struct {
	writer *keelsonNode
	feed   turbines.Feed
	// tables is zero if all posts go to the feed's own.
	tables, sent int
	// tiers are the rollups of its first table.
	tiers []tier
	// stopped is set once no post will be sent again.
	stopped atomic.Bool
	// composing has an element for each new post whose text is being made. Senders that lack the cores for that
	// fall behind, and do not starve those that are sending.
	composing chan struct{}

	mu sync.Mutex
	// unsaved holds the posts that are to be sent again, oldest first.
	unsaved []attempt
	// saved counts the posts that are, and doubted holds the others that may be.
	saved   int
	doubted map[int]bool
	// seconds holds those of the feed. So many gateways have posted in the latest.
	seconds          map[int]*postedSecond
	latest, gateways int
}

// attempt is a post by its number, and when it may be sent. Its text is nil until it has been sent once.
type attempt struct {
	post int
	of   turbines.Post
	text []byte
	due  time.Time
}

// next returns the post to send now.
func (p *poster) next() (post attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unsaved) > 0 && time.Now().After(p.unsaved[0].due) {
		post, p.unsaved[0] = p.unsaved[0], attempt{}
		p.unsaved = p.unsaved[1:]
		return post
	}
	if second := p.secondOf(time.Now().UnixNano()) - 1; second != p.latest {
		p.latest, p.gateways = second, 0
	}
	post = attempt{post: p.sent, of: turbines.Post{Gateway: p.gateways, Second: p.latest, Due: int64(p.sent)}}
	if p.gateways%lateEvery == 0 {
		post.of.Second -= lateSeconds - p.gateways/lateEvery%lateSeconds
	}
	p.sent, p.gateways = p.sent+1, p.gateways+1
	p.second(post.of.Second).unsaved++
	return post
}

func (p *poster) note(a attempt, was outcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if was == saved {
		second := p.second(a.of.Second)
		p.saved, second.unsaved, second.saved = p.saved+1, second.unsaved-1, time.Now()
		delete(p.doubted, a.post)
		return
	}
	if was == failed {
		p.doubted[a.post] = true
	}
	a.due = time.Now().Add(senderPause)
	p.unsaved = append(p.unsaved, a)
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
	due, sent, answered time.Duration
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
	for i := range o.posts {
		a := &o.posts[i]
		a.due = time.Duration(float64(i) / rate * float64(time.Second))
		machine.Sleep(ctx, time.Until(o.began.Add(a.due)))
		post := p.next()
		if post.text == nil {
			p.composing <- struct{}{}
		}
		a.sent = time.Since(o.began)
		o.pending.Go(func() {
			if post.text == nil {
				feed := p.feedOf(post.post)
				post.text = feed.AppendPost(make([]byte, 0, postBytes(feed)), post.of)
				<-p.composing
			}
			a.outcome = p.send(ctx, post)
			p.note(post, a.outcome)
			a.answered = time.Since(o.began)
		})
	}
	return o
}

func (p *poster) feedOf(post int) turbines.Feed {
	feed := p.feed
	if p.tables > 0 {
		feed.Table = fmt.Sprint(feed.Table, "_", post%p.tables)
	}
	return feed
}

func (p *poster) send(ctx context.Context, a attempt) outcome {
	ctx, cancel := context.WithTimeout(ctx, senderPatience)
	defer cancel()
	err := p.writer.Write(ctx, a.text)
	if status, ok := errors.AsType[*statusError](err); ok && status.code == http.StatusTooManyRequests {
		return refused
	} else if err != nil {
		return failed
	}
	return saved
}

// check counts the points. Those of a post that was only refused must not be there, and none may count twice.
// Each rollup must count what its table has.
func (p *poster) check(ctx context.Context, r *run) error {
	least, most := uint64(p.saved), uint64(p.saved+len(p.doubted))
	lines := uint64(turbines.PointsPerPost / len(p.feed.Fields))
	var first total
	err := r.countOnAReader(ctx, func(ctx context.Context, reader *keelsonNode) error {
		var count uint64
		for table := range max(p.tables, 1) {
			got, err := reader.Total(ctx, p.feedOf(table).Table, p.feed.Fields[0], model.AllTime(), r.Patience)
			if err != nil {
				return err
			}
			if count += got.count; table == 0 {
				first = got
			}
		}
		r.verdicts.expect(least*lines <= count && count <= most*lines, func() string {
			return fmt.Sprintf("%d lines were confirmed, %d were not refused, and %d are there", least*lines, most*lines, count)
		})
		return nil
	})
	for _, t := range p.tiers {
		err = cmp.Or(err, p.checkTier(ctx, r, t, first.count))
	}
	return err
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

// lags returns how late the posts were begun. Their latencies include that, so it shows whether the senders had the cores.
func (o *offer) lags() *samples {
	var s samples
	for _, a := range o.posts {
		s.add(a.sent - a.due)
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
