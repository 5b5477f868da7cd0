package alerts_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

// Taking away a query_offset puts rules as far behind as an outage would, while others stay live.
func TestLiveRulesPageWhileOthersCatchUpTenHours(t *testing.T) {
	const rules, hosts, outage, step = 300, 100, 10 * time.Hour, 15 * time.Second
	w := newWard(t)
	end := time.Now().Truncate(step)
	spike := end.Add(-9 * time.Hour)
	for host := range hosts {
		var samples []harness.Sample
		l := labels.FromStrings("__name__", "old", "instance", fmt.Sprint("old-", host))
		for at := end.Add(-outage); at.Before(end); at = at.Add(step) {
			samples = append(samples, harness.Sample{Labels: l, T: at.UnixMilli(), V: math.Abs(at.Sub(spike).Seconds())})
		}
		signOff := harness.Sample{Labels: l, T: end.UnixMilli(), V: math.Float64frombits(value.StaleNaN)}
		harness.Must(t, harness.Write(t.Context(), w.Push[0], append(samples, signOff)...))
	}
	load := func(offset time.Duration) {
		file := fmt.Appendf(nil, "groups:\n- name: old\n  query_offset: %ds\n  rules:\n", int(offset.Seconds()))
		for i := range rules {
			file = fmt.Appendf(file, "  - {alert: Old, labels: {i: '%d'}, expr: 'sum(min_over_time(old[10s])) < %d'}\n", i, 1+i)
		}
		harness.Must(t, w.Server(1).PutRules(t.Context(), "old", file))
	}
	load(outage)
	steady := w.startBeats()
	from := time.Now()
	load(0)
	harness.Eventually(t, func() error {
		var reply struct {
			Data struct{ Groups []apiv1.RuleGroup }
		}
		page, err := harness.Do(t.Context(), "GET", w.Query[0]+"/api/v1/rules?file[]=old", nil)
		if err != nil || json.Unmarshal([]byte(page.Text), &reply) != nil || len(reply.Data.Groups) != 1 || reply.Data.Groups[0].Last.Before(from) {
			return fmt.Errorf("they have not caught up: %.200s, %v", page.Text, err)
		}
		return nil
	})
	t.Logf("%d steps were caught up within %s", rules*outage/step, time.Since(from))
	to := time.Now()

	fired, err := w.Ask(0, `sum(count_over_time(ALERTS{alertname="Old"}[11h]))`)
	harness.Must(t, err)
	if len(fired.Data.Series) != 1 || fired.Data.Series[0].Values[0].Value != rules {
		t.Errorf("each rule should have fired at the one step of the spike: %v", fired.Data.Series)
	}
	w.await(t, "firing Slow") // The rest can be over before its `for` is.
	harness.Eventually(t, func() error {
		alerts := map[string]page{} // Alertmanager repeats a whole group each time that it grows.
		for _, p := range w.all() {
			alerts[fmt.Sprint(p.Labels)] = p
		}
		listed := map[string]int{}
		for _, p := range alerts {
			for line := range strings.Lines(p.Annotations["description"]) {
				if p.Labels["alertname"] == missedList && p.Status == "firing" && strings.HasPrefix(line, `{alertname="Old"`) {
					listed[line]++
				} else {
					return fmt.Errorf("%s says %q", p, line)
				}
			}
		}
		if len(listed) != rules || slices.Max(slices.Collect(maps.Values(listed))) > 1 {
			return fmt.Errorf("each rule's episode should be listed once: %v", listed)
		}
		return nil
	})
	w.checkBeats(from, to, steady, missedList)
}

const missedList = "VouchAlertsMissed"
