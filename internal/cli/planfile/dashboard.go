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
	Inputs     []struct {
		Name, Type string
		Value      texts
	} `json:"__inputs"`
	schema2
}

// constants are what an export for sharing has taken out of its constant variables, which then refer to them.
func (d *dashboard) constants() map[string]string {
	all := map[string]string{}
	for _, in := range d.Inputs {
		if in.Type == "constant" {
			all[in.Name] = strings.Join(in.Value, "")
		}
	}
	return all
}

type panel struct {
	Title, Type                string
	Repeat                     string // the variable for each of whose values it has a copy
	RepeatPanelID, RepeatRowID number // of the original, if this is a copy that an old Grafana has saved
	Datasource                 datasource
	Interval                   string // the least step
	TimeFrom                   string
	MaxDataPoints              number
	Targets                    []target
	Panels                     []panel // of a row
	LibraryPanel               libraryReference
}

type target struct {
	Expr           string
	Datasource     datasource
	Interval       string
	Hide           bool
	Instant, Range bool
}

// A number is saved with or without quotes. Anything else is 0.
type number int

func (n *number) UnmarshalJSON(text []byte) error {
	value, _ := strconv.Atoi(strings.Trim(string(text), `"`))
	*n = number(value)
	return nil
}

// A datasource is an object with a type, or in older dashboards only a name. What is not said is empty.
type datasource struct{ kind, uid string }

func (d datasource) mayBe(other datasource) bool {
	alike := func(a, b string) bool { return a == b || a == "" || b == "" }
	return alike(d.kind, other.kind) && alike(d.uid, other.uid)
}

func (d *datasource) UnmarshalJSON(text []byte) error {
	var ref struct{ Type, UID string }
	if json.Unmarshal(text, &ref) == nil {
		d.kind, d.uid = ref.Type, reference.ReplaceAllString(ref.UID, "")
	}
	return nil
}

func (f *Found) addDashboard(d *dashboard, o Options) {
	d.convertSchema2()
	span := cmp.Or(o.Range, duration(d.Time.From), defaultRange)
	var walk func([]panel, variables)
	walk = func(panels []panel, outer variables) {
		inRow := outer // The panels of an open row follow it.
		for _, placed := range panels {
			p, err := d.Library.resolve(placed)
			if err != nil {
				f.Skipped = append(f.Skipped, err.Error())
			}
			if p.RepeatPanelID != 0 || p.RepeatRowID != 0 {
				continue
			} else if p.Type == "row" {
				inRow = outer.repeating(p.Repeat)
			}
			vars := inRow.repeating(cmp.Or(placed.Repeat, p.Repeat))
			asks := Panel{Title: p.Title}
			for _, t := range p.Targets {
				source := cmp.Or(t.Datasource, p.Datasource)
				if t.Hide || t.Expr == "" || cmp.Or(source.kind, p.Datasource.kind) == "loki" {
					continue
				}
				if err := asks.addTarget(p, t, vars, filtersFor(source, d.Templating.List), o.StandIns, cmp.Or(duration(p.TimeFrom), span)); err != nil {
					f.Skipped = append(f.Skipped, fmt.Sprintf("panel %q: %v", p.Title, err))
				}
			}
			f.addPanel(asks)
			walk(p.Panels, vars)
		}
	}
	walk(slices.Concat(d.Panels, d.Rows), chosen(d.Templating.List, o.Variables, span).with(d.constants()))
}

func (asks *Panel) addTarget(p panel, t target, vars variables, filters []filter, standIns bool, span time.Duration) error {
	least := scrapeInterval
	if texts, err := vars.expand(cmp.Or(t.Interval, p.Interval), false); err == nil {
		least = cmp.Or(duration(texts[0]), least)
	}
	step := max(roundStep(span/time.Duration(cmp.Or(p.MaxDataPoints, panelWidth))), least)

	exprs, err := vars.with(builtins(span, step, least)).expand(t.Expr, standIns)
	if err != nil {
		return err
	}
	for _, expr := range exprs {
		if standIns {
			expr = withStandIns(expr)
		}
		if expr, err = filtered(expr, filters); err != nil {
			return err
		}
		if t.Instant {
			asks.Queries = append(asks.Queries, apiv1.Declared{Expr: expr})
		}
		if t.Range || !t.Instant {
			asks.Queries = append(asks.Queries, apiv1.Declared{Expr: expr, Step: apiv1.Duration(step), Range: apiv1.Duration(span)})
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
