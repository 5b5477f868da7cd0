package e2e_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"vouch/tools/harness"
)

// The judge checks answers from outside, and is off because other tests beside it would starve it. Turn it on when it runs alone, as
// continuous integration does. No gain was measured. journal/decisions/testing/ci.md has what starving does to such tests.
var runJudge = flag.Bool("judge", false, "run TestJudge, which needs a machine that does nothing else")

// TestJudge runs the smoke workload of tools/judge, which checks answers from outside.
func TestJudge(t *testing.T) {
	if !*runJudge {
		t.Skip("only with -judge")
	}
	const source = "../judge"
	judge, reportFile := filepath.Join(t.TempDir(), "judge"), filepath.Join(t.TempDir(), "report.json")
	if output, err := exec.Command("go", "build", "-C", source, "-buildvcs=false", "-o", judge, ".").CombinedOutput(); err != nil {
		t.Fatalf("cannot build the judge: %v\n%s", err, output)
	}
	c := harness.Up(t, "--nodes", "3")
	output, err := harness.Run(t, judge, "--workload", filepath.Join(source, "workloads/smoke.yaml"), "--cluster", c.File(), "--declare", "--json", reportFile,
		"--duration", "45s") // For the first 30 s, any host may be catching up with its history.
	t.Log(output)
	harness.Must(t, err)

	var report struct {
		Stages []struct {
			Counts struct{ Source, Failures map[string]int }
		}
	}
	text, err := os.ReadFile(reportFile)
	harness.Must(t, err)
	harness.Must(t, json.Unmarshal(text, &report))
	answers, summaries := 0, 0
	for _, stage := range report.Stages {
		for _, n := range stage.Counts.Source {
			answers += n
		}
		summaries += stage.Counts.Source["summary"]
		for failure, n := range stage.Counts.Failures {
			if !strings.HasSuffix(failure, ": refused incomplete") {
				t.Errorf("%d queries failed as %s", n, failure)
			}
		}
	}
	if answers == 0 || 100*summaries < 70*answers {
		t.Errorf("%d of %d answers came from summaries, want at least 70%%", summaries, answers)
	}
}
