package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// data is a model of the tables and the bucket, kept from the history alone.
type data struct {
	// rows holds, by table, each row that was written and not deleted. Retention removes none.
	rows map[string]map[row]bool
	// taken holds the other rows, each with the deletes that have matched it.
	taken    map[string]map[row][]*mistake
	mistakes []*mistake
	// landed is the input index of each window's latest rollup.
	landed map[tableWindow]uint64
	// rolledUp is when each of a table's rollups landed.
	rolledUp map[string][]time.Duration
	// buried holds the key of each file: zero while it is live, and then when it left, in time that no clock can move.
	buried map[string]int64
	// buriedAt is the index at which it left.
	buriedAt map[string]uint64
	// disowned is when an executor last said that a file was not its own. Once a node has run with none, it is for ever.
	disowned time.Duration
	// closed holds the keys that were reserved by a job that has ended, and filled those that have
	// ever had content.
	closed, filled map[string]bool
	// reservedAt is where the job that reserved a key was opened, unless that is a compactor's.
	reservedAt map[string]model.Position
	// onTheWay counts, for each key that a job has reserved for rows, the uploads that were sent and not stored.
	onTheWay map[string]int
	// refused holds, for each key whose seal the bucket has denied, when it first and last did.
	refused map[string][2]time.Duration
	// gated is the highest index that the head has named in each term.
	gated    map[uint64]uint64
	headTerm uint64
	// landings are the latest that a leader has tried.
	landings [][]byte
}

type tableWindow struct {
	table string
	start int64
}

func newData() data {
	d := data{
		rows: map[string]map[row]bool{}, landed: map[tableWindow]uint64{}, rolledUp: map[string][]time.Duration{}, buried: map[string]int64{},
		buriedAt: map[string]uint64{}, closed: map[string]bool{}, filled: map[string]bool{}, reservedAt: map[string]model.Position{}, gated: map[uint64]uint64{},
		onTheWay: map[string]int{}, refused: map[string][2]time.Duration{}, taken: map[string]map[row][]*mistake{},
	}
	for _, table := range writtenTables {
		d.rows[table], d.taken[table] = map[row]bool{}, map[row][]*mistake{}
	}
	return d
}

func (c *Cluster) noteProposal(command []byte) {
	var decoded logpb.Command
	if proto.Unmarshal(command, &decoded) == nil && slices.ContainsFunc(endsOf(decoded.GetJobs()), func(end *logpb.JobEnd) bool { return end.GetResult() != nil }) {
		c.data.landings = append(c.data.landings[max(0, len(c.data.landings)-3):], command)
	}
}

// replayLandings gives a new leader what the old one was about to land, as if a request had been
// delayed. Nothing in a writer forwards one, so this is what tests the state machine's own check.
func (c *Cluster) replayLandings(leader *Node) {
	for _, command := range c.data.landings {
		leader.Submit(&peerpb.Op{Command: command}, func(model.Position, error) {})
	}
	c.data.landings = nil
}

// checkMaintenance sees each entry as it is saved.
func (c *Cluster) checkMaintenance(before, after *state.View, command *logpb.JobsCommand) {
	if now := time.Unix(0, after.Clock().Now); now.After(c.trueTime()) {
		c.violate(Once, "destructive time is %v ahead of the truth", now.Sub(c.trueTime()))
	}
	if halt := after.Jobs().Halt(); halt != "" {
		c.violate(Saved, "the cluster has halted: %s", halt)
	}
	c.checkEdits()
	c.noteJobKeys(before, after)

	for _, intended := range command.GetIntent().GetJobs() {
		job := after.Jobs().Job(intended.GetId())
		for _, key := range job.GetOutputs() {
			c.data.reservedAt[key] = model.Position{Index: job.GetIndex(), Term: job.GetTerm()}
		}
	}

	// A compactor's command may come again when its job has landed, and the key is still reserved by the job's remainder.
	if copied := command.GetCopy(); after.Jobs().Reserved(copied.GetKey()) && !before.Jobs().Reserved(copied.GetKey()) {
		c.data.reservedAt[copied.GetKey()] = c.data.reservedAt[after.Jobs().Job(copied.GetJob()).GetOutputs()[0]]
	}

	for _, end := range endsOf(command) {
		c.checkEnd(before, after, end)
	}
}

func endsOf(command *logpb.JobsCommand) []*logpb.JobEnd {
	if end := command.GetEnd(); end != nil {
		return []*logpb.JobEnd{end}
	}
	return command.GetEnds().GetEnds()
}

