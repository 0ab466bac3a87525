package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// panelShares gives each panel's percentage of the mixed queries.
var panelShares = map[string]int{"turbine-long": 50, "sites-15m": 25, "site-long": 10, "sites-long": 5, "latest": 5, "ranking": 5}

// ruleShares does so for the alerts, each of which asks for the last five minutes.
var ruleShares = map[string]int{cheapRule: 80, "site-alert": 15, "site-peaks": 5}

const (
	// cheapRule is of one turbine.
	cheapRule  = "alert"
	ruleLength = 5 * time.Minute
	// The panels of all sites show only the first sharedFields, so that their viewers have results in common.
	sharedFields = 2
)

// queryMix draws the queries of the mix.
type queryMix struct {
	panels, rules []panel
	// sensors is the table of a quarter of the alerts.
	sensors *fleetModel
}

func newQueryMix(panels []panel, fleet, sensors *fleetModel) queryMix {
	mix := queryMix{sensors: sensors}
	for _, p := range slices.Concat(panels, []panel{
		{fleetModel: fleet, name: "ranking", length: ruleLength, selector: ranking},
		{fleetModel: fleet, name: cheapRule, length: ruleLength, step: time.Minute, oneTurbine: true},
		{fleetModel: fleet, name: "site-alert", length: ruleLength, step: time.Minute, oneSite: true},
		{fleetModel: fleet, name: "site-peaks", length: ruleLength, selector: peaks, oneSite: true},
	}) {
		mix.panels = append(mix.panels, slices.Repeat([]panel{p}, panelShares[p.name])...)
		mix.rules = append(mix.rules, slices.Repeat([]panel{p}, ruleShares[p.name])...)
	}
	return mix
}

// panel returns one and its number for ask, which is drawn by Zipf's law.
func (m queryMix) panel(random *rand.Rand) (p panel, n int) {
	p = m.panels[random.IntN(len(m.panels))]
	if p.field = random.IntN(len(p.feed.Fields)); !p.oneTurbine && !p.oneSite {
		p.field %= sharedFields
	}
	return p, int(math.Pow(float64(p.feed.Turbines()), random.Float64()))
}

// rule returns an alert on any field of any turbine or site.
func (m queryMix) rule(random *rand.Rand) (p panel, n int) {
	if p = m.rules[random.IntN(len(m.rules))]; random.IntN(4) == 0 {
		p.fleetModel = m.sensors
	}
	p.field = random.IntN(len(p.feed.Fields))
	return p, random.IntN(p.feed.Turbines())
}
