// Package shortfalls_test shows the known issues that are a matter of speed. Each plays a workload on real processes, and is expected to miss its aim.
//
//	go test ./tools/shortfalls -v -timeout 1h -core 3
package shortfalls_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// The tests are off because each takes minutes, and a faster machine may meet the aim. Turn them on after working on one of
// the issues: journal/decisions/testing/showing-slowness.md.
var core = flag.String("core", "", "the number of the core that a whole cluster must share; without it, the tests are skipped")

func TestMain(m *testing.M) {
	flag.Parse()
	if *core == "" {
		os.Exit(m.Run())
	}
	harness.Main(m)
}

// timed runs a program in the repository's root.
func timed(t *testing.T, argv ...string) (string, error) {
	if *core == "" {
		t.Skip("it is timed; give -core")
	}
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir = "../.."
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// A day is what the judge reports of a workload.
type day struct {
	RecoveredAfter float64 `json:"recovered_after_s"`
	WorstMinute    struct {
		P99      float64 `json:"dashboard_p99_ms"`
		BadShare float64 `json:"bad_share"`
	} `json:"worst_minute"`
	Timeline []struct { // by tens of seconds
		Dashboards, Failed int
		Cores              float64
	}
}

// play gives three servers and their gateway one core. A wrong answer or a lost sample is no known issue, and fails the test.
func play(t *testing.T, workload, judgeFlags string) day {
	out := t.TempDir()
	argv := []string{"env", "ONE_URL=1", "OUT=" + out, "CPUS=" + *core, "tools/bench/run", workload, "vouch=" + harness.Vouch() + ",3", "--"}
	output, err := timed(t, append(argv, strings.Fields("--senders 300 --ruler --brief 0.98 "+judgeFlags)...)...)
	t.Log(output)
	harness.Must(t, err)
	text, err := os.ReadFile(filepath.Join(out, "0", "report.json"))
	harness.Must(t, err)
	var report struct{ Stages []day }
	harness.Must(t, json.Unmarshal(text, &report))
	return report.Stages[0]
}

// slowDashboards holds the open dashboards to the aim in docs/scale.md.
func (d day) slowDashboards() error {
	if d.WorstMinute.P99 > 500 {
		return fmt.Errorf("the worst minute's p99 is over 500 ms, and %.0f%% of its dashboards fail or take over 1 s", 100*d.WorstMinute.BadShare)
	}
	return nil
}

func TestABusyClusterRecoversFromAMinutesGapWithinTwo(t *testing.T) {
	d := play(t, "blackout.yaml", "--scale 0.06 --history 3m --duration 230s")
	calm := d.Timeline[0]
	if 100*calm.Failed > calm.Dashboards {
		t.Fatalf("the core is too slow even before the gap: %+v", calm)
	}
	var symptom error
	if d.RecoveredAfter > 120 {
		symptom = fmt.Errorf("calm takes %.0f%% of the core, and dashboards are not back after two minutes", 100*calm.Cores)
	}
	testkit.KnownIssue(t, "a-backlog-sustains-itself", symptom)
}

// The core has as many hosts as each of 32 has in the whole fleet.
func TestTheFleetRidesOutABadDay(t *testing.T) {
	testkit.KnownIssue(t, "the-fleet-fails-in-an-incident", play(t, "bad-day.yaml", "--scale 0.03125 --history 3m --duration 240s").slowDashboards())
}

func TestDashboardsAreAnsweredWhileABacklogDrains(t *testing.T) {
	testkit.KnownIssue(t, "dashboards-fail-while-a-backlog-drains", play(t, "backlog.yaml", "--scale 0.03125 --history 16m --duration 120s").slowDashboards())
}

func TestSummariesKeepTheirSpeedInARushOfDashboards(t *testing.T) {
	output, err := timed(t, "taskset", "-c", *core, "go", "run", "./tools/faults", "-vouch", harness.Vouch(), "-dir", t.TempDir(), "dashboards")
	var symptom error
	if slow := regexp.MustCompile(`summary answers took .*`).FindString(output); slow != "" && strings.Count(output, "BROKEN ") == 1 {
		symptom = errors.New(slow)
	} else if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	testkit.KnownIssue(t, "a-rush-of-dashboards-slows-summaries", symptom)
}
