package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
)

// afterPlaying plays a history that the model accepts, and then shows the cluster to a function.
func afterPlaying(t *testing.T, history string, look func(*player)) {
	playAndLook(t, Parse(history), Options{}, func(p *player) {
		if p.Fault != nil {
			t.Error(p.Fault)
		}
		look(p)
	})
}

// finalSight returns what the table t1 shows after a history.
func finalSight(t *testing.T, history string) (sight meaning.Sight) {
	afterPlaying(t, history, func(p *player) { sight = p.sights["t1"] })
	return sight
}

// isWhole reports whether a table is called whole in the window from -8 s to -4 s.
func isWhole(sight meaning.Sight) bool {
	return slices.ContainsFunc(sight.Whole, func(s meaning.Span) bool { return s.From <= -8*time.Second && s.To >= -4*time.Second })
}

// The model lets a restore that reports a doubt disown all of the past, so it cannot see one that does so with no cause.
func TestARestoreThatLosesNoPointLeavesThePastWhole(t *testing.T) {
	for name, history := range map[string]string{
		"nothing is left":            "backup",
		"a revision has left a file": "write raw b@-7s\nsettle\nbackup",
		"a delete has left a file":   "write raw b@-7s\nsettle\ndelete raw -1h 1h turbine=b\nsettle\nbackup",
		"the raw rows have expired":  "retain raw 2s\nsettle\nbackup",
		"they have expired since":    "backup\nretain raw 2s\nsettle",
	} {
		if sight := finalSight(t, "rollup raw t1 4s 0s\nwrite raw a@-8s\nsettle\n"+history+"\nrestore old\nsettle"); !isWhole(sight) {
			t.Errorf("%s: the rollup is whole only in %v", name, sight.Whole)
		}
	}
}

// The model would let the other rollup go without the series, if the restore took it from the raw rows and said so.
func TestARepeatedDeleteLeavesItsSeriesToARollupThatHasYetToCountItAtLevel6(t *testing.T) {
	eachKnown(t, "testdata/restore-lets-a-delete-stand-*.txt", func(t *testing.T, h History) {
		afterPlaying(t, "level 6\n"+h.String(), func(p *player) {
			if deleted, other := p.sights["t1"].Points, p.sights["t3"].Points; len(deleted) != 1 || len(other) != 2 {
				t.Errorf("the delete's rollup counts %v, and the other %v", deleted, other)
			}
		})
	})
}

func TestARepeatedDeleteFromARollupTakesItsSeriesFromEveryTable(t *testing.T) {
	eachKnown(t, "testdata/restore-lets-a-delete-stand-*.txt", func(t *testing.T, h History) {
		afterPlaying(t, h.String(), func(p *player) {
			for _, table := range []string{"t1", "t3"} {
				if points := p.sights[table].Points; len(points) == 0 || slices.ContainsFunc(points, func(p meaning.Point) bool { return p.Serial == 1 }) {
					t.Errorf("%s counts %v", table, points)
				}
			}
		})
	})
}

// At level 6 the delete misses the raw file, since its rollup has none left in the window that it cuts.
func TestTheRaiseFinishesADeleteThatLeftItsPointsInARawFile(t *testing.T) {
	const history = "level 6\nwrite raw a@-69m59s b@-69m59s a@-62m\nrollup raw t1 2s 0s\nsettle\nretain t1 10s\nretain raw 66m\nsleep 5s\ndelete t1 -70m -69m58.5s turbine=a\nsettle"
	for steps, want := range map[string]int{history: 1, history + "\nraise\nsettle": 0} {
		afterPlaying(t, steps, func(p *player) {
			held := 0
			for _, file := range must(p.node.files(raw)) {
				if slices.ContainsFunc(must(p.pointsIn(file.Key)), func(p meaning.Point) bool { return p.Serial == 1 }) {
					held++
				}
			}
			if held != want {
				t.Errorf("%d live files hold the deleted point, after\n%s", held, strings.Join(p.Trace, "\n"))
			}
		})
	}
}

const oldDelete = "level 2\nrollup raw t1 4s 0s\nwrite raw a@-8s\nsettle\nretain raw 2s\nsleep 5s\ndelete raw -1h 1h turbine=a\nraise\nsettle"

// The raise to level 3 freezes a window of a cleared rollup over a point that came after the expiry there.
const (
	emptyAtLevel2     = "level 2\nrollup raw t1 4s 0s\nrollup t1 t2 8s 0s\nwrite raw a@-7s\n"
	laterRowsAtLevel2 = "level 2\nrollup raw t1 4s 0s\nwrite raw a@15s\nsleep 20s\nwrite raw a@-7s\n"
	frozenOverAPoint  = "clear raw t1\nretain raw 2s\nsleep 15s\nretain raw 2m\nwrite raw b@-7s\nraise 3\nrollup raw t1 4s 0s\n"
)

// The conversion counts the point if it is still there, and cannot vouch for the window either way.
func TestARollupThatWasClearedAtLevel2LacksNoPointWhereItIsWhole(t *testing.T) {
	for name, before := range map[string]string{"it is empty": emptyAtLevel2, "it has later rows": laterRowsAtLevel2} {
		sight := finalSight(t, before+frozenOverAPoint+"raise\nsettle")
		if isWhole(sight) || !slices.ContainsFunc(sight.Points, func(p meaning.Point) bool { return p.Series == "b" }) {
			t.Errorf("%s: the rollup counts %v, and is whole in %v", name, sight.Points, sight.Whole)
		}
	}
}

