package migration

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMatchThatAnExternalLabelWouldBreakIsReported(t *testing.T) {
	for expr, reported := range map[string]bool{
		"load > count by (instance) (cpu)":       true,
		"2 * rate(x[1m]) unless cores":           true,
		"topk(1, x) / sum(x)":                    true,
		"load > count by (instance, site) (cpu)": false,
		"load > count without (cpu) (cpu)":       false,
		"load > on (instance) cores":             false,
		"sum by (instance) (x) / cores > 1":      false,
		"x / scalar(sum(x))":                     false,
	} {
		got := check(t, "prometheus.yml", "global: {external_labels: {site: north}}",
			"alerts.yml", "groups: [{name: g, rules: [{record: cores, expr: 'count by (instance) (cpu)'}, {alert: A, expr: '"+expr+"'}]}]")
		if strings.Contains(fmt.Sprint(got), "nothing would match") != reported {
			t.Errorf("for %s, got %q", expr, got)
		}
	}
}

func TestAnAlertmanagerOnLoopbackIsReported(t *testing.T) {
	for host, reported := range map[string]bool{"localhost": true, "alerts.example.com": false} {
		got := check(t, "prometheus.yml", "alerting: {alertmanagers: [{static_configs: [{targets: ['"+host+":9093']}]}]}")
		if strings.Contains(fmt.Sprint(got), "on loopback") != reported {
			t.Errorf("for %s, got %q", host, got)
		}
	}
}

func TestAReplicaLabelThatTheGatewaysWouldSaveIsReported(t *testing.T) {
	for label, want := range map[string][]string{
		"replica":            {"Give --replica-label replica to"},
		"rule_replica":       {"Give --replica-label rule_replica to"},
		"ha_member":          {"[prometheus.yml: ha_member] These external_labels become labels"},
		"prometheus_replica": nil,
		"__replica__":        nil,
	} {
		expect(t, check(t, "prometheus.yml", "global: {external_labels: {"+label+": a}}"), want...)
	}
}
