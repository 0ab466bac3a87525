package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// scenario is one named measurement.
type scenario struct {
	name string
	// group is the name of the table that it is a row of, if any.
	group string
	run   func(*run, context.Context) error
	// fault is set if the cluster must be started with that fault in mind.
	fault Fault
	// alone is set if it leaves the cluster unfit for another scenario.
	alone bool
	// farm is set if it leaves the farm running.
	farm bool
	// standby is set if a mirror runs beside the load of changes.
	standby bool
	// bare is set if it ends the cluster. It then runs with nothing beside it, and checks its own answers.
	bare bool
	// inProcess is set if it starts no cluster.
	inProcess bool
}

var allScenarios = []scenario{
	gapScenario(Crash), gapScenario(Freeze), gapScenario(Transfer), gapScenario(Terminate),
	{name: "rolling", group: "gaps", run: (*run).rolling},
	gapScenario(Partition), gapScenario(StallDisk), gapScenario(ThrottleBucket), gapScenario(CutBucket),

	{name: "steady", group: "scale", run: (*run).steady},
	{name: "listing", group: "scale", run: (*run).listing},
	{name: "cold", group: "scale", run: (*run).cold},
	{name: "restart", group: "scale", run: (*run).restart},
	{name: "churn", group: "scale", run: (*run).churn},
	{name: "swap", group: "scale", run: (*run).swap},
	{name: "expiry", group: "scale", run: (*run).expiry},

	farmScenario("windows", "maintenance", (*farm).calm),
	farmScenario("resent", "maintenance", (*farm).resend),
	farmScenario("late", "maintenance", repeatedly((*farm).writeLate)),
	farmScenario("erase", "maintenance", repeatedly((*farm).eraseTurbine)),
	farmScenario("backlog", "maintenance", (*farm).backlog),
	farmScenario("due-crash", "maintenance", whenDue(Crash)),
	farmScenario("due-freeze", "maintenance", whenDue(Freeze)),
	farmScenario("handover", "maintenance", whenDue(Transfer)),
	{name: "tables", group: "maintenance", run: (*run).tables, alone: true},
	{name: "small-files", group: "maintenance", run: (*run).smallFiles, alone: true},
	{name: "stored", group: "maintenance", run: (*run).stored, alone: true},

	{name: "drain", group: "backlogs", run: (*run).drain, alone: true},
	{name: "together", group: "backlogs", run: (*run).together, alone: true},
	backfill("backfill", inTimeOrder), backfill("scattered", scattered), backfill("export", asExported),

	{name: "move-region", group: "standby", run: (*run).moveRegion, alone: true, bare: true},
	{name: "lose-region", group: "standby", run: (*run).loseRegion, alone: true, bare: true},
	{name: "first-copy", group: "standby", run: (*run).firstCopy, alone: true, inProcess: true},
	{name: "large-copy", group: "standby", run: (*run).largeCopy, alone: true, inProcess: true},

	{name: "endure", run: (*run).endure, farm: true, standby: true, alone: true},
	farmScenario("moves", "", (*farm).moves),
	farmScenario("slowdown", "", (*farm).slowDown),
	{name: "overload", run: (*run).overload, alone: true},
	{name: "catch-up", run: (*run).afterOutage, fault: CutBucket, alone: true},
	{name: "tenants", run: (*run).tenants, alone: true},
	{name: "pauses", run: (*run).pauses},
	{name: "degraded", run: (*run).degraded, alone: true},
	{name: "zone", run: (*run).zone, alone: true},
	{name: "outside", run: (*run).outside, alone: true},
	{name: "undo", run: (*run).undo, alone: true},
	{name: "ladder", run: (*run).ladder},
	{name: "ceiling", run: (*run).ceiling, alone: true},
	{name: "fleet", run: (*run).fleet, alone: true},
	{name: "feeds", run: (*run).feeds, alone: true},
	{name: "crowd", run: (*run).crowd, fault: slowBucket, alone: true},
	{name: "dashboards", run: (*run).dashboards, alone: true},
	{name: "dashboard-mix", run: (*run).dashboardMix, alone: true},
	{name: "adopt", run: (*run).adopt, alone: true},
	{name: "soak", run: (*run).soak, alone: true},
}

var defaultScenarios = []string{"steady", string(Crash), string(Freeze), string(Transfer), "cold"}

// peakScenarios measure the main job: windows on time at peak ingest, in calm and through each fault.
var peakScenarios = []string{"windows", "due-crash", "due-freeze", "handover", "late"}

func gapScenario(fault Fault) scenario {
	s := scenario{name: string(fault), group: "gaps", run: func(r *run, ctx context.Context) error { return r.gaps(ctx, fault) }}
	if fault.interposes() {
		s.fault = fault
	}
	return s
}

func (s scenario) sharesClusterWith(o scenario) bool {
	return s.fault == o.fault && s.farm == o.farm && !s.alone && !o.alone
}

// ScenarioHelp describes the scenarios, for the ${scenarios} in the help text of [Options].
func ScenarioHelp() string {
	groups := map[string][]string{}
	for _, s := range allScenarios {
		groups[s.group] = append(groups[s.group], s.name)
	}
	list := func(names []string) string { return strings.Join(names, ", ") }
	return fmt.Sprintf("Any of peak (or its parts: %s), gaps (%s), scale (%s), maintenance (%s), backlogs (%s), standby (%s), %s. The default is %s.",
		list(peakScenarios), list(groups["gaps"]), list(groups["scale"]), list(groups["maintenance"]), list(groups["backlogs"]),
		list(groups["standby"]), list(groups[""]), list(defaultScenarios))
}

func scenariosNamed(names []string) ([]scenario, error) {
	if len(names) == 0 {
		names = defaultScenarios
	}
	var chosen []scenario
	for _, name := range names {
		if strings.EqualFold(name, "peak") {
			parts, _ := scenariosNamed(peakScenarios) // They all exist.
			chosen = append(chosen, parts...)
			continue
		}
		matches := slices.DeleteFunc(slices.Clone(allScenarios), func(s scenario) bool {
			return !strings.EqualFold(name, s.name) && !strings.EqualFold(name, s.group)
		})
		if name == "" || len(matches) == 0 {
			return nil, fmt.Errorf("there is no scenario %q. %s", name, ScenarioHelp())
		}
		chosen = append(chosen, matches...)
	}
	return chosen, nil
}