// Once the point has expired too, or after a restore, level 3 calls the window whole without it.
func TestAWindowThatLevel3FrozeOverAPointIsNotWholeAfterTheConversion(t *testing.T) {
	const expired = emptyAtLevel2 + frozenOverAPoint + "retain raw 2s\nsleep 5s\n"
	if fault := Play(t, Parse(expired), Options{}).Fault; !strings.Contains(fmt.Sprint(fault), "under the release: t1 does not count b@-7s") {
		t.Fatalf("level 3 did not call it whole: %v", fault)
	}
	for _, before := range []string{emptyAtLevel2, laterRowsAtLevel2} {
		for _, since := range []string{"retain raw 2s\nsleep 5s\n", "restore new\n", "clear raw t1\nretain raw 2s\nsleep 5s\n"} {
			playAndLook(t, Parse(before+frozenOverAPoint+since+"raise\nrollup raw t1 4s 0s\nsettle"), Options{Forgiving: true}, func(p *player) {
				if p.Fault != nil || isWhole(p.sights["t1"]) {
					t.Errorf("%v; the rollup is whole in %v\n%s", p.Fault, p.sights["t1"].Whole, strings.Join(p.Trace, "\n"))
				}
			})
		}
	}
}

const clearedAfterDelete = "level 2\nrollup raw t1 2s 0s\nwrite raw a@-8s\nsettle\npause raw t1\ndelete raw -1h 1h\nsleep 5s\n"

// The old rules forgot at the clear that the window was due.
func TestTheConversionCarriesAnOldDeleteIntoARollupThatWasClearedJustAfterIt(t *testing.T) {
	if fault := Play(t, Parse(clearedAfterDelete+"clear raw t1\nraise\nrollup raw t1 2s 0s\nsettle"), Options{}).Fault; fault != nil {
		t.Error(fault)
	}
}

func TestTheConversionCarriesAnOldDeleteIntoNoRowThatMayHaveBeenKept(t *testing.T) {
	for name, history := range map[string]string{
		"it stays cleared":          "clear raw t1\nraise",
		"the rows were freed again": "resume raw t1\nwrite raw b@-8s\nsettle\nclear raw t1\ndelete raw -1h 1h\nsettle\nraise\nrollup raw t1 2s 0s",
	} {
		if sight := finalSight(t, clearedAfterDelete+history+"\nsettle"); len(sight.Points) != 1 || isWhole(sight) {
			t.Errorf("%s: the rollup counts %v, and is whole in %v", name, sight.Points, sight.Whole)
		}
	}
}

func TestAFrozenWindowThatAnOldDeleteMissedIsNotWholeAndYieldsToTheNext(t *testing.T) {
	sight := finalSight(t, oldDelete)
	if isWhole(sight) || len(sight.Points) != 1 {
		t.Errorf("the rollup counts %v, and is whole in %v", sight.Points, sight.Whole)
	}
	if sight = finalSight(t, oldDelete+"\ndelete raw -1h 1h turbine=a"); len(sight.Points) > 0 {
		t.Errorf("the rollup still counts %v", sight.Points)
	}
}

// The middle tier has lost the points that the delete was widened to, so the window would get back only some of them.
func TestALatePointDoesNotRemakeAWidenedWindowFromAPart(t *testing.T) {
	const widened = "rollup raw mid 1s 0s\nrollup mid t1 4s 0s\nwrite raw a@-8s a@-7s a@-6s\nsettle\n" +
		"retain mid 2s\nsettle\nclear mid\ndelete raw -8s -7s turbine=a widen\nsettle\n"
	for name, history := range map[string]string{
		"at once":          widened + "write raw a@-6.5s",
		"after a restart":  widened + "crash\nwrite raw a@-6.5s",
		"while cleared":    widened + "clear raw mid\nwrite raw a@-6.5s\nrollup raw mid 1s 0s",
		"after the finish": "level 3\n" + widened + "raise\nwrite raw a@-6.5s",
	} {
		if sight := finalSight(t, history+"\nsettle"); isWhole(sight) && len(sight.Points) > 0 {
			t.Errorf("%s: the window is called whole with %v", name, sight.Points)
		}
	}
	if sight := finalSight(t, widened+"retain raw 2s\nsettle\nclear raw\nwrite raw a@-6.5s\nsettle"); len(sight.Points) != 1 {
		t.Errorf("once the raw rows have gone too, the window counts %v", sight.Points)
	}
}

func TestARestoreCarriesAnOldDeleteIntoTheWindowsThatItFreezes(t *testing.T) {
	sight := finalSight(t, "level 2\nrollup raw mid 1s 0s\nwrite raw a@-8s b@-8s\nsettle\npause raw mid\ndelete raw -1h 1h turbine=a\n"+
		"rollup mid t1 4s 0s\nsleep 5s\nbackup\nresume raw mid\nsettle\nraise\nrestore old raw 0\nresume raw mid\nsettle")
	if len(sight.Points) != 1 {
		t.Errorf("the upper rollup counts %v", sight.Points)
	}
}

func TestARestoreMakesAWindowAgainInARollupThatWasClearedInItsBackup(t *testing.T) {
	sight := finalSight(t, "rollup raw t1 4s 0s\nwrite raw a@-8s a@-7s a@-6s\nsettle\nclear raw t1\nbackup\nrollup raw t1 4s 0s\n"+
		"delete raw -8s -7.5s turbine=a\nsettle\nrestore old\nsettle")
	if len(sight.Points) != 2 {
		t.Errorf("the rollup counts %v", sight.Points)
	}
}
