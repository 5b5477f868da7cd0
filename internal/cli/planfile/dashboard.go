package planfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/apiv1"
)

// What Grafana assumes, or what we assume of it.
const (
	scrapeInterval = 15 * time.Second
	panelWidth     = 1000 // in pixels, each of which gets a step
	defaultRange   = 6 * time.Hour
)

type dashboard struct {
	Panels     []panel
	Rows       []panel // before Grafana 5
	Time       struct{ From string }
	Templating struct{ List []variable }
	Library    library `json:"__elements"`
	schema2
}

type panel struct {
	Title         string
	Datasource    datasource
	Interval      string // the least step
	TimeFrom      string
	MaxDataPoints json.RawMessage // a number, quoted or not
	Targets       []target
	Panels        []panel // of a row
	LibraryPanel  libraryReference
}

type target struct {
	Expr           string
	Datasource     datasource
	Interval       string
	Hide           bool
	Instant, Range bool
}

// A datasource is an object with a type, or in older dashboards only a name.
type datasource struct{ kind string }

func (d *datasource) UnmarshalJSON(text []byte) error {
	var ref struct{ Type string }
	if json.Unmarshal(text, &ref) == nil {
		d.kind = ref.Type
	}
	return nil
}

func (f *Found) addDashboard(d *dashboard, o Options) {
	d.convertSchema2()
	vars := chosen(d.Templating.List, o.Variables)
	span := cmp.Or(o.Range, duration(d.Time.From), defaultRange)
	var walk func([]panel)
	walk = func(panels []panel) {
		for _, p := range panels {
			p, err := d.Library.resolve(p)
			if err != nil {
				f.Skipped = append(f.Skipped, err.Error())
			}
			for _, t := range p.Targets {
				if t.Hide || t.Expr == "" || cmp.Or(t.Datasource.kind, p.Datasource.kind) == "loki" {
					continue
				}
				if err := f.addTarget(p, t, vars, o.StandIns, cmp.Or(duration(p.TimeFrom), span)); err != nil {
					f.Skipped = append(f.Skipped, fmt.Sprintf("panel %q: %v", p.Title, err))
				}
			}
			walk(p.Panels)
		}
	}
	walk(slices.Concat(d.Panels, d.Rows))
}

func (f *Found) addTarget(p panel, t target, vars variables, standIns bool, span time.Duration) error {
	least := scrapeInterval
	if texts, err := vars.expand(cmp.Or(t.Interval, p.Interval), false); err == nil {
		least = cmp.Or(duration(texts[0]), least)
	}
	points, _ := strconv.Atoi(strings.Trim(string(p.MaxDataPoints), `"`))
	step := max(roundStep(span/time.Duration(cmp.Or(points, panelWidth))), least)

	exprs, err := vars.with(builtins(span, step, least)).expand(t.Expr, standIns)
	if err != nil {
		return err
	}
	for _, expr := range exprs {
		if standIns {
			expr = withStandIns(expr)
		}
		if _, err := engine.Parse(expr); err != nil {
			return fmt.Errorf("%s: %w", expr, err)
		}
		if t.Instant {
			f.add(apiv1.Declared{Expr: expr})
		}
		if t.Range || !t.Instant {
			f.add(apiv1.Declared{Expr: expr, Step: apiv1.Duration(step), Range: apiv1.Duration(span)})
		}
	}
	return nil
}

func builtins(span, step, least time.Duration) map[string]string {
	rate := max(step+least, 4*least)
	return map[string]string{
		"__interval": model.Duration(step).String(), "__interval_ms": fmt.Sprint(step.Milliseconds()),
		"__rate_interval": model.Duration(rate).String(), "__rate_interval_ms": fmt.Sprint(rate.Milliseconds()),
		"__range": model.Duration(span).String(), "__range_s": fmt.Sprint(int64(span.Seconds())), "__range_ms": fmt.Sprint(span.Milliseconds()),
	}
}

// roundStep picks the nearest of the steps that Grafana uses.
func roundStep(d time.Duration) time.Duration {
	const s, m, h = time.Second, time.Minute, time.Hour
	steps := []time.Duration{s, 2 * s, 5 * s, 10 * s, 15 * s, 20 * s, 30 * s, m, 2 * m, 5 * m, 10 * m, 15 * m, 20 * m, 30 * m, h, 2 * h, 3 * h, 6 * h, 12 * h, 24 * h}
	return slices.MinFunc(steps, func(a, b time.Duration) int { return cmp.Compare((a - d).Abs(), (b - d).Abs()) })
}

// duration reads "now-1h", ">30s" or "5m". Anything else, such as a date, is 0.
func duration(text string) time.Duration {
	d, _ := model.ParseDuration(strings.TrimPrefix(strings.TrimPrefix(text, "now-"), ">"))
	return time.Duration(d)
}