func (c *Cluster) checkEnd(before, after *state.View, end *logpb.JobEnd) {
	job, term := before.Jobs().Job(end.GetId()), after.Position().Term
	if job == nil {
		return
	}
	late := job.GetKind() != jobs.Compaction && job.GetTerm() != term
	if after.Jobs().Job(job.GetId()) != nil {
		if late && end.GetResult() != nil {
			c.note("saved", "an old term's landing is refused")
		}
		return
	}
	for _, key := range job.GetOutputs() {
		// The job's remainder may keep a key only for an upload that the checks have seen leave.
		c.data.closed[key] = c.data.onTheWay[key] == 0 || !after.Jobs().Reserved(key)
	}
	c.checkLeftShut(after, job.GetOutputs())
	switch {
	case end.GetResult() == nil && late:
		c.note("saved", "an old term's job is settled")
	case end.GetResult() == nil:
	case late:
		c.violate(Once, "a %s of term %d landed in term %d", jobs.KindName(job.GetKind()), job.GetTerm(), term)
	default:
		c.note("saved", "lands: "+jobs.KindName(job.GetKind()))
		c.checkLanding(after, job, end.GetResult())
	}
}

func (c *Cluster) checkLanding(view *state.View, job *logpb.Job, result *logpb.JobResult) {
	table := job.GetTable()
	if job.GetKind() == jobs.Rollup {
		for start := job.GetMinTime(); start < job.GetMaxTime(); start += int64(window) {
			w := tableWindow{table, start}
			if earlier := c.data.landed[w]; earlier >= result.GetInputIndex() {
				c.violate(Once, "the window at %s of %s landed for input %d, and again for %d", spans.FormatTime(start), table, earlier, result.GetInputIndex())
			} else if earlier != 0 {
				c.Reached["a window is revised"]++
			}
			c.data.landed[w] = result.GetInputIndex()
		}
		if result.GetAddsTo() != 0 {
			c.Reached["late rows are added to a window"]++
		}
		if i := slices.IndexFunc(c.tiers(), func(t tier) bool { return t.source == table }); i >= 0 {
			c.checkSums(view, c.tiers()[i], spans.Of(job))
		}
		c.data.rolledUp[table], table = append(c.data.rolledUp[table], c.now), sumsOf(table)
	}
	if table != "" {
		c.checkTable(view, table)
	}
}

// checkTables holds the tables' records to their invariants, after each entry that has changed a record or one of their files.
func (c *Cluster) checkTables(before, after *state.View) {
	for range after.Jobs().Changed(before.Jobs()) {
		if err := after.CheckInvariants(); err != nil {
			c.violate(Once, "after index %d: %v", after.Position().Index, err)
		}
		return
	}
}

// checkEdits demands an object for each file that the last entry added.
func (c *Cluster) checkEdits() {
	edits := c.history.state.Edits()
	if len(edits) == 0 {
		return
	}
	tables := allTables
	if c.mirrored { // Only then do the bulk files have objects.
		tables = append(slices.Clip(tables), bulkTable)
	}
	for _, table := range tables {
		added, removed := edits.Of(table)
		for _, file := range added {
			if body, _, _ := c.store.Get(context.Background(), file.Key); uint64(len(body)) != file.Bytes {
				c.violate(Once, "%s became live with %d of its %d bytes in the bucket", file.Key, len(body), file.Bytes)
			}
			c.data.buried[file.Key] = 0
		}
		for _, file := range removed {
			c.data.buried[file.Key], c.data.buriedAt[file.Key] = int64(c.now), c.history.last()
		}
	}
}

// checkTable demands each row that should be there, once, and no other.
func (c *Cluster) checkTable(view *state.View, table string) {
	truth, written := c.data.rows[table]
	seen := map[row]bool{}
	for _, r := range c.visible(view.ForClients(), table) {
		if !written && !c.Tiers {
			r.Value = 0 // A table of sums may be behind, but has one row for a window, unless others have been added.
		}
		if seen[r] || written && !truth[r] {
			c.violate(Once, "%s shows %v twice, or after it was deleted", table, r)
		}
		seen[r] = true
	}
	var cutoff int64
	if policy := view.Jobs().Table(table).Retention; policy != nil {
		cutoff = view.Clock().Now - policy.GetKeep()
	}
	lost := 0
	for r := range truth {
		if !seen[r] && r.Time >= cutoff {
			lost++
		}
	}
	if lost > 0 {
		c.violate(Once, "%s has lost %d rows that have not expired", table, lost)
	}
}

func (c *Cluster) visible(view *state.View, table string) []row {
	rows, err := readRows(context.Background(), c.store, filesOf(view, table))
	if err != nil {
		c.violate(Once, "a live file of %s cannot be read: %v", table, err)
	}
	return rows
}

