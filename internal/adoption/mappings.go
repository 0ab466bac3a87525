package adoption

import (
	"context"
	"fmt"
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
	// nullIsValue is as in model.OriginalTask.
	nullIsValue []string
}

func newMappings(a *Adoption) mappings {
	keeper, _ := guard.As[model.MappingKeeper](a.Executor)
	return mappings{run: a, keeper: keeper, others: map[model.ID]*model.Mapping{}}
}

// note takes a file whose rows live on in a table.
func (m *mappings) note(key, table string, meta []byte) {
	if m.keeper == nil || table != m.run.Table {
		return
	}
	alias, adopted := model.ParseAlias(key)
	if !adopted || !strings.HasPrefix(alias.Object, m.run.Prefix) && !hasNullFolder(alias.Object) {
		return
	}
	mapping, recorded := m.keeper.MappingOf(meta)
	switch {
	case !recorded:
		m.others[alias.ID] = nil
	case !haveSameKeys(mapping, m.run.Mapping) || mapping.TimeUnit != m.run.Mapping.TimeUnit || len(inOnlyOne(mapping.Ignored, m.run.Mapping.Ignored)) > 0:
		m.others[alias.ID] = &mapping
	}
	if !recorded || m.keeper.DoubtsSpan(&model.File{Meta: meta}) {
		m.noteNullFolders(alias.Object)
	}
}

const nullSuffix = "=NULL"

func hasNullFolder(key string) bool { return strings.Contains(key, nullSuffix+"/") }

// noteNullFolders takes the key of a file from level 5, at which NULL was a value like any other.
func (m *mappings) noteNullFolders(key string) {
	for folder := range strings.SplitSeq(key, "/") {
		if tag, isNull := strings.CutSuffix(folder, nullSuffix); isNull && !slices.Contains(m.nullIsValue, tag) {
			m.nullIsValue = append(m.nullIsValue, tag)
		}
	}
}

func haveSameKeys(a, b model.Mapping) bool {
	return a.Time == b.Time && len(inOnlyOne(a.Tags, b.Tags)) == 0
}

func inOnlyOne(a, b []string) []string {
	return slices.DeleteFunc(slices.Concat(a, b), func(name string) bool { return slices.Contains(a, name) && slices.Contains(b, name) })
}

func (k *known) tagsWithNullAsValue() []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.mappings.nullIsValue
}

const toReadOtherwise = "to read it otherwise, drop the table, but first copy to other keys any originals that were handed over, which a drop deletes"

// judgeMapping is for an object whose rows the table has.
func (k *known) judgeMapping(file model.ID, c *candidate) verdict {
	k.mu.Lock()
	defer k.mu.Unlock()
	earlier, differs := k.mappings.others[file]
	switch {
	case !differs:
		return verdict{outcome: adoptedBefore}
	case earlier == nil:
		return refusal("it was adopted, and then rewritten below level 6, which did not record the time and the tags that it was read with: if they were right, leave it out of later runs; " + toReadOtherwise)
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
