package migration

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"vouch/internal/collector/receive"
)

// check takes names and contents in turn, and is given the files whose names do not start with a dot.
func check(t *testing.T, files ...string) (lines []string) {
	t.Helper()
	t.Chdir(t.TempDir())
	c := Check{ProducerLabel: "instance", ReplicaLabels: receive.DefaultReplicaLabels}
	for file := range slices.Chunk(files, 2) {
		if err := os.WriteFile(filepath.Clean(file[0]), []byte(file[1]), 0o600); err != nil {
			t.Fatal(err)
		}
		if file[0][0] == '.' {
			continue
		}
		if err := c.Add(file[0]); err != nil {
			t.Fatal(err)
		}
	}
	for _, f := range c.Report().Findings {
		lines = append(lines, fmt.Sprint(f.Blocks, f.Places, " ", f.What))
	}
	return lines
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.EqualFunc(got, want, strings.Contains) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestWhatIsTheSameIsNotReported(t *testing.T) {
	expect(t, check(t,
		"prometheus.yml", "scrape_configs: [{job_name: node, static_configs: [{targets: ['host-1:9100']}, {targets: ['localhost:1'], labels: {instance: a}}]}]",
		"alerts.yml", "groups: [{name: g, interval: 1m, rules: [{alert: A, expr: 'up == 0'}]}]",
		"board.json", `{"panels": [{"targets": [{"expr": "sum(rate(x{job=\"$job\"}[$__rate_interval]))"}]}]}`))
}

func TestDifferencesAreFoundThroughRecordedNames(t *testing.T) {
	expect(t, check(t,
		"./rules.yml", "groups: [{name: g, rules: [{record: first, expr: 'sum(x @ 1)'}]}]",
		"prometheus.yml", "rule_files: [rules.*]\nscrape_configs: [{job_name: node, static_configs: [{targets: ['localhost:9100']}]}]",
		"board.json", `{"panels": [{"targets": [{"expr": "first"}, {"expr": "sum(x) or vector(0)"}, {"expr": "quantile(0.5, x)"}]}]}`),
		"job node] A target on loopback", "ignores rule_files", "group g] These go by evaluation_interval", "Recording rules have history",
		`rule "first"] These are answered from raw samples`, "`or vector(0)`", "quantile() across")
}

func TestOneRefusalDoesNotHideAnother(t *testing.T) {
	expect(t, check(t,
		"./rules.yml", "groups: [{name: g, interval: 1m, rules: [{alert: A, expr: 'up =='}]}]",
		"prometheus.yml", "rule_files: [rules.yml]\nscrape_configs: [{job_name: node, ec2_sd_configs: [{}]}]"),
		"true [prometheus.yml] A collector would not start", "true [rules.yml: ", "false")
}

func TestABoundThatACollectorWouldWriteOtherwiseIsReported(t *testing.T) {
	for matcher, reported := range map[string]bool{
		`le="1"`: true, `le!="10"`: true, `quantile="0"`: true, `le=~"0.5|1"`: true, `le="1000000"`: true,
		`le="1.0"`: false, `le="0.5"`: false, `le="+Inf"`: false, `le=~"1(\\.0)?"`: false, `code="200"`: false,
	} {
		got := check(t, "alerts.yml", fmt.Sprintf("groups: [{name: g, interval: 1m, rules: [{alert: A, expr: 'sum(x{%s}) > 1'}]}]", matcher))
		if strings.Contains(fmt.Sprint(got), `as "1.0"`) != reported {
			t.Errorf("for %s, got %q", matcher, got)
		}
	}
}

func TestAllThatIsIgnoredIsReported(t *testing.T) {
	for content, want := range map[string]string{
		"otlp: {promote_resource_attributes: [host.name]}":        "--otlp-promote",
		"storage: {tsdb: {out_of_order_time_window: 1h}}":         "--max-late",
		"runtime: {gogc: 50}":                                     "runtime is ignored",
		"global: {query_log_file: queries.log}":                   "query_log_file is ignored",
		"rule_files: [freezers.yml]":                              "do not exist",
		"rule_files: ['rules/*.yml']":                             "match no file",
		"global: {}\n---\nscrape_configs: [{job_name: node}]":     "first YAML document",
		"\ufeffgroups: [{name: g, rules: [{alert: A, expr: x}]}]": "evaluation_interval",
	} {
		path := t.TempDir() + "/file.yml"
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		check := Check{ProducerLabel: "instance", ReplicaLabels: receive.DefaultReplicaLabels}
		if err := check.Add(path); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(check.Report()); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", content, got, want)
		}
	}
}
