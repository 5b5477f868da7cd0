package alerts_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/tools/harness"
)

func TestRulesInTheShadowPageOnlyOnceTheyLeaveIt(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--alertmanager", "http://"+p.address)
	vouch := func(want string, args ...string) {
		t.Helper()
		harness.Eventually(t, func() error {
			if output, _ := c.Vouch(args...); !strings.Contains(output, want) {
				return fmt.Errorf("vouch %q does not say %q:\n%s", args, want, output)
			}
			return nil
		})
	}
	file := func(name string, alertsAndExprs ...string) string {
		text := []byte("groups:\n- name: g\n  interval: 1s\n  rules:\n")
		for i := 0; i < len(alertsAndExprs); i += 2 {
			text = fmt.Appendf(text, "  - {alert: %s, expr: %q}\n", alertsAndExprs[i], alertsAndExprs[i+1])
		}
		return harness.File(t, name, string(text))
	}
	// A live rule's page shows that Alertmanager has been sent all that was due before it.
	canary := func(name string) {
		vouch("Loaded", "rules", "apply", file(name+".yml", name, "vector(1)"))
		p.await(t, "firing "+name)
	}
	const holds, ended = "vector(1)", "vector(1) < 0"
	vouch("into the shadow", "rules", "apply", "--shadow", file("tried.yml", "Lasts", holds, "Ends", holds, "Deleted", holds))
	vouch("in the shadow, so nobody", "rules")
	for _, name := range []string{"Lasts", "Ends", "Deleted"} {
		vouch(fmt.Sprintf("firing   {alertname=%q}", name), "rules")
	}
	tried := file("tried.yml", "Lasts", holds, "Ends", ended)
	vouch("into the shadow", "rules", "apply", "--shadow", tried)
	vouch("No series", "query", `ALERTS{alertname="Ends"}`)
	c.Kill("server-0")
	c.Restart("server-0")
	canary("Before")
	vouch("Before.yml is loaded and notifies", "rules", "apply", "--shadow", file("Before.yml", "Before", holds))
	vouch("- shadow: true", "rules", "diff", tried)
	var held []page
	reply, err := harness.Do(t.Context(), "GET", "http://"+p.address+"/api/v2/alerts", nil)
	harness.Must(t, err)
	_ = json.Unmarshal([]byte(reply.Text), &held) // Only a webhook's status is a string.
	if len(held) != 1 || held[0].Labels["alertname"] != "Before" {
		t.Fatalf("Alertmanager has heard of the shadow: %s", reply.Text)
	}

	left := time.Now()
	vouch("Loaded tried.yml", "rules", "apply", tried)
	if first := p.await(t, "firing Lasts"); !first.StartsAt.Before(left) {
		t.Errorf("the alert starts at %v, though it fired before it left the shadow at %v", first.StartsAt, left)
	}
	vouch("Loaded tried.yml", "rules", "apply", tried)
	canary("After")
	if wrong, missed := p.score([]string{"firing Before", "firing Lasts", "firing After"}); len(wrong)+len(missed) > 0 {
		t.Errorf("wrong pages: %q; missed: %q", wrong, missed)
	}
}
