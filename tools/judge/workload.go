package main

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// Workload is the file that WORKLOAD.md describes.
type Workload struct {
	Seed                               uint64
	History, Warmup, Duration, Timeout Millis
	Params                             map[string]string
	Fleet                              struct {
		Hosts    int
		Interval Millis
		Labels   []FleetLabel
	}
	Families                 []*Family
	Dashboards, Rules, Adhoc []*Group
	Faults                   []*Fault
	Events                   []Event
}

type FleetLabel struct {
	Name, Within string
	Values       int
	Skew         float64
	Scaled       bool
}

type Family struct {
	Name, Type   string
	Dims, Labels map[string]Values
	Value        Dist
	Weights      map[string][]float64
	Decimals     *int
	Start, Noise float64
	ResetEvery   Millis `yaml:"reset_every"`
	Hold         Millis
	Churn        struct {
		Label string
		Every Millis
	}
	Match   map[string]string
	Buckets []float64
	Observe struct{ Median, Sigma float64 }
}

// Group is one entry of dashboards, rules or adhoc.
type Group struct {
	Name                 string
	Count, Rate, Zipf    float64
	Vars                 map[string]Values
	Range, Step, Refresh Millis
	Declared             *bool
	Closed               bool
	Params               map[string]string
	Panels               []Panel
	Exprs                []string
}

type Panel struct {
	Expr        string
	Instant     bool
	Range, Step Millis
}

type Fault struct {
	Kind         string
	Match        map[string]string
	Hosts, Share *float64
	Count        int
	At           *Millis
	For, Ago     Millis
	Delay        Dist
}

type Event struct {
	At, For    Millis
	Do, Target string
}

// Millis is a duration, or a Unix time, in milliseconds.
type Millis int64

func now() Millis                        { return Millis(time.Now().UnixMilli()) }
func fromSeconds(s float64) Millis       { return Millis(math.Round(s * 1000)) }
func (m Millis) Seconds() float64        { return float64(m) / 1000 }
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }
func (m Millis) Time() time.Time         { return time.UnixMilli(int64(m)) }
func (m Millis) String() string          { return fmt.Sprintf("%.3f", m.Seconds()) }
func (m Millis) floor(to Millis) Millis  { return m - m%to }
func (m Millis) promQL() string          { return model.Duration(m.Duration()).String() }

func (m *Millis) UnmarshalYAML(n *yaml.Node) error {
	text, negative := strings.CutPrefix(n.Value, "-")
	d, err := model.ParseDuration(text)
	*m = Millis(time.Duration(d).Milliseconds())
	if negative {
		*m = -*m
	}
	return err
}

// Values is a list of label values, or their number.
type Values struct {
	list []string
	n    int
}

func (v *Values) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind == yaml.ScalarNode {
		return n.Decode(&v.n)
	}
	return n.Decode(&v.list)
}

func (v Values) of(name string) []string {
	list := slices.Clone(v.list)
	for i := range v.n {
		list = append(list, fmt.Sprintf("%s-%d", name, i))
	}
	return list
}

func (p *Panel) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind == yaml.ScalarNode {
		return n.Decode(&p.Expr)
	}
	for i := 0; i < len(n.Content); i += 2 { // Node.Decode does not reject unknown keys.
		if key := n.Content[i]; !oneOf(key.Value, "expr instant range step") {
			return fmt.Errorf("line %d: unknown panel key %q", key.Line, key.Value)
		}
	}
	type plain Panel
	return n.Decode((*plain)(p))
}

type Dist struct {
	Dist                                        string
	Value, Min, Max, Mean, Median, Sigma, Alpha float64
	Zeros, Nans, Infs                           float64
}

// draw turns a hash into a value.
func (d *Dist) draw(h uint64) float64 {
	switch u := unit(mix(h, 1)); {
	case u < d.Zeros:
		return 0
	case u < d.Zeros+d.Nans:
		return math.NaN()
	case u < d.Zeros+d.Nans+d.Infs:
		return math.Inf(int(h&1) - 1)
	}
	u, v := unit(h), d.Value
	switch d.Dist {
	case "uniform":
		v = d.Min + u*(d.Max-d.Min)
	case "normal":
		v = d.Mean + d.Sigma*math.Sqrt2*math.Erfinv(2*u-1)
	case "lognormal":
		v = d.Median * math.Exp(d.Sigma*math.Sqrt2*math.Erfinv(2*u-1))
	case "pareto":
		v = d.Min * math.Pow(u, -1/d.Alpha)
	case "hostile":
		pool := [...]float64{1e300, 1e100, 1e16, 0.1, 0, 1e-300, 5e-324 * float64(1+h%1000),
			1<<53 + float64(h%9) - 4, u, math.Ldexp(u, int(h%200)-100)}
		v = math.Copysign(pool[mix(h, 2)%uint64(len(pool))], unit(mix(h, 3))-0.5)
	}
	if d.Max != 0 && v > d.Max {
		return d.Max
	}
	return v
}

