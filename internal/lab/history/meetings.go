package history

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Chance seldom brings two kinds of order together within one undo window. So these histories go through the pairs in turn,
// add a third kind by chance, and put a late point, an expiry and an erasure between them. The model is the twin that never got them.

// slips are the kinds of mistake, each with its orders.
var slips = [][]string{
	{"delete raw 1s 5s turbine=a"},
	{"delete raw -1h 1h turbine=b"},
	{"drop t2"},
	{"drop beside"},
	{"clear raw t1", "clear raw beside", "drop raw"},
	{"clear raw t1", "clear raw beside", "drop raw", "rollup raw t1 2s 0s", "rollup raw beside 4s 0s"},
	{"rollup raw beside 4s 0s", "drop beside"},
	{"clear raw t1"},
	{"clear t1 t2"},
	{"pause raw t1"},
	{"rollup raw t1 2s 0s"},
	{"rollup t1 t2 12s 0s"},
	{"rollup raw beside 4s 0s"},
	{"forget raw t1 2s 0s"},
	{"retain raw 5s"},
	{"retain t1 5s"},
	{"clear raw"},
	{"reopen raw 0s 12s"},
}

// DrawMeetings returns a history in which the mistakes of one pair of kinds are made, and all are undone in the end.
func DrawMeetings(seed uint64) History {
	d, kinds := newDrawer(seed), uint64(len(slips))
	d.history = Parse(`window 2h
		details ask
		rollup raw t1 2s 0s
		rollup t1 t2 12s 0s
		rollup raw beside 4s 0s
		erase retain raw 50s
		erase retain t1 54s
		sleep 26s
		write raw a@1s a@3s b@3s c@5s a@7s b@9s c@15s
		settle`)
	cleared := d.chance(3)
	if cleared {
		d.say("erase clear raw beside")
	}
	made := [][]string{slips[seed%kinds], slips[seed/kinds%kinds]}
	for range d.IntN(3) {
		made = append(made, pick(d, slips...))
	}
	for _, orders := range made {
		for _, order := range orders {
			if order == "drop raw" && !slices.Contains(d.history, "remember") {
				d.say("remember")
			}
			d.say("mistake %s", order)
		}
		d.meanwhile()
	}
	for range d.IntN(3) {
		d.say("retract %s", pick(d, "0", "0", fmt.Sprint(d.IntN(6)), fmt.Sprint(d.IntN(6), d.IntN(6))))
		d.meanwhile()
	}
	all := strings.Join(slices.Concat(made...), "\n")
	takesMore := strings.Contains(all, "reopen") || strings.Contains(all+"\n", "clear raw\n")                                                      // The twin would have refused some points.
	endsThinned := cleared && strings.Contains(all, "rollup raw beside") && (strings.Contains(all, "delete") || strings.Contains(all, "drop raw")) // A cleared rollup makes nothing again.
	if takesMore || endsThinned {
		d.say("undo all")
	} else {
		d.say("insist")
	}
	if strings.Contains(all, "drop raw") && !strings.Contains(all, "retain raw") {
		d.say("sleep 5s")
		d.say("relent")
	}
	d.say("settle")
	return d.history
}

// DrawHeirs returns a history in which a pattern with a short retention meets a table that is new, or that has been emptied.
func DrawHeirs(seed uint64) History {
	d := newDrawer(seed)
	d.say("window 2h")
	if d.chance(2) {
		d.say("write raw a@0s")
	}
	d.say("pattern retain r* %ds", 2+d.IntN(8))
	if d.chance(2) {
		d.say("pattern rollup r* r*_t 2s 0s")
	}
	if d.chance(2) {
		d.say("%sdelete raw -1h 1h", pick(d, "", "erase "))
		d.say("finalize")
	}
	d.history = append(d.history, "sleep 10s", "write raw b@9s c@10s", "remember", pick(d, "sleep 1s", "crash", "finalize"), "sleep 1m", "settle", "relent", "settle")
	return d.history
}

// meanwhile draws what others do between two orders.
func (d *drawer) meanwhile() {
	for range d.IntN(4) {
		d.say("%s", pick(d, "write raw d@1s", "write raw d@2s d@-1h", "write raw d@17s", "sleep 1s", "sleep 3s", "sleep 50s",
			"erase delete raw -1h 1h turbine=c", "erase delete raw 2s 6s turbine=c", "erase delete beside 0s 12s turbine=c"))
	}
	d.say("sleep 1s")
}

// forget sets a rollup so that it keeps no details.
func (p *player) forget(w words) error {
	defer func(was detailing) { p.detailing.option = was.option }(p.detailing)
	p.detailing.option = "forget"
	return p.setRollup(w)
}

// retract tries to undo some of the mistakes, by their places. A refusal changes nothing, so the history goes on.
func (p *player) retract(w words) error {
	if p.regrets == nil {
		return refusal("there is no mistake")
	}
	var indexes []uint64
	for _, place := range w {
		indexes = append(indexes, p.regrets.indexes[must(strconv.Atoi(place))%len(p.regrets.indexes)])
	}
	err := p.undoAt(slices.Compact(slices.Sorted(slices.Values(indexes))))
	if errors.Is(err, errPlayed) {
		return refusal("the undo is refused")
	}
	return err
}

// insist undoes all mistakes. That may be refused only for an erasure which has cut a window, or has named a rollup.
func (p *player) insist(words) error {
	delete(p.Reached, undoIsRefused)
	mayRefuse := p.regrets != nil && p.regrets.cut
	err := p.undo(words{"all"})
	if p.Reached[undoIsRefused] && !mayRefuse {
		return fmt.Errorf("nothing but mistakes stands in the way of the undo: %s", p.Trace[len(p.Trace)-1])
	}
	return err
}

func (p *player) remember(words) error {
	sight, err := p.lookBy(raw, 1)
	p.remembered = sight.Points
	return err
}

// relent is for a retention that may only have hidden the remembered points, as one that an undo or a pattern has given.
func (p *player) relent(words) error {
	if err := p.setRetention(words{raw, "1h"}); err != nil {
		return err
	}
	sight, err := p.look(raw)
	for _, point := range p.remembered {
		if err == nil && !slices.Contains(sight.Points, point) && !p.model.WasTaken(raw, point) {
			return fmt.Errorf("raw does not show %v again, which its retention was only to hide", point)
		}
	}
	return err
}
