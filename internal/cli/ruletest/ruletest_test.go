package ruletest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"vouch/internal/query"
	"vouch/internal/roster"
)

// complaints returns all that is said of a file of testdata, once a text in it or in its rules has been replaced.
func complaints(t *testing.T, name, old, replacement string) string {
	dir := t.TempDir()
	for _, file := range []string{name, "rules.yml", "clockrules.yml"} {
		content, err := os.ReadFile(filepath.Join("testdata", file))
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, file), []byte(strings.Replace(string(content), old, replacement, 1)), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	f, err := Read(filepath.Join(dir, name))
	if err != nil {
		return err.Error()
	}
	var all []string
	for i := range f.Tests {
		outcome, err := f.Run(t.Context(), i, Options{"instance", roster.DefaultLimits(), query.Defaults()})
		all = append(append(all, outcome.Failures...), outcome.Warnings...)
		if err != nil {
			all = append(all, err.Error())
		}
	}
	return strings.Join(all, "\n")
}

func TestTrueExpectationsPassAndEachFalseOneFails(t *testing.T) {
	const alike, missing = "alike.yml", "missing.yml"
	for _, c := range [][4]string{
		{alike, "", "", ""},
		{missing, "", "", ""},
		{"clock.yml", "", "", ""},
		{"clock.yml", "00:30:00Z", "00:30:30Z", "make start_timestamp such a multiple"},

		{alike, "for: 2m", "for: 5m", "TrafficDropped at 10m: other firing alerts"},
		{alike, "sorts 1 a", "sorts 2 a", `got:        {alertname="TrafficDropped", depot="d", severity="page"} with {summary="d in north sorts 1 a second"}`},
		{alike, "value: 2}", "value: 2.000001}", "other samples"},
		{alike, "value: 2}", "value: .inf}", "other samples"},
		{alike, "eval_time: 6m", "eval_time: 7m", "BackupOld at 7m"},
		{alike, "eval_time: 4m\n", "eval_time: 4m\n        exp_state: unknown\n", "nothing is withheld"},
		{alike, "alertname: BackupOld}", "alertname: BackupOdd}", "no rule is named BackupOdd"},
		{alike, "count(ALERTS{alertname=\"HostDown\"}) > 1", "up + on () up", "the rule fails: "},
		{alike, "      - alert: HostDown", "      - {record: unread, expr: up + on () up}\n      - alert: HostDown", "the recording rule unread at 7m: the expression fails"},
		{missing, "exp_state: inactive", "exp_state: unknown", "the rule is inactive, and not unknown"},
		{missing, "TrafficDropped, exp_state: unknown", "TrafficDropped, exp_alerts: [{}]", "unknown, for lack of b, c"},
		{missing, "eval_time: 8m, exp_state: unknown}", "eval_time: 8m}", "the answer is refused"},
		{missing, "{histogram: '{{count:2", "{histogram: '{{count:3", "other samples"},

		{alike, "exp_labels", "exp_label", "field exp_label not found"},
		{alike, "[rules.yml]", "[ruled.yml]", "no file matches"},
		{alike, "tests:", "tests: []\n---\nmore:", "several YAML documents"},
		{alike, "tests:", "evaluation_interval: 1ms\ntests:", "evaluation_interval must be"},
		{alike, "tests:", "tests:\n  -", "test 1 is empty"},
		{alike, "eval_time: 6m", "eval_time: 6y", "eval_time may be at most"},
		{alike, "values: 0x9", "values: 0xx9", "the input series up"},
		{alike, "expr: up == 0", "expr: up ==", "rules.yml"},
		{alike, "@ 120 +", "@ +", "the expression"},
		{missing, "exp_state: inactive", "exp_state: fine", "must be one of firing, unknown, pending, inactive"},
		{missing, "2027-03-01T09:00:30Z", "noon", "start_timestamp is neither"},
	} {
		t.Run(fmt.Sprintf("%.30s", c[2]), func(t *testing.T) {
			t.Parallel()
			if said := complaints(t, c[0], c[1], c[2]); !strings.Contains(said, c[3]) || (said == "") != (c[3] == "") {
				t.Errorf("%s with %q for %q should say %q, and says:\n%s", c[0], c[2], c[1], c[3], said)
			}
		})
	}
}

func TestPromtoolAgreesWhereNoHostIsMissing(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not installed")
	}
	if output, err := exec.Command(promtool, "test", "rules", "testdata/alike.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
