package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/api"
	"vouch/tools/scale/world"
)

const rulesInGroup = 50

// Prepare waits for the hosts to load their history, gives the cluster the dashboards and the
// rules, and waits until summaries cover them. It is best started before the hosts are.
func Prepare(ctx context.Context, cluster api.Cluster, f *world.Fleet, progress io.Writer) error {
	began := time.Now()
	say := func(format string, args ...any) {
		fmt.Fprintf(progress, "%4.0f s: %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	panels, rules := panelsOf(f.Dashboards()), f.Rules()
	// A collector keeps as much of a series as its plan reads. With the real plan in place, the servers
	// would revise every summary for every piece of history. This one reads as much, once a day.
	if err := declare(ctx, cluster, "scale", world.Pace{Step: 24 * time.Hour}, standIns(panels, rules)); err != nil {
		return err
	}
	history := history{cluster: cluster, hosts: f.Size, say: say}
	if err := history.await(ctx, f.Size-f.Size/100); err != nil {
		return err
	}
	say("declaring %d distinct panels and %d rules", len(panels), len(rules))
	if err := declare(ctx, cluster, "scale", world.Usual, panels); err != nil {
		return err
	}
	if _, err := cluster.Call(ctx, http.MethodPut, "/api/v1/rules/files/scale", ruleFile(rules)); err != nil {
		return err
	}
	if err := awaitPlan(ctx, cluster); err != nil {
		return err
	}
	say("summaries cover the plan")
	return history.await(ctx, f.Size) // One that is still loading calls itself complete, and would spoil the run.
}

var longWindow = regexp.MustCompile(`(\w+){[^}]*}(\[\d\dm|\[1h|(\[\w+\])? offset)`)

// standIns returns a query over an hour of each metric that some panel or rule reads far back.
func standIns(panels []world.Panel, rules []world.Rule) []world.Panel {
	all := slices.Clone(panels)
	for _, r := range rules {
		all = append(all, world.Panel{Expr: r.Expr})
	}
	var d world.Dashboard
	for _, p := range all {
		for _, match := range longWindow.FindAllStringSubmatch(p.Expr, -1) {
			d.Panels = append(d.Panels, world.Panel{Expr: "count(last_over_time(" + match[1] + "[1h]))", Instant: true})
		}
	}
	return panelsOf([]world.Dashboard{d})
}

// A history follows the hosts as they load theirs.
type history struct {
	cluster api.Cluster
	hosts   int
	say     func(format string, args ...any)
	most    time.Time // when half had caught up. Some always straggle, so reaching this is enough.
}

func (h *history) await(ctx context.Context, hosts int) error {
	for {
		recent := 2 * world.Interval * time.Millisecond
		if !h.most.IsZero() {
			recent += time.Since(h.most)
		}
		expr := fmt.Sprintf("count(last_over_time(release_info[%dms]))", recent.Milliseconds())
		reply, err := h.cluster.Exact(ctx, api.Query{Expr: expr, End: time.Now().UnixMilli()})
		if err != nil {
			return err
		}
		current := 0
		for _, s := range reply.Data.Result {
			current = int(s.Values[0].V)
		}
		if h.most.IsZero() && current > h.hosts/2 {
			h.most = time.Now()
		}
		h.say("%d of %d hosts have loaded their history", current, h.hosts)
		if current >= hosts {
			return nil
		}
		if !pause.For(ctx, min(10*time.Second, time.Second+time.Duration(h.hosts)*10*time.Millisecond)) {
			return ctx.Err()
		}
	}
}

// awaitPlan returns once every server has said that nothing is rolling out or backfilling.
func awaitPlan(ctx context.Context, cluster api.Cluster) error {
	for i := 0; i < len(cluster); {
		if !pause.For(ctx, time.Second/time.Duration(len(cluster))) {
			return ctx.Err()
		}
		body, err := cluster[i:i+1].Call(ctx, http.MethodGet, "/api/v1/plan", nil)
		if err != nil {
			return err
		}
		var plan struct {
			RollingOut  *int `json:"rolling_out"`
			Backfilling bool
		}
		if err := json.Unmarshal(body, &plan); err != nil {
			return err
		}
		if plan.RollingOut == nil && !plan.Backfilling {
			i++
		}
	}
	return nil
}

// panelsOf returns each distinct panel that is to be declared, once.
func panelsOf(dashboards []world.Dashboard) (panels []world.Panel) {
	seen := map[world.Panel]bool{}
	for _, d := range dashboards {
		for _, p := range d.Panels {
			if !seen[p] && !d.Undeclared {
				seen[p], panels = true, append(panels, p)
			}
		}
	}
	return panels
}

func declare(ctx context.Context, cluster api.Cluster, set string, pace world.Pace, panels []world.Panel) error {
	var queries []map[string]string
	for _, p := range panels {
		q := map[string]string{"expr": p.Expr, "step": model.Duration(pace.Step).String()}
		if !p.Instant {
			q["range"] = model.Duration(pace.Range).String()
		}
		queries = append(queries, q)
	}
	body, err := json.Marshal(map[string]any{"queries": queries})
	if err == nil {
		_, err = cluster.Call(ctx, http.MethodPut, "/api/v1/plan/sets/"+set, body)
	}
	return err
}

func ruleFile(rules []world.Rule) []byte {
	file := bytes.NewBufferString("groups:\n")
	for group := range slices.Chunk(rules, rulesInGroup) {
		fmt.Fprintf(file, "- name: from-%s\n  interval: %s\n  rules:\n", group[0].Name, world.Refresh)
		for _, r := range group {
			fmt.Fprintf(file, "  - {alert: %s, for: 1m, expr: %q}\n", r.Name, r.Expr)
		}
	}
	return file.Bytes()
}