// checkPut sees each write as the bucket answers it.
func (c *Cluster) checkPut(from *Node, key string, body []byte, err error) {
	d := &c.data
	c.absorb(uint64(len(body)))
	if c.Trace != nil && (err != nil || key == layout.HeadKey || key[0] != '_') {
		c.tracef(from.Name, "puts %d bytes at %s: %v", len(body), key, err)
	}
	var head layout.Head
	switch reserved := d.reservedAt[key]; {
	case from.operates:
		if err == nil {
			c.noteOperatorsPut(key)
		}
	case key == layout.HeadKey && json.Unmarshal(body, &head) == nil:
		c.checkGate(from, head, err == nil)
	case strings.HasPrefix(key, ledgerPrefix), strings.HasPrefix(key, witnessPrefix):
		if err == nil {
			c.noteRecord(from, key, body)
		}
	case strings.HasPrefix(key, layout.LogPrefix):
		if err == nil {
			c.checkSegment(from, key)
		} else {
			c.Reached["a segment comes too late"]++
		}
	case len(body) == 0:
		if err == nil {
			c.note(from.Name, "a key is sealed")
		}
	case d.gated[reserved.Term] < reserved.Index:
		c.violate(Once, "%s sent %s before its job had passed the gate", from.Name, key)
	case err == nil && !d.filled[key] && reserved.Term != 0 && reserved.Term < d.headTerm && !d.keptRefusing(key):
		c.violate(Once, "the bucket took %s, an upload of term %d, when the head had term %d", key, reserved.Term, d.headTerm)
	case !d.closed[key] || d.filled[key]:
		// A late copy of a write's upload that had landed, and was collected since, only makes an orphan again.
		d.filled[key] = d.filled[key] || err == nil
	case errors.Is(err, bucket.ErrPrecondition):
		c.note(from.Name, "412 to an ended job's output")
	default:
		c.violate(Once, "the bucket took %s from %s after its job had ended", key, from.Name)
	}
}

func (c *Cluster) checkGate(from *Node, head layout.Head, passed bool) {
	term := head.Term
	switch old := term < c.data.headTerm; {
	case old && passed:
		c.violate(Once, "term %d passed the gate after term %d", term, c.data.headTerm)
	case old:
		c.note(from.Name, "412 to an old term's gate")
	case passed:
		c.data.headTerm, c.data.gated[term] = term, max(c.data.gated[term], head.Index)
		c.checkSealed(term)
	}
}

// checkSealed demands that the bucket would refuse each upload of an earlier term, once a term is in the head.
func (c *Cluster) checkSealed(term uint64) {
	for _, job := range c.View().Jobs().Open() {
		if c.data.gated[job.GetTerm()] < job.GetIndex() {
			continue // It can no longer pass the gate, and checkPut demands that of every upload.
		}
		for _, key := range job.GetOutputs() {
			if _, _, err := c.store.Get(context.Background(), key); err != nil && job.GetKind() != jobs.Compaction && job.GetTerm() < term && !c.data.keptRefusing(key) {
				c.violate(Once, "term %d is in the head, and term %d could still upload %s", term, job.GetTerm(), key)
			}
		}
	}
}

// noteRefusedSeal is called as the bucket denies an empty object.
func (d *data) noteRefusedSeal(key string, now time.Duration) {
	d.refused[key] = [2]time.Duration{cmp.Or(d.refused[key][0], now), now}
}

// keptRefusing reports whether a key is one that P3 leaves out. That takes 10 s, by the clock of a leader who waits for the answers.
func (d *data) keptRefusing(key string) bool {
	return d.refused[key][1]-d.refused[key][0] >= 8*time.Second
}

// checkDelete sees each delete as it reaches the bucket.
func (c *Cluster) checkDelete(from *Node, keys []string) {
	c.tracef(from.Name, "deletes %v", keys)
	for _, key := range keys {
		if strings.HasPrefix(key, "_keelson/probe/") {
			continue // a probe may come before there is a cluster
		}
		view := c.View()
		delete(c.history.records, key)
		c.checkReplayable(from, key)
		c.checkStaysShut(from, key)
		switch buried, file := c.data.buried[key]; {
		case view == nil:
			c.violate(Once, "%s deleted %s before there was a cluster", from.Name, key)
		case file && buried == 0, key == layout.HeadKey, slices.Contains(view.Jobs().Checkpoint().GetKeys(), key):
			c.violate(Once, "%s deleted %s, which is live", from.Name, key)
		case file && time.Duration(buried)+c.Settings.WithDefaults().Grace > c.now:
			c.violate(Once, "%s deleted %s within its grace", from.Name, key)
		case !file && key[0] != '_':
			c.Reached["an orphan is deleted"]++
		}
	}
}