// mix hashes b into a, with the SplitMix64 finalizer.
func mix(a, b uint64) uint64 {
	z := a + (b+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func mixString(h uint64, s string) uint64 {
	for i := range len(s) {
		h = mix(h, uint64(s[i]))
	}
	return h
}

// unit turns a hash into a number in (0, 1).
func unit(h uint64) float64 { return (float64(h>>12) + 0.5) / (1 << 52) }

func oneOf(word, words string) bool { return slices.Contains(strings.Fields(words), word) }

// scaled rounds n*by, but never down to nothing.
func scaled(n, by float64) int {
	if n*by == 0 {
		return 0
	}
	return max(1, int(math.Round(n*by)))
}

func loadWorkload(path string, scale float64) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseWorkload(text, scale)
}

func parseWorkload(text []byte, scale float64) (*Workload, error) {
	w := &Workload{Timeout: 30_000}
	w.Fleet.Interval = 6000
	dec := yaml.NewDecoder(bytes.NewReader(text))
	dec.KnownFields(true)
	if err := dec.Decode(w); err != nil {
		return nil, err
	}
	w.Fleet.Hosts = scaled(float64(w.Fleet.Hosts), scale)
	for i, l := range w.Fleet.Labels {
		if l.Scaled {
			w.Fleet.Labels[i].Values = scaled(float64(l.Values), scale)
		}
	}
	for _, g := range w.groups() {
		g.Count *= scale
		g.Rate *= scale
		for _, expr := range g.Exprs {
			g.Panels = append(g.Panels, Panel{Expr: expr, Instant: true})
		}
	}
	return w, w.validate()
}

func (w *Workload) groups() []*Group { return slices.Concat(w.Dashboards, w.Rules, w.Adhoc) }

func (w *Workload) validate() error {
	const dists = "constant uniform normal lognormal pareto"
	var problems []string
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Sprintf(format, args...))
		}
	}
	need(w.Fleet.Hosts > 0 && w.Fleet.Interval > 0 && w.Duration > 0 && len(w.Families) > 0,
		"hosts, interval, duration and families are required")
	for _, l := range w.Fleet.Labels {
		need(l.Values > 0, "label %s has no values", l.Name)
	}
	for _, f := range w.Families {
		need(oneOf(f.Type, "counter gauge histogram info"), "%s: unknown type %q", f.Name, f.Type)
		need(f.Type == "info" || oneOf(f.Value.Dist, dists) || f.Type == "gauge" && f.Value.Dist == "hostile",
			"%s: a %s cannot have dist %q", f.Name, f.Type, f.Value.Dist)
		need(f.Type != "histogram" || len(f.Buckets) > 0 && slices.IsSorted(f.Buckets) && f.Buckets[0] >= 0 &&
			f.Observe.Median > 0 && f.Observe.Sigma > 0, "%s needs observe and rising buckets, none negative", f.Name)
		need((f.Churn.Label == "") == (f.Churn.Every == 0), "%s: churn needs label and every", f.Name)
		for dim, weights := range f.Weights {
			need(len(weights) == len(f.Dims[dim].of(dim)), "%s: one weight for each value of %s", f.Name, dim)
		}
		for name, values := range f.Labels {
			need(len(values.of(name)) > 0, "%s: label %s has no values", f.Name, name)
		}
	}
	names := map[string]bool{}
	for _, g := range w.groups() {
		need(g.Name != "" && !names[g.Name] && len(g.Panels) > 0, "%q needs a unique name and a query", g.Name)
		names[g.Name] = true
	}
	for _, f := range w.Faults {
		need(oneOf(f.Kind, "late dead cutoff replay"), "unknown fault %q", f.Kind)
		need(!oneOf(f.Kind, "late replay") || oneOf(f.Delay.Dist, dists), "a %s fault needs a delay", f.Kind)
	}
	for _, e := range w.Events {
		need(oneOf(e.Do, "kill pause wipe") || oneOf(e.Do, "open close declare undeclare") && names[e.Target],
			"unknown event or target: %s %s", e.Do, e.Target)
		need(e.At >= -w.Warmup && e.At < w.Duration, "event %s %s is outside the run", e.Do, e.Target)
	}
	if len(problems) > 0 {
		return fmt.Errorf("%s", strings.Join(problems, "; "))
	}
	return nil
}
