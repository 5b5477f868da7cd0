package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Query is one request to the Prometheus HTTP API. Step is 0 for an instant query, which is at End.
type Query struct {
	Kind, Template   string // panel, rule, adhoc or audit; the entry and panel that it came from
	Expr             string
	Start, End, Step Millis
	Params           map[string]string
	Brief            bool // take the default certificate, whose lists are cut short
}

// poller is an open dashboard or a rule: queries that are sent together at every refresh.
type poller struct {
	group          *Group
	kind           string
	refresh, phase Millis
	panels         []boundPanel
}

type boundPanel struct {
	Panel
	template string
}

// at makes the query that a panel sends at time t.
func (p boundPanel) at(t Millis, kind string, params map[string]string) Query {
	q := Query{Kind: kind, Template: p.template, Expr: p.Expr, End: t.floor(p.Step), Params: params}
	q.Start = q.End
	if !p.Instant {
		q.Start, q.Step = (t - p.Range).floor(p.Step), p.Step
	}
	return q
}

var variable = regexp.MustCompile(`\$\{?([a-zA-Z_]\w*)\}?`)

// bind fills in the variables and the defaults of a group's panel i.
func (g *Group) bind(i int, binding map[string]string) boundPanel {
	p := g.Panels[i]
	p.Expr = variable.ReplaceAllStringFunc(p.Expr, func(ref string) string {
		if v, ok := binding[variable.FindStringSubmatch(ref)[1]]; ok {
			return v
		}
		return ref
	})
	if len(g.Exprs) > 0 {
		p.Step = cmp.Or(g.Step, g.Refresh)
	}
	p.Range, p.Step = cmp.Or(p.Range, g.Range, 3600_000), cmp.Or(p.Step, g.Step, 15_000)
	return boundPanel{p, fmt.Sprintf("%s/%d", g.Name, i)}
}

// bindings lists the values that the panels' variables can take together, in a seeded order.
func (f *Fleet) bindings(g *Group, panels ...Panel) []map[string]string {
	vars, hostLabels := map[string]Values{}, map[string]int{}
	for _, p := range panels {
		for _, ref := range variable.FindAllStringSubmatch(p.Expr, -1) {
			if values, ok := g.Vars[ref[1]]; ok {
				vars[ref[1]] = values
			} else if i := slices.Index(f.labelNames, ref[1]); i >= 0 {
				hostLabels[ref[1]] = i
			}
		}
	}
	var all []map[string]string
	used, seen := slices.Sorted(maps.Values(hostLabels)), map[string]bool{}
	for _, h := range f.hosts {
		key := ""
		for _, i := range used {
			key += h.labels[i] + " "
		}
		if seen[key] {
			continue
		}
		seen[key] = true
		for _, b := range combinations(vars) {
			for name, i := range hostLabels {
				b[name] = h.labels[i]
			}
			all = append(all, b)
		}
	}
	f.rand(g.Name+panels[0].Expr).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func (f *Fleet) rand(purpose string) *rand.Rand {
	return rand.New(rand.NewPCG(f.seed, mixString(0, purpose)))
}

// pollers lists the dashboards and rules at a query load. A lower load gives a subset.
func (f *Fleet) pollers(w *Workload, load float64) (all []*poller) {
	add := func(g *Group, kind string, rng *rand.Rand, panels []boundPanel) {
		refresh := cmp.Or(g.Refresh, 15_000)
		all = append(all, &poller{g, kind, refresh, Millis(rng.Int64N(int64(refresh))), panels})
	}
	for _, g := range w.Dashboards {
		rng, bindings := f.rand(g.Name), f.bindings(g, g.Panels...)
		popularity := newZipf(len(bindings), g.Zipf)
		for range scaled(g.Count, load) {
			b, panels := bindings[popularity.pick(rng.Float64())], []boundPanel{}
			for i := range g.Panels {
				panels = append(panels, g.bind(i, b))
			}
			add(g, "panel", rng, panels)
		}
	}
	for _, g := range w.Rules {
		rng, bindings := f.rand(g.Name), f.bindingsByPanel(g)
		for n := range scaled(g.Count, load) {
			i, round := n%len(g.Panels), n/len(g.Panels)
			add(g, "rule", rng, []boundPanel{g.bind(i, bindings[i][round%len(bindings[i])])})
		}
	}
	return all
}

func (f *Fleet) bindingsByPanel(g *Group) (all [][]map[string]string) {
	for _, p := range g.Panels {
		all = append(all, f.bindings(g, p))
	}
	return all
}

// adhoc returns a function that draws a group's next one-off query.
func (f *Fleet) adhoc(g *Group, rng *rand.Rand) func() boundPanel {
	bindings, popularity := f.bindingsByPanel(g), []zipf{}
	for _, b := range bindings {
		popularity = append(popularity, newZipf(len(b), g.Zipf))
	}
	return func() boundPanel {
		i := rng.IntN(len(g.Panels))
		b := maps.Clone(bindings[i][popularity[i].pick(rng.Float64())])
		b["rand"] = strconv.FormatFloat(float64(1+rng.IntN(999_999))/1e6, 'f', -1, 64)
		return g.bind(i, b)
	}
}

// describe parses one instance of every expression, and sums the workload up.
func (f *Fleet) describe(w *Workload, load float64) (string, error) {
	for _, g := range w.groups() {
		for i, p := range g.Panels {
			b := f.bindings(g, p)[0]
			if slices.Contains(w.Adhoc, g) {
				b["rand"] = "0.5"
			}
			expr := g.bind(i, b).Expr
			if _, err := promParser.ParseExpr(expr); err != nil {
				return "", fmt.Errorf("%s: %s: %w", g.Name, expr, err)
			}
			if ref := variable.FindString(expr); ref != "" && !strings.Contains(expr, "label_replace") {
				return "", fmt.Errorf("%s: %s: unknown variable %s", g.Name, expr, ref)
			}
		}
	}
	count, distinct, rate := map[string]int{}, map[string]bool{}, 0.0
	for _, p := range f.pollers(w, load) {
		count[p.kind]++
		rate += float64(len(p.panels)) / p.refresh.Seconds()
		for _, panel := range p.panels {
			distinct[panel.Expr] = true
		}
	}
	series := f.seriesCount()
	return fmt.Sprintf("%d hosts, %.1f series a host, %.0f samples/s; at query load %g: %d dashboards, %d rules, "+
		"%d distinct expressions, %.0f recurring queries/s", len(f.hosts), float64(series)/float64(len(f.hosts)),
		float64(series)/f.interval.Seconds(), load, count["panel"], count["rule"], len(distinct), rate), nil
}

// recordedName is the series that stands for an expression under --recorded.
func recordedName(expr string) string { return fmt.Sprintf("judge:%016x", mixString(0, expr)) }

// recordingRules is a Prometheus rule file with a rule for each distinct recurring expression.
func recordingRules(pollers []*poller) string {
	var b strings.Builder
	b.WriteString("groups:\n")
	seen := map[string]bool{}
	for _, p := range pollers {
		for _, panel := range p.panels {
			if seen[panel.Expr] {
				continue
			}
			if len(seen)%10 == 0 { // Prometheus runs groups in parallel, but not a group's rules.
				fmt.Fprintf(&b, "- name: group%d\n  interval: 15s\n  rules:\n", len(seen)/10)
			}
			seen[panel.Expr] = true
			fmt.Fprintf(&b, "  - {record: %q, expr: %q}\n", recordedName(panel.Expr), panel.Expr)
		}
	}
	return b.String()
}
