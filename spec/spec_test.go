package spec

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

var wide = flag.Bool("wide", false, "also check the widest bounds, which takes minutes and gigabytes")

// Bounds for the evidence model. Its opening comments explain them.
const (
	oneRestart = "RESTARTS=1 AT_ONCE RESERVE_LAST "

	three       = "TERMS=2 "
	four        = "WRITERS=4 TERMS=2 CAMPAIGNS=2 " + oneRestart
	five        = "WRITERS=5 TERMS=2 CAMPAIGNS=2 " + oneRestart
	twoOldDisks = "TERMS=2 BAD=2 TOGETHER VOTE_ONCE AT_ONCE RESERVE_LAST "
	changing    = "WRITERS=4 REPLACED=1 TERMS=2 ENTRIES=2 PROMPT_CHANGE " + oneRestart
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
		"SWAP_BEFORE_SEALS":                "oldTermsCannotWrite",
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

func TestAKeyThatIsUploadedAgain(t *testing.T) {
	check(t, "originals.pml", "-O0", map[string]string{
		"PLAIN":                           holds,
		"VERSIONS SPARE_LATER_UPLOADS":    holds,
		"VERSIONS DELETE_BY_KEY":          "deletesSpareLiveFiles",
		"ADOPT_CONDEMNED":                 "deletesSpareLiveFiles",
		"ADOPT_CONDEMNED DELETE_IF_MATCH": "deletesSpareLiveFiles", // The same bytes have the same ETag.
		"UNCHECKED_READ":                  "readsWhatWasAdopted",
		"NO_AS_OF":                        "adoptedOnce",
		"FORGET_KEPT":                     "adoptedOnce",
		"SPARE_LATER_UPLOADS":             "deletesOnlyWhatWasHandedOver", // a stated limit
	})
}

// A case that expects a violation has one part of the rule taken out.
func TestEvidenceAmongThree(t *testing.T) {
	check(t, "evidence.pml", "-O0", map[string]string{
		three:                                    holds,
		three + "COMMIT_BY_MAJORITY IGNORE_OWED": "commitsSurvive",
		three + "ELECT_BY_MAJORITY":              "oneLeaderPerTerm",
		three + "NO_POSITION_CHECK":              "commitsSurvive",
		three + "NO_TERM_CHECK":                  "commitsSurvive",
		three + "COUNT_OLD_VOTES IGNORE_OWED":    "commitsSurvive",
		three + "BAD=2 IGNORE_OWED IGNORE_READS": "oneLeaderPerTerm", // a stated limit
	})
}

// The floor keeps only a writer's own votes sound. Adopting a term protects reads, and stops a writer
// from winning one term twice with votes that Raft repeats.
func TestWhatARestartNeeds(t *testing.T) {
	check(t, "evidence.pml", "-O0", map[string]string{
		three + "NO_RESTART_CHECK":                   "votesKeepCommits",
		three + "NO_FLOOR":                           "votesKeepCommits",
		three + "NO_FLOOR IGNORE_OWED":               holds,
		three + "NO_ADOPTION VOTE_ONCE":              "readsAreFresh",
		three + "NO_ADOPTION IGNORE_READS":           "oneLeaderPerTerm",
		three + "NO_ADOPTION IGNORE_READS VOTE_ONCE": holds,
	})
}

// A process that never restarts learns nothing from the check at a restart.
func TestTwoProcessesOnCopiesOfOneDisk(t *testing.T) {
	const twins = "TWINS VOTE_ONCE READ_EVIDENCE "
	check(t, "evidence.pml", "-O0", map[string]string{
		three + twins:                 holds,
		three + "TWINS VOTE_ONCE":     "readsAreFresh",
		three + "TWINS READ_EVIDENCE": "oneLeaderPerTerm",
	})
	check(t, "evidence.pml", "-O1", map[string]string{"WRITERS=5 TERMS=2 CAMPAIGNS=2 RESTARTS=1 RESERVE_LAST " + twins: holds})
}

// Two old disks may lose a commit, but the leap and the doubt keep them from winning a term again.
func TestTheLeap(t *testing.T) {
	const together = twoOldDisks + "RESTARTS=2 "
	check(t, "evidence.pml", "-O1", map[string]string{
		together + "ABSTAIN DOUBT":         holds,
		together + "ABSTAIN DOUBT NO_LEAP": "oneLeaderPerTerm",
		together + "DOUBT":                 "oneLeaderPerTerm",
		together + "ABSTAIN":               "oneLeaderPerTerm",
	})
}

// Where ballots are short the leap alone is enough, over three restarts that each hear their peers one by one.
func TestTheLeapAmongShortBallots(t *testing.T) {
	const together = "TERMS=2 BAD=2 TOGETHER VOTE_ONCE RESTARTS=3 RESERVE_LAST SHORT_BALLOTS "
	check(t, "evidence.pml", "-O1", map[string]string{
		together + "ABSTAIN":         holds,
		together + "ABSTAIN NO_LEAP": "oneLeaderPerTerm",
		together:                     "oneLeaderPerTerm",
	})
}

// Among four, every majority is strong, so only the restart has anything to weaken.
func TestEvidenceAmongFourAndFive(t *testing.T) {
	check(t, "evidence.pml", "-O0", map[string]string{
		four:                           holds,
		four + "NO_FLOOR":              "votesKeepCommits",
		five + "COMMIT_BY_MAJORITY":    "commitsSurvive",
		five + "ELECT_BY_MAJORITY":     "commitsSurvive",
		five + "NO_POSITION_CHECK":     "commitsSurvive",
		five + "NO_TERM_CHECK":         "commitsSurvive",
		five + "NO_FLOOR":              "votesKeepCommits",
		five + "NO_ADOPTION VOTE_ONCE": "readsAreFresh",
	})
	check(t, "evidence.pml", "-O1", map[string]string{five: holds})
}

func TestEvidenceAcrossAChangeOfVoters(t *testing.T) {
	check(t, "evidence.pml", "-O1", map[string]string{
		changing + "CAMPAIGNS=2 OWN_VOTERS IGNORE_OWED": "readsAreFresh",
		changing + "CAMPAIGNS=2 ANSWERED_VOTERS":        "votesKeepCommits",
	})
}

func TestTrustInTheEpoch(t *testing.T) {
	const lost = "noneConfirmsAfterTheStopper"
	check(t, "epoch.pml", "-O1", map[string]string{
		"FREEZE":                              holds,
		"TRUST_NO_STOPPER":                    lost,
		"WORK_ENDS_DOUBT":                     lost,
		"LEND_ON":                             lost,
		"TRUST_A_FREED_KEY":                   lost,
		"FREEZE LATE_LENDER":                  lost,
		"CONFIRM_ALONE":                       holds, // Only a frozen clock makes a majority necessary.
		"CONFIRM_ALONE LEASE_FROM_THE_ANSWER": lost,
		"FENCE_AFTER_GROWTH":                  lost,
		"FREEZE WATCH=3":                      lost,
		"FREEZE CONFIRM_ALONE":                lost,
		"TRIM_THE_STOPPER":                    "stopperEndsTheChain",
		"WRONG_OPERATOR":                      lost, // a stated limit
	})
}

func TestWidestBounds(t *testing.T) {
	if !*wide {
		t.Skip("needs -wide")
	}
	check(t, "fence.pml", "-O2", map[string]string{"TERMS=3": holds})
	check(t, "epoch.pml", "-O2", map[string]string{"WRITERS=4 FREEZE": holds})
	check(t, "evidence.pml", "-O2", map[string]string{
		"TERMS=3":                              holds,
		"TERMS=2 ENTRIES=2":                    holds,
		"WRITERS=4 TERMS=2":                    holds,
		"WRITERS=4 TERMS=3 " + oneRestart:      holds,
		"WRITERS=5 TERMS=1":                    holds,
		"WRITERS=5 TERMS=2 RESTARTS=1 AT_ONCE": holds,
		"TERMS=3 NO_FLOOR IGNORE_OWED":         holds,
		"WRITERS=5 TERMS=3 CAMPAIGNS=3 IGNORE_READS " + oneRestart:                       holds,
		"WRITERS=5 REPLACED=2 TERMS=2 ENTRIES=2 CAMPAIGNS=2 PROMPT_CHANGE " + oneRestart: holds,
		changing + "CAMPAIGNS=3":                                          holds,
		twoOldDisks + "RESTARTS=3 ABSTAIN DOUBT":                          holds,
		changing + "CAMPAIGNS=3 ANSWERED_VOTERS IGNORE_OWED IGNORE_READS": "oneLeaderPerTerm",
	})
}

var (
	violation = regexp.MustCompile(`assertion violated (\w+)`)
	states    = regexp.MustCompile(`\S+ states, stored`)
	cutShort  = regexp.MustCompile(`Search not completed|max search depth too small|errors: [^0]`)
)

// check searches a model once for each set of definitions, and expects the named violation.
func check(t *testing.T, model, optimization string, cases map[string]string) {
	need.Long(t)
	need.Program(t, "spin")
	need.Program(t, "gcc")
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
		{"./pan", "-n", "-m2000000"},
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
