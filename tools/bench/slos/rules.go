package main

import (
	"encoding/json"
	"fmt"
	"maps"
)

const (
	objective = 0.999
	budget    = "slo:period_error_budget_remaining:ratio"
)

// ruleFile returns the rules of one service's SLO, in the shape that Sloth generates: fifteen that record, and two alerts if asked for.
func ruleFile(service int, interval string, alerts bool) []byte {
	name := fmt.Sprint("svc", service)
	ids := map[string]string{"sloth_id": name + "-availability", "sloth_service": name, "sloth_slo": "availability"}
	own := fmt.Sprintf(`{sloth_id="%s-availability",sloth_service="%[1]s",sloth_slo="availability"}`, name)
	record := func(record, expr string, more ...string) map[string]any {
		all := map[string]string{"owner": "team", "tier": "2"}
		maps.Copy(all, ids)
		if more != nil {
			all[more[0]] = more[1]
		}
		return map[string]any{"record": record, "expr": expr, "labels": all}
	}
	ratio := func(window string) string { return "slo:sli_error:ratio_rate" + window + own }
	perBudget := " / on (sloth_id, sloth_slo, sloth_service) group_left slo:error_budget:ratio" + own

	var rules []map[string]any
	for _, window := range []string{"5m", "30m", "1h", "2h", "6h", "1d", "3d"} {
		expr := fmt.Sprintf(`(sum(rate(requests_total{job="%s",code=~"(5..|429)"}[%s]))) / (sum(rate(requests_total{job="%[1]s"}[%[2]s])))`, name, window)
		rules = append(rules, record("slo:sli_error:ratio_rate"+window, expr, "sloth_window", window))
	}
	rules = append(rules,
		record("slo:sli_error:ratio_rate30d", fmt.Sprintf("sum_over_time(%s[30d]) / ignoring (sloth_window) count_over_time(%[1]s[30d])", ratio("5m")), "sloth_window", "30d"),
		record("slo:objective:ratio", fmt.Sprintf("vector(%v)", objective)),
		record("slo:error_budget:ratio", fmt.Sprintf("vector(1-%v)", objective)),
		record("slo:time_period:days", "vector(30)"),
		record("slo:current_burn_rate:ratio", ratio("5m")+perBudget),
		record("slo:period_burn_rate:ratio", ratio("30d")+perBudget),
		record(budget, "1 - slo:period_burn_rate:ratio"+own),
		record("sloth_slo_info", "vector(1)", "sloth_mode", "cli-gen-prom"))
	burns := func(short, long string, factor float64) string {
		const above = "max without (sloth_window) (%s > %v * 0.001)"
		return fmt.Sprintf("("+above+" and "+above+")", ratio(short), factor, ratio(long), factor)
	}
	if alerts {
		rules = append(rules,
			map[string]any{"alert": "FastBurn", "expr": burns("5m", "1h", 14.4) + " or " + burns("30m", "6h", 6)},
			map[string]any{"alert": "SlowBurn", "expr": burns("2h", "1d", 3) + " or " + burns("6h", "3d", 2)})
	}
	text, _ := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": name, "interval": interval, "rules": rules}}}) // Plain values cannot fail.
	return text
}
