package spec

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var wide = flag.Bool("wide", false, "also check the widest bounds, which takes minutes and gigabytes")

// Bounds for the clearing model. Its opening comments explain them.
const (
	oneOfThree = "FALLIBLE=1 RESTARTS=1 "
	oneOfFive  = "WRITERS=5 FALLIBLE=1 RESTARTS=1 "
	twoOfFive  = "WRITERS=5 FALLIBLE=2 RESTARTS=2 OLDEST_COPY "

	lostVote      = oneOfFive + "TERMS=2 OLDEST_COPY TWO_CAMPAIGNS "
	lostEntry     = oneOfFive + "FIRST_ENTRY OLDEST_COPY TWO_CAMPAIGNS "
	twoLostVotes  = twoOfFive + "TERMS=1 "
	twiceLostAck  = twoOfFive + "FIRST_ENTRY ONE_AT_A_TIME TWO_CAMPAIGNS "
	witnessedCopy = oneOfThree + "TERMS=2 WITNESSES KEEP_VOTES LOSE_ONLY_WITNESSED "
)

// holds stands for no violation anywhere in the state space.
const holds = ""

func TestFence(t *testing.T) {
	check(t, "fence.pml", "-O0", map[string]string{
		"TERMS=2":                          holds,
		"COMPACTION":                       holds,
		"UNCONDITIONAL_GATE":               "headNeverGoesBack",
		"NO_HEAD_CHECK":                    "headNeverGoesBack",
		"NO_SEAL":                          "closedJobsCannotWrite",
		"SWEEP_SEALS":                      "closedJobsCannotWrite",
		"NO_TERM_CHECK":                    "landsInItsTerm",
		"NO_LANDED_CHECK":                  "windowLandsOnce",
		"SWEEP_OPEN_KEYS":                  "liveFilesExist",
		"UNCONDITIONAL_SEAL":               "liveFilesExist",
		"TRUST_412_AFTER_DOUBT":            "liveFilesExist",
		"CLEAN_UP_AFTER_DOUBT":             "liveFilesExist",
		"COMPACTION DELETE_BEFORE_LANDING": "liveFilesExist",
		"FORBID_DUPLICATES":                "closedJobsCannotWrite", // a stated limit
	})
}

func TestClearingAmongThree(t *testing.T) {
	check(t, "clearing.pml", "-O0", map[string]string{
		oneOfThree:                       holds,
		"FALLIBLE=2 TERMS=2 OLDEST_COPY": holds,
		oneOfThree + "NO_FLOOR":          "commitsSurvive",
		oneOfThree + "STAND_BELOW_FLOOR": "commitsSurvive",
	})
}

func TestClearingAmongFive(t *testing.T) {
	check(t, "clearing.pml", "-O0", map[string]string{ // short searches, not worth optimizing
		oneOfFive + "TERMS=1 FIRST_DRAFT":                        "oneLeaderPerTerm",
		oneOfFive + "TERMS=2 FIRST_ENTRY KEEP_VOTES FIRST_DRAFT": "commitsSurvive",
		oneOfFive + "TERMS=2 OLDEST_COPY NO_NEXT_TERM":           "oneLeaderPerTerm",
		lostVote + "FOLLOW_BELOW_BAR":                            "commitsSurvive",
	})
	check(t, "clearing.pml", "-O2", map[string]string{
		lostVote:                                holds,
		lostEntry:                               holds,
		lostVote + "STAND_WITHOUT_MAJORITY":     "commitsSurvive",
		lostEntry + "NO_FENCE":                  "commitsSurvive",
		twoLostVotes + "COMPLETE_DESPITE_DOUBT": "oneLeaderPerTerm",
		twiceLostAck + "TRUST_ANY_CLEARED":      "commitsSurvive",
	})
}

// The witnesses cannot tell a copy that is newer than its last witness from the real disk.
func TestWitnessesAndTheirLimit(t *testing.T) {
	check(t, "clearing.pml", "-O0", map[string]string{
		witnessedCopy:                               holds,
		witnessedCopy + "NO_WITNESS_FLOOR":          "commitsSurvive",
		oneOfThree + "TERMS=2 WITNESSES KEEP_VOTES": "commitsSurvive",
		oneOfThree + "TERMS=1 WITNESSES":            "oneLeaderPerTerm",
	})
}

func TestWidestBounds(t *testing.T) {
	if !*wide {
		t.Skip("needs -wide")
	}
	check(t, "fence.pml", "-O2", map[string]string{"TERMS=3": holds})
	check(t, "clearing.pml", "-O2", map[string]string{
		"WRITERS=3": holds, oneOfFive + "TERMS=2": holds, twoLostVotes: holds, twiceLostAck: holds,
	})
}

var (
	violation = regexp.MustCompile(`assertion violated (\w+)`)
	states    = regexp.MustCompile(`\S+ states, stored`)
	cutShort  = regexp.MustCompile(`Search not completed|max search depth too small|errors: [^0]`)
)

// check searches a model once for each set of definitions, and expects the named violation.
func check(t *testing.T, model, optimization string, cases map[string]string) {
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program, " is not on PATH")
		}
	}
	for definitions, want := range cases {
		t.Run(strings.TrimSpace(definitions), func(t *testing.T) {
			t.Parallel()
			report := search(t, model, optimization, definitions)
			got := holds
			if match := violation.FindStringSubmatch(report); match != nil {
				got = match[1]
			} else if cutShort.MatchString(report) || !states.MatchString(report) {
				t.Fatalf("the search was not exhaustive:\n%s", report)
			}
			if got != want {
				t.Fatalf("violated %q, want %q:\n%s", got, want, report)
			}
			t.Log(states.FindString(report))
		})
	}
}

func search(t *testing.T, model, optimization, definitions string) (report string) {
	dir := t.TempDir()
	source, err := os.ReadFile(model)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, model), source, 0o600); err != nil {
		t.Fatal(err)
	}
	generate := []string{"spin"}
	for definition := range strings.FieldsSeq(definitions) {
		generate = append(generate, "-D"+definition)
	}
	for _, argv := range [][]string{
		append(generate, "-a", model),
		{"gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=8192", "-o", "pan", "pan.c"},
		{"./pan", "-n"},
	} {
		command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		command.Dir = dir
		output, err := command.CombinedOutput()
		if report = string(output); err != nil {
			t.Fatalf("%s: %v\n%s", argv[0], err, output)
		}
	}
	return report
}
