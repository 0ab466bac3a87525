package adoption

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

// mappings holds how the run's table has read its originals. Under another mapping a file gives other points, so the table
// would lack those that the run asks for.
type mappings struct {
	run *Adoption
	// keeper is nil if the executor does not tell, and then all mappings count as the same.
	keeper model.MappingKeeper
	// others has that of each file in the folder, unless it is the run's. It is nil where it was not recorded.
	others map[model.ID]*model.Mapping
	stamp  stamp
}

func newMappings(a *Adoption) mappings {
	keeper, _ := guard.As[model.MappingKeeper](a.Executor)
	return mappings{run: a, keeper: keeper, others: map[model.ID]*model.Mapping{}, stamp: stampOf(a.Mapping)}
}

// A stamp is a checksum of a mapping. The id of an adopted file ends in it, since the id is all that level 5 keeps of a file
// that has left the catalog. Six bytes of the id stay random, and the log refuses one that was used before.
type stamp [4]byte

func stampOf(m model.Mapping) (s stamp) {
	text := fmt.Appendf(nil, "%q %d %q %q", m.Time, m.TimeUnit, slices.Sorted(slices.Values(m.Tags)), slices.Sorted(slices.Values(m.Ignored)))
	binary.BigEndian.PutUint32(s[:], crc32.ChecksumIEEE(text))
	return s
}

func (s stamp) on(id model.ID) model.ID {
	copy(id[len(id)-len(s):], s[:])
	return id
}

// note takes a file that was adopted into a table, which has not been dropped since.
func (m *mappings) note(key, table string, meta []byte) {
	if m.keeper == nil || table != m.run.Table {
		return
	}
	alias, adopted := model.ParseAlias(key)
	if !adopted || !strings.HasPrefix(alias.Object, m.run.Prefix) || m.stamp.on(alias.ID) == alias.ID {
		return
	}
	mapping, recorded := m.keeper.MappingOf(meta)
	switch {
	case !recorded:
		m.others[alias.ID] = nil
	case stampOf(mapping) != m.stamp:
		m.others[alias.ID] = &mapping
	}
}

func haveSameKeys(a, b model.Mapping) bool {
	return a.Time == b.Time && len(inOnlyOne(a.Tags, b.Tags)) == 0
}

func inOnlyOne(a, b []string) []string {
	return slices.DeleteFunc(slices.Concat(a, b), func(name string) bool { return slices.Contains(a, name) && slices.Contains(b, name) })
}

const toReadOtherwise = "to read it otherwise, drop the table with --erase, but first copy to other keys any originals that were handed over, which a drop deletes"

// judgeMapping is for an object whose rows the table has.
func (k *known) judgeMapping(file model.ID, c *candidate) verdict {
	k.mu.Lock()
	defer k.mu.Unlock()
	earlier, differs := k.mappings.others[file]
	switch {
	case !differs:
		return verdict{outcome: adoptedBefore}
	case earlier == nil:
		if span, isSpent := k.spent[file]; isSpent {
			c.spent = &span
		}
		return refusal("it was adopted, and left the catalog below level 6, and nothing shows that it was read with this time and these tags: if it was, leave it out of later runs; " + toReadOtherwise)
	}
	c.earlier = earlier
	return refusal(fmt.Sprintf("the table has it as it was adopted with `%s`; %s", flagsOf(*earlier), toReadOtherwise))
}

func flagsOf(m model.Mapping) string {
	flags := []string{"--time", m.Time}
	if m.TimeUnit != 0 {
		flags = append(flags, "--time-unit", strings.NewReplacer("1", "", "µ", "u").Replace(m.TimeUnit.String()))
	}
	for _, tag := range m.Tags {
		flags = append(flags, "--tag", tag)
	}
	for _, column := range m.Ignored {
		flags = append(flags, "--ignore", column)
	}
	return strings.Join(flags, " ")
}

// compareMappings lets an object count as adopted before if the two differ only in what it lacks, as when later files
// have brought a column to ignore, or times that need a unit.
func (r *run) compareMappings(ctx context.Context, c *candidate) error {
	locator, ok := r.Executor.(model.Locator)
	if !ok || !haveSameKeys(*c.earlier, r.Mapping) {
		return nil
	}
	trial, reader := &outlined{listed: &listed{Object: c.Object}}, r.readerOf(c.listed)
	reader.task.Mapping.Ignored = slices.Concat(c.earlier.Ignored, r.Mapping.Ignored)
	if c.earlier.TimeUnit != r.Mapping.TimeUnit {
		reader.task.Mapping.TimeUnit = 0 // An object that needs one is then refused.
	}
	if err := r.outline(ctx, locator, trial, reader); err != nil {
		return err
	}
	hasColumn := func(name string) bool { return !slices.Contains(trial.Unmatched, name) }
	if trial.outcome == adoptable && !slices.ContainsFunc(inOnlyOne(c.earlier.Ignored, r.Mapping.Ignored), hasColumn) {
		c.verdict = verdict{outcome: adoptedBefore}
	}
	return nil
}

// compareSpans lets an object whose mapping is not known count as adopted before, if this run gives it only times at which
// none of its rows are meant to be left.
func (r *run) compareSpans(ctx context.Context, c *candidate) error {
	locator, ok := r.Executor.(model.Locator)
	if !ok {
		return nil
	}
	trial := &outlined{listed: &listed{Object: c.Object}}
	if err := r.outline(ctx, locator, trial, r.readerOf(c.listed)); err != nil {
		return err
	}
	if trial.outcome == adoptable && c.spent.Covers(trial.Span) {
		c.verdict = verdict{outcome: adoptedBefore}
	}
	return nil
}
