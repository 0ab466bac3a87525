package influx_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// Each turbine has only a few points in three years, so a delete or a time range often takes its last one.
func TestTagValuesAreThoseOfThePointsThatAreLeft(t *testing.T) {
	const turbines, years = 40, 3 * 365 * 24 * time.Hour
	for seed := range need.Seeds(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, d := startCluster(t), newDraws(seed)
			instant := func() time.Time { return d.start.Add(-time.Duration(d.Int64N(int64(years)))).Truncate(time.Second) }
			someSpan := func() model.Span {
				a, b := instant().UnixNano(), instant().UnixNano()
				return model.Span{Min: min(a, b), Max: max(a, b)}
			}
			var left []reading
			agrees := func(where string, span model.Span) {
				t.Helper()
				values := map[string]bool{}
				for _, r := range left {
					if span.Holds(r.at.UnixNano()) {
						values[fmt.Sprint("turbine t", r.turbine)] = true
					}
				}
				want := strings.Join(slices.Sorted(maps.Keys(values)), "] [")
				if want != "" {
					want = "m [" + want + "]"
				}
				c.answers("SHOW TAG VALUES FROM m WITH KEY = turbine"+where, want)
			}
			for round := range 30 {
				if round == 15 {
					c.rollUp("m", "m_1d", 24*time.Hour)
					c.awaitWhole("m_1d", d.start)
				}
				if round%10 == 0 {
					var more []reading
					for range turbines / 2 {
						more = append(more, reading{turbine: d.IntN(turbines), at: instant()})
					}
					c.write(linesOf("m", more)...)
					left = append(left, more...)
				}
				turbine, span := left[d.IntN(len(left))].turbine, []model.Span{someSpan(), someSpan(), model.AllTime()}[d.IntN(3)]
				c.delete("m", map[string]string{"turbine": fmt.Sprint("t", turbine)}, span)
				left = slices.DeleteFunc(left, func(r reading) bool { return r.turbine == turbine && span.Holds(r.at.UnixNano()) })
				agrees("", model.AllTime())
				span = someSpan()
				agrees(fmt.Sprintf(" WHERE time >= %d AND time <= %d", span.Min, span.Max), span)
			}
		})
	}
}

func TestNamesAndTypesNeedNoFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,retired=yes once=true 0")
	for day := range 40 {
		c.write(fmt.Sprintf("m,k=a v=1 %d", (1+day)*40*86_400_000))
	}
	c.answers("SHOW FIELD KEYS", "m [once boolean] [v float]")
	c.answers("SHOW TAG KEYS", "m [k] [retired]")
	if gets := c.gets.Load(); gets > 0 {
		t.Errorf("the reader made %d requests", gets)
	}
}

// A copy of a table's files is committed with no schema, as all files were below level 5.
func TestTheClusterLearnsTheNamesOfRowsThatCameWithoutThem(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	c.write("m,retired=yes once=true 0", fmt.Sprint("m,k=a v=1 ", 400*86_400_000))
	for _, file := range c.list(ctx, "m", model.AllTime()).Files {
		_, err := c.writer.Commit(ctx, model.Change{ID: model.NewID(), Add: c.copies(file, "old", 1)})
		check(t, err)
	}
	onWriter := server{t, c.writer.URL()}
	onWriter.answers("SELECT * FROM old WHERE time > 399d", "old [34560000000 a <nil> <nil> 1]")
	eventually(t, func(context.Context) error {
		if span, some := c.reader.Policy("old").Schema.Unknown(); some {
			return fmt.Errorf("%v is undescribed", span)
		}
		return nil
	})
	c.answers("SHOW FIELD KEYS FROM old", "old [once boolean] [v float]")
	c.answers("SHOW TAG KEYS FROM old", "old [k] [retired]")
	if gets := c.gets.Load(); gets > 0 {
		t.Errorf("the reader made %d requests", gets)
	}
}

// The name of a deleted point shows when the surveyor has been through the table twice.
func TestARollupThatIsSetAfterARetentionKeepsTheNamesOfHiddenPoints(t *testing.T) {
	t.Parallel()
	c := startClusterThatUndoes(t)
	now := time.Now().UnixMilli()
	c.write("m,campaign=spring strain=2 0", fmt.Sprint("m v=1 ", now), fmt.Sprint("m,stray=yes v=1 ", now))
	c.veil("m")
	c.delete("m", map[string]string{"stray": "yes"}, model.AllTime())
	eventually(t, func(context.Context) error {
		if got := spell(c.ask("SHOW TAG KEYS")); strings.Contains(got, "stray") {
			return fmt.Errorf("the tags are %s", got)
		}
		return nil
	})
	c.rollUp("m", "m_1h", time.Hour)
	c.awaitWhole("m_1h", hour(100))
	c.answers("SELECT count(strain) FROM m GROUP BY *", "m map[campaign:spring] [0 1]")
}

func TestAWindowThatIsYetToBeMadeAgainKeepsItsNames(t *testing.T) {
	t.Parallel()
	c := startClusterThatUndoes(t)
	c.write("m strain=2 0", "m v=1 60000", "m,stray=yes v=1 7200000")
	c.rollUp("m", "m_1h", time.Hour)
	c.awaitWhole("m_1h", hour(100))
	c.pauseRollup("m")
	c.delete("m", nil, model.Span{Max: int64(time.Second)})
	c.delete("m", map[string]string{"stray": "yes"}, model.AllTime())
	eventually(t, func(context.Context) error {
		if got := spell(c.ask("SHOW TAG KEYS")); strings.Contains(got, "stray") {
			return fmt.Errorf("the tags are %s", got)
		}
		return nil
	})
	c.answers("SELECT count(strain) FROM m_1h", "m_1h [0 1]")
}

func TestATagWithTheNameOfTheTablesOwnIsShownAsWritten(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("wind,_name=x kw=1 100", "wind,_name=y kw=2 200")
	c.answers("SELECT * FROM wind", "wind [100 x 1] [200 y 2]")
	c.answers("SELECT max(kw), _name::tag FROM wind", "wind [200 2 y]")
}
