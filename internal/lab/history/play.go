package history

import (
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/level"
)

// Result is what came of a history.
type Result struct {
	// Fault is the first thing that was wrong, or nil.
	Fault error
	// Trace holds each step that was played, with its outcome.
	Trace []string
	// Reached holds the kinds of thing that happened.
	Reached map[string]bool
}

// Options change how a history is played.
type Options struct {
	// Strict holds an old level to the whole model, which shows that level's known faults.
	Strict bool
	// Logger takes the product's log.
	Logger *slog.Logger
}

// Play plays a history on a new cluster. It does not fail the test.
func Play(t *testing.T, h History, options Options) (result Result) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	synctest.Test(t, func(*testing.T) {
		p := newPlayer(h, options)
		p.Fault = p.play(h)
		p.node.stop()
		time.Sleep(time.Hour) // The bubble must outlast every timer.
		result = p.Result
	})
	return result
}

// player takes each step on the cluster, and tells the model of those that were accepted.
type player struct {
	Result
	options Options
	start   time.Time
	cluster *cluster
	node    *node
	model   *meaning.Model
	values  values
	foreign []foreignFile
	backup  *backup
	skew    time.Duration
	// unerased holds the points of each delete that has not yet been called erased, by its index.
	unerased map[uint64][]meaning.Point
	sights   map[string]meaning.Sight
}

func newPlayer(h History, options Options) *player {
	p := &player{
		Result: Result{Reached: map[string]bool{}}, options: options, start: time.Now(),
		values: values{blocks: map[meaning.Time][]meaning.Point{}}, sights: map[string]meaning.Sight{},
		unerased: map[uint64][]meaning.Point{},
	}
	at := level.Newest
	if len(h) > 0 && strings.HasPrefix(h[0], "level ") {
		at = level.Level(must(strconv.Atoi(strings.Fields(h[0])[1])))
	}
	p.model = meaning.New(p.rulesAt(at))
	p.cluster = newCluster(at)
	p.node = startNode(p.cluster, options.Logger)
	return p
}

func (p *player) rulesAt(at level.Level) meaning.Rules {
	switch {
	case at > level.Three || p.options.Strict:
		return meaning.Full
	case at == level.Three:
		return meaning.Trusting
	}
	return meaning.Lenient
}

// verbs holds what a step can do. A point is written SERIES@TIME, and a span does not include its end.
func (p *player) verbs() map[string]func(words) error {
	return map[string]func(words) error{
		"write":     p.write,                                        // TABLE POINT...: one request
		"linger":    p.linger,                                       // TABLE DURATION POINT...: one request, whose upload takes so long
		"abandon":   p.abandon,                                      // TABLE POINT POINT POINT: three requests, of which the second's client leaves
		"foreign":   p.addForeign,                                   // TABLE TIME: a file that the engine cannot read
		"unforeign": p.dropForeign,                                  // removes them all
		"delete":    p.delete,                                       // TABLE FROM TO [TAG=VALUE] [widen|keep]
		"rollup":    p.setRollup,                                    // TABLE INTO WINDOW DELAY [FROM]
		"retain":    p.setRetention,                                 // TABLE KEEP
		"pause":     p.switchPolicy("PausePolicy", meaning.Paused),  // TABLE [INTO]: its retention, or its rollup into INTO
		"resume":    p.switchPolicy("ResumePolicy", meaning.Active), // the same
		"clear":     p.switchPolicy("ClearPolicy", meaning.Cleared), // the same
		"reopen":    p.reopen,                                       // TABLE FROM TO
		"vouch":     p.vouch,                                        // the same, if it is true
		"drop":      p.drop,                                         // TABLE
		"stripe":    p.stripe,                                       // TABLE TAG

		"sleep":   p.sleep,   // DURATION
		"settle":  p.settle,  // heals, and demands that all due work gets done
		"slow":    p.slow,    // DELAY: of each upload and proposal of maintenance
		"hold":    p.hold,    // stops maintenance's uploads
		"lossy":   p.lossy,   // N: every Nth upload or proposal of maintenance loses its answer
		"heal":    p.heal,    // ends slow, hold, lossy and clock
		"clock":   p.clock,   // SKEW: of every writer's clock
		"barrage": p.barrage, // TABLE: deletes that match nothing, one after another
		"elect":   p.elect,   // a new leader, while the old one runs on
		"crash":   p.crash,   // everything stops, and starts from a snapshot
		"backup":  p.takeBackup,
		"restore": p.restore,                        // old|new [TABLE N]...: from the last backup or a new one, with each table's Nth file lost
		"level":   func(words) error { return nil }, // LEVEL: of the new cluster; only as the first step
		"raise":   p.raise,                          // [LEVEL]: finishes the upgrade
	}
}

func (p *player) play(h History) error {
	verbs := p.verbs()
	for _, step := range h {
		w := words(strings.Fields(step))
		p.Trace = append(p.Trace, fmt.Sprintf("%-44s # at %v", step, p.now()))
		err := verbs[w[0]](w[1:])
		if refused, ok := errors.AsType[refusal](err); ok {
			p.Reached[w[0]+" refused"], err = true, nil
			p.note("refused: %s", refused)
		} else {
			p.Reached[w[0]] = true
		}
		if err == nil {
			err = p.observe()
		}
		if err != nil {
			return err
		}
	}
	return p.cluster.checkReplicas()
}

func (p *player) note(format string, args ...any) {
	p.Trace[len(p.Trace)-1] += ", " + fmt.Sprintf(format, args...)
}

func (p *player) now() meaning.Time                { return time.Since(p.start) }
func (p *player) instant(t meaning.Time) time.Time { return p.start.Add(t).UTC() }

// words is the arguments of a step.
type words []string

func (w words) time(i int) meaning.Time { return must(time.ParseDuration(w[i])) }

// span is the two times after a table.
func (w words) span() meaning.Span { return meaning.Span{From: w.time(1), To: w.time(2)} }
