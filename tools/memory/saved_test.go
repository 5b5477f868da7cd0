package memory_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"vouch/internal/sched/memory"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

func TestAServerStartsWithMoreSavedThanFitsAndDecidesEveryRule(t *testing.T) {
	t.Parallel()
	const queries, rules = 800, 200 // About 700 fit the smallest server.
	s := start(t, "8GiB")
	s.feed(few)
	exprs := numbered(queries, `sum(x{pod=~"p1|%[1]dx|`+s.alternatives(250, "")+`"})`) // Each shard files it under every name.
	harness.Must(t, s.declare("a", "5m", exprs))
	err := s.loadRules("a", numbered(rules, `count(up{host!~"%[1]d`+strings.Repeat(`\\pL`, 60)+`"}) > 0`))
	if err != nil && !strings.Contains(err.Error(), "the rules are saved") { // Planning them may outlast the request, and goes on.
		t.Fatal(err)
	}

	s.Up.Stop(syscall.SIGTERM)
	restarted := time.Now()
	s.ResumeWith("--nodes", "1", "--memory", memory.Least.String())
	harness.Eventually(t, func() error { return s.graph(exprs[queries-1], 1) })
	harness.Eventually(t, func() error { return s.checkFiring(rules, restarted) })
	r, left := s.read(), s.metrics()["vouch_plan_left_out_queries"]
	t.Logf("%d queries are left out, and the heap has %d MiB, for%s", left, r.live>>20, r.byKind)
	if left == 0 || r.live > int64(memory.Least)*3/4 {
		t.Error("it has kept too much")
	}
	if err := s.declare("b", "5m", []string{"sum(y)"}); err == nil || !strings.Contains(err.Error(), "raise --memory") {
		t.Errorf("a further set gets %v", err)
	}
	harness.Must(t, s.declare("a", "5m", exprs[queries-10:]))
	if m := s.metrics(); m["vouch_plan_left_out_queries"] > 0 {
		t.Errorf("once the set is small, %d queries are still left out", m["vouch_plan_left_out_queries"])
	}
}

// checkFiring fails unless so many rules are, each at a step after some time.
func (s *server) checkFiring(count int, after time.Time) error {
	reply, err := harness.Do(s.t.Context(), http.MethodGet, s.Query[0]+"/api/v1/rules", nil)
	if err != nil {
		return err
	}
	var list struct {
		Data struct{ Groups []apiv1.RuleGroup }
	}
	if err := json.Unmarshal([]byte(reply.Text), &list); err != nil {
		return err
	}
	firing := 0
	for _, g := range list.Data.Groups {
		for _, r := range g.Rules {
			if g.Name == "g" && r.State == "firing" && r.Last.After(after) {
				firing++
			}
		}
	}
	if firing != count {
		return fmt.Errorf("%d of %d rules are firing at a new step", firing, count)
	}
	return nil
}
