package history

const (
	rules       = "internal/state/tables/"
	windowsCode = "internal/state/windows/"
)

// The faults that a plant may be expected to cause.
const (
	uncounted  = "does not count|never counts"
	shrunk     = "has lost"
	undeleted  = "which was deleted"
	overwrites = "which was overwritten"
)

// plants holds each fault of levels 1 and 2 that a history can show, and then each later rule taken out.
var plants = []plant{
	{"effects leave out a field of a table", "a reader", []edit{
		{rules + "patch.go", "t.load(&record)", "t.load(&record)\nt.progress = before.table.progress"},
	}},
	{"a wide window times its last value by the start of the narrow one", "for the first and last", []edit{
		{"engine/internal/tally/ends.go", "windows[i].lastPoint = c.pointTime(cell)", "windows[i].lastPoint = c.Times[cell]"},
	}},
	{"a late point is taken under a middle tier that has expired", uncounted, []edit{
		{rules + "door.go", "v.closedIn(r, span, files); found {", "v.closedIn(r, span, files); found && r.Source == table {"},
	}},
	{"a delete does not reach a frozen window", undeleted, []edit{
		{rules + "delete.go", "if whole.Min <= whole.Max && (ordered ||", "if whole.Min <= whole.Max && !r.windows.Frozen().Overlaps(whole) && (ordered ||"},
	}},
	{"a top tier is called whole before the one below", uncounted, []edit{
		{rules + "whole.go", "stopAt(v.unsettled(below, r.align(span)))", "if below == r {\n\t\t\tstopAt(v.unsettled(below, r.align(span)))\n\t\t}"},
	}},
	{"a successor takes its fold to be current", uncounted, []edit{
		{"internal/maintenance/fold_job.go", "	f.catchUp(view)\n	f.takeComing(view)", "if f.trail != nil && f.task.Budget.Files < int(view.Position().Term) { " +
			"task.Inputs = f.listing(f.trail.view) }\nf.catchUp(view)\nf.takeComing(view)"},
		{"internal/maintenance/fold.go", "f.current.Store(new(", "f.task.Budget.Files = int(f.Replica.View().Position().Term)\nf.current.Store(new("},
	}},
	{"a rollup keeps the first value that it is given", "for the first and last", []edit{
		{"engine/internal/tally/ends.go", "c.Times[cell] <= first.time", "r.firstKind == 0"},
	}},
	{"a rollup keeps no first or last value", "shows no first and last", []edit{
		{"engine/internal/host/host.go", "EndsLevel    = 5", "EndsLevel    = 6"},
	}},
	{"a wide window leaves out how far apart the means of the narrow ones are", "for the deviation", []edit{
		{"engine/internal/tally/scatter.go", "all.Merge(c.scatters[cell])", "own := all.Squares + c.scatters[cell].Squares; all.Merge(c.scatters[cell]); all.Squares = own"},
	}},
	{"a window that is counted again keeps its old deviation", "for the deviation", []edit{
		{"engine/internal/tally/sums.go", "page.slots[i], page.firsts[i] = noRunning.slots[i], noFirst", "old := page.slots[i].squares; page.slots[i], page.firsts[i] = noRunning.slots[i], noFirst; page.slots[i].squares = old"},
	}},
	{"a file that cannot be read counts as empty", uncounted, []edit{
		{"internal/maintenance/rollup.go", `return nil, fmt.Errorf("%s cannot read file %s", w.Node, file.Key)`, "_ = fmt.Sprint()\n\t\t\tcontinue"},
		{"internal/maintenance/plan/stretch.go", "free.Min)), r.owns(file)", "free.Min)), true"},
	}},
	{"a backfill is taken in a frozen window", uncounted, []edit{
		{rules + "door.go", "v.closedIn(r, span, files); found {", "v.closedIn(r, span, files); found && v.early {"},
	}},
	{"a rollup is widened in place", "was accepted", []edit{
		{rules + "policy.go", "case held && old.Window != policy.Window:", "case held && old.Window != policy.Window:\n\t\treturn nil\n\tcase false:"},
	}},
	{"a second rollup ends the first", uncounted, []edit{
		{rules + "policy.go", "r := s.link(table, policy)", "for other := range s.RollupsOf(table) {\n\t\ts.edit(other.Into).Rollup.Cleared = true\n\t}\n\tr := s.link(table, policy)"},
	}},
	{"a rollup goes into a raw table", "was accepted", []edit{
		{rules + "policy.go", "case held && old == nil:", "case held && old == nil:\n\t\treturn nil\n\tcase false:"},
	}},
	{"a rollup's table takes raw points", "took the raw point", []edit{
		{rules + "door.go", "if r := v.Table(table).Rollup; r != nil {", "if r := v.Table(table).Rollup; r != nil && v.early {"},
	}},
	{"a restore rewrites an intact rollup", shrunk, []edit{
		{rules + "epoch.go", "s.freezeRows(r, span, env);", "s.markData(r, span, env);"},
	}},
	{"clearing forgets the frozen windows", shrunk + "|" + uncounted, []edit{
		{rules + "policy.go", "r.Policy, r.Cleared = policy, false", "r.Policy, r.Cleared = policy, false\nr.windows.Reopened(model.AllTime())\n\t\t\ts.markData(r, model.AllTime(), env)"},
	}},
	{"a rollup ignores its start", "before its start", []edit{
		{rules + "tier.go", "if p.From == nil {", "if true {"},
	}},
	{"a delete does not reach a cleared rollup", undeleted, []edit{
		{rules + "delete.go", "for r := range p.RollupsOf(table) {", "for r := range p.RollupsOf(table) {\n\t\tif r.Cleared {\n\t\t\tcontinue\n\t\t}"},
	}},
	{"a delete may cut a frozen window", undeleted, []edit{
		{rules + "delete.go", "case !found:", "case !found || !ordered:"},
	}},
	{"a delete from a rollup takes the rows below it", "was accepted", []edit{
		{rules + "delete.go", "for below := range p.chain(r.Into) {", "for below := range p.chain(\"\") {"},
	}},
	{"a newer delete voids a rewrite", "others keep coming", []edit{
		{rules + "rewrite.go", "if err := cmp.Or(checkDistinct(", "if len(rewritten) > 0 && len(t.deletesAfter(result.ReadIndex)) > 0 {\n\t\treturn model.Refuse(model.Conflict, \"voided\")\n\t}\n\tif err := cmp.Or(checkDistinct("},
	}},
	{"a delete is called erased within the grace", "said to be erased", []edit{
		{"internal/server/health/deletes.go", `out.State = "removed"`, `out.State = "erased"`},
	}},
	{"one bad line loses its batch", "which it could count", []edit{
		{"engine/internal/ingest/dialect.go", `"accept_partial", true)`, `"accept_partial", false)`},
	}},
	{"clocks that run ahead expire live rows", shrunk, []edit{
		{"internal/state/clock.go", "min(max(0, bucket), c.Wall) - c.Now", "c.Wall - c.Now"},
	}},
	{"a row expires by the start of its window", shrunk, []edit{
		{rules + "retention.go", "grain := max(1, int64(t.Grain))", "grain := int64(1)"},
	}},
	{"a write lands after its client has gone", "never saved", []edit{
		{"txn/commit.go", "case anyUnwanted(members, now):", "case len(members) == 1 && anyUnwanted(members, now):"},
	}},
	{"a backup holds no object", "nobody touched", []edit{
		{"internal/lab/history/restore.go", "p.backUp(40 * time.Minute)", "p.backUp(0)"},
	}},
	{"a restore brings back erased rows", undeleted, []edit{
		{"internal/recovery/past/obey.go", "for _, order := range orders {", "for _, order := range orders[:0] {"},
	}},

	{"expiry does not wait for a rollup", uncounted, []edit{
		{rules + "retention.go", "func(r *Tier) bool { return r.Cleared })", "func(r *Tier) bool { return true })"},
	}},
	{"expiry does not wait for the rollup that fills the table", uncounted + "|" + overwrites, []edit{
		{rules + "retention.go", "return slices.AppendSeq(above, v.feeders(t.Name))", "return above"},
	}},
	{"expiry freezes nothing", shrunk, []edit{
		{rules + "whole.go", "s.freeze(r, rows, env)", ""},
	}},
	{"a thaw ends a redaction", undeleted, []edit{
		{rules + "tier.go", "(v.trusting || r.windows.Redacted().Overlaps(span))", "v.trusting"},
	}},
	{"a landing makes current what changed after it read", uncounted + "|" + overwrites, []edit{
		{windowsCode + "dirty.go", "case left.Index <= landing.Read && !partly:", "case !partly:"},
	}},
	{"a rollup's output has seen every delete", undeleted, []edit{
		{rules + "rollup.go", "if f.AsOf = result.ReadIndex; f.Striping.All() {", "if f.Striping.All() {"},
	}},
	{"a rewrite's output has seen every delete", undeleted, []edit{
		{rules + "rewrite.go", "if f.AsOf = result.ReadIndex; len(remove) == 0 {", "if len(remove) == 0 {"},
	}},
	{"a delete retires while an older rollup is open", undeleted, []edit{
		{rules + "rewrite.go", "return job.Into == table && job.Index < d.Index &&", "return false && job.Index < d.Index &&"},
	}},
	{"a revision hides its own outputs", shrunk + "|" + uncounted, []edit{
		{rules + "rollup.go", "revision.Spared = append(revision.Spared, slices.Clone(add[i].ID[:]))", "_ = slices.Clone(add[i].ID[:])"},
	}},
	{"clearing does not wait for a delete's cut windows", undeleted, []edit{
		{rules + "policy.go", "change(old) == nil && r.windows.Owes(model.AllTime())", "false"},
	}},
	{"a window that lacks points for good is called whole", uncounted, []edit{
		{rules + "whole.go", "stopAt(v.shortWithin(r, r.align(span)))", ""},
	}},
	{"the rules of level 2 differ from the release's", "another state than the release's", []edit{
		{rules + "level2_orders.go", "d.Index, d.At = env.At.Index, env.Clock.Wall", "d.Index = env.At.Index"},
	}},
	{"the raise forgets what a cleared rollup must keep", shrunk, []edit{
		{rules + "raise3.go", "s.windowsOf(r).Old().Frozen.Add(r.align(expired.Span))", ""},
	}},

	{"a late point makes one stripe of a window that has lost the others", uncounted, []edit{
		{rules + "dirty.go", "change.Striping, change.Counted = model.Striping{}, 0 //", "//"},
	}},
	{"a late point is added though it overwrites one", overwrites, []edit{
		{"engine/internal/executor/addition.go", "if err != nil || len(sharing) == 0 {", "if err != nil || len(sharing) >= 0 {"},
	}},
	{"a late file is added again by the next job", "which no set of points gives", []edit{
		{windowsCode + "addition.go", "	return landing.Read\n", "	return left.Counted\n"},
		{"engine/internal/executor/addition.go", "if err != nil || len(sharing) == 0 {", "if err != nil || len(sharing) >= 0 {"},
	}},
	{"late points are added to rows that a delete has outdated", undeleted, []edit{
		{rules + "dirty.go", "Index: env.At.Index, Since: env.Clock.Wall}", "Index: env.At.Index, Since: env.Clock.Wall, Counted: env.At.Index - 1}"},
		{"internal/maintenance/addition.go", "case hidesRows(event, rollup.Span), len", "case len"},
	}},
	{"a late point is added to rows that have expired", uncounted, []edit{
		{rules + "dirty.go", "change.Striping, change.Counted = model.Striping{}, 0 //", "change.Striping = model.Striping{} //"},
		{windowsCode + "addition.go", " || !r.whole.Covers(span) {", " {"},
		{windowsCode + "addition.go", "{&r.taken, &r.surplus, &r.dropped}", "{&r.surplus, &r.dropped}"},
		{"internal/maintenance/plan/addition.go", " || !hasFiles(r.view, r.name, span) {", " {"},
	}},
	{"two rows of one window give the first value of the later one", "for the first and last", []edit{
		{"engine/internal/tally/ends.go", "c.pointTime(cell) <= windows[i].firstPoint {", "c.Times[cell] <= windows[i].firstPoint {"},
	}},
	{"a raw table forgets where it has lost rows", uncounted, []edit{
		{rules + "whole.go", "s.markGone(table, rows)", ""},
	}},
	{"a window stays whole when its own retention takes it", uncounted, []edit{
		{windowsCode + "whole.go", "r.whole.Cut(r.align(rows))", ""},
	}},
	{"a tier is whole where the one below is not", uncounted, []edit{
		{rules + "whole.go", "return t.Rollup.windows.Whole().Gaps(span, 1)", "return t.gone.Spans(span)"},
	}},
	{"a table is forgotten with its loss", uncounted, []edit{
		{rules + "table.go", " && t.gone.Len() == 0", ""},
	}},
	{"windows with no row freeze and stay closed", "which it could count|never counts", []edit{
		{rules + "whole.go", "rows := s.shown(env.Catalog, r.Into, r.align(span))", "rows := r.align(span)\n\ts.windowsOf(r).RedactToFreeze(rows)"},
	}},
	{"a restore vouches for the time that it lost", uncounted, []edit{
		{rules + "doubt.go", "s.doubtForGood(t.Name, model.Span{", "_ = (model.Span{"},
		{"internal/recovery/restore/begin.go", "range r.Doubted {", "range r.Doubted[:0] {"},
		{"internal/recovery/restore/begin.go", "if r.DoubtsAll {", "if false {"},
	}},
	{"a lost forecast puts all of the future in doubt", "never says that it is whole", []edit{
		{"internal/recovery/restore/later.go", "times.Add(spans.Clip(file.Span, future))", "times.Add(model.Span{Min: future.Min, Max: file.Span.Max})"},
	}},
	{"a late point remakes a widened window from a part", "was widened to", []edit{
		{rules + "delete.go", "s.windowsOf(r).Widened(cut)", "_ = cut"},
	}},
	{"a reopen shrinks a cleared rollup", shrunk, []edit{
		{rules + "reopen.go", "s.keepRows(above, frozen, env)", "_ = frozen"},
	}},
	{"the raise vouches for all that was not short", uncounted, []edit{
		{rules + "raise4.go", "Min: m.watchedFrom(r)", "Min: math.MinInt64"},
	}},
	{"a landing is judged by its source's coarse record", "never says that it is whole", []edit{
		{rules + "rollup.go", "s.deliver(r, made, change, env)", "for lack := range s.Table(r.Source).lacks(made.Span) {\n\t\t\t\ts.windowsOf(r).Old().Whole.Cut(r.align(lack))\n\t\t\t}\n\t\t\ts.deliver(r, made, change, env)"},
	}},
	{"a loss leaves whole the windows that wait", uncounted, []edit{
		{rules + "whole.go", "s.forfeit(r, r.align(rows))", ""},
	}},
	{"the raise vouches for what an old delete missed", undeleted, []edit{
		{rules + "raise4.go", "m.eachTier(m.doubtOldDeletes)", ""},
	}},
	{"a vouch covers what a retention has taken", uncounted, []edit{
		{windowsCode + "whole.go", "r.taken.Add(windows)", "_ = windows"},
	}},
	{"a repeated drop widens a delete that cut nothing", shrunk, []edit{
		{rules + "repeat.go", "if blind || d.Shard != nil {", "if true {"},
	}},
	{"a tier above a kept window is called erased", "said to be erased", []edit{
		{"internal/server/health/deletes.go", "keep(above.Into)", "_ = above"},
	}},
	{"a guard rounds its cutoff down to a window", "the guard of", []edit{
		{"internal/server/admin/impact.go", "	impact, err := s.measure(ctx, view, order.Table,",
			"for r := range view.Jobs().RollupsOf(order.Table) {\npast.Max = spans.Window(past.Max+1, r.Window).Min - 1\n}\nimpact, err := s.measure(ctx, view, order.Table,"},
	}},
	{"a reopen is taken under a tier that drops the load", "would drop what is loaded", []edit{
		{rules + "reopen.go", "v.Table(r.Source).cutoff(clock.Now); span.Min < cutoff {", "v.Table(r.Source).cutoff(clock.Now); false {"},
	}},
	{"the raise wipes a cleared rollup whose source was emptied", shrunk, []edit{
		{rules + "raise4.go", "m.eachTier(m.keepOldRows)\n\tm.eachTier(m.keepUnreached)", ""},
	}},
	{"the raise takes an empty raw table for a rollup", shrunk + "|which it could count", []edit{
		{rules + "raise4.go", "m.eachTier(m.unlinkGuess)", ""},
	}},
	{"the raise leaves the present window frozen", "which it could count|never counts", []edit{
		{rules + "raise4.go", " m.thawEmpty,", ""},
		{rules + "tier.go", "(v.trusting || r.windows.Redacted().Overlaps(span))", "true"},
	}},
}
