package meaning

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
)

// A pattern is what an operator has ordered for a name with a star. The zero Rollup is that of a pattern for raw tables.
type pattern struct {
	Rollup
	keep time.Duration
}

// patterns never changes, so that a clone may share it.
type patterns map[string]pattern

func (m *Model) editPattern(name string, edit func(*pattern)) {
	all := patterns{}
	maps.Copy(all, m.patterns)
	p := all[name]
	edit(&p)
	all[name], m.patterns = p, all
}

// SetPatternRetention changes no table that has begun. A keep of zero clears it.
func (m *Model) SetPatternRetention(name string, keep time.Duration) {
	m.editPattern(name, func(p *pattern) { p.keep = keep })
}

// SetPatternRollup changes no table that has begun. The zero Rollup clears it.
func (m *Model) SetPatternRollup(into string, r Rollup) {
	m.editPattern(into, func(p *pattern) { p.Rollup = r })
}

func (all patterns) above(name string) (targets []string) {
	for _, into := range slices.Sorted(maps.Keys(all)) {
		if all[into].Source == name {
			targets = append(targets, into)
		}
	}
	return targets
}

// patternOf returns the longest pattern that a table matches, if that has never had a point or a policy.
func (m *Model) patternOf(name string) (_ string, found bool) {
	if t := m.table(name); len(t.points)+len(t.retentions) > 0 || len(m.family(t)) > 1 {
		return "", false
	}
	for length := len(name); length >= 0; length-- {
		candidate := name[:length] + "*"
		if p := m.patterns[candidate]; p.Source == "" && (p.keep > 0 || len(m.patterns.above(candidate)) > 0) {
			return candidate, true
		}
	}
	return "", false
}

// firstKeep is the retention that a table will begin with, or zero.
func (m *Model) firstKeep(name string) time.Duration {
	matched, _ := m.patternOf(name)
	return m.patterns[matched].keep
}

// begin gives a table that takes its first point all that its pattern has.
func (m *Model) begin(name string) error {
	matched, found := m.patternOf(name)
	if !found {
		return nil
	}
	return m.copyPattern(matched, strings.NewReplacer("*", name[len(matched)-1:]))
}

func (m *Model) copyPattern(name string, fill *strings.Replacer) (err error) {
	if keep := m.patterns[name].keep; keep > 0 {
		m.SetRetention(fill.Replace(name), keep)
	}
	for _, into := range m.patterns.above(name) {
		r := m.patterns[into].Rollup
		r.Source = fill.Replace(name)
		err = errors.Join(err, m.SetRollup(fill.Replace(into), r), m.copyPattern(into, fill))
	}
	return err
}
