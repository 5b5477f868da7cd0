package demo

import (
	"encoding/json"
	"strings"
	"time"

	"vouch/examples"
	"vouch/internal/wire/apiv1"
)

// The grid is finer and shorter than the Grafana dashboard's, for someone who has only minutes.
const step, span = 5 * time.Second, 5 * time.Minute

// rateInterval is four scrapes, as Grafana would have it.
const rateInterval = "20s"

// A Panel is one of the example dashboard's, with its variables filled in.
type Panel struct {
	Title  string  `json:"title"`
	Expr   string  `json:"expr"`
	Legend string  `json:"legend"`
	Unit   string  `json:"unit"`
	Step   float64 `json:"step"`
	Range  float64 `json:"range"`
}

// Declared is the panel's query, for a plan.
func (p Panel) Declared() apiv1.Declared {
	return apiv1.Declared{Expr: p.Expr, Step: apiv1.Duration(step), Range: apiv1.Duration(span)}
}

// Panels returns what the dashboard shows.
func Panels() (panels []Panel, err error) {
	var dashboard struct {
		Panels []struct {
			Title       string
			FieldConfig struct{ Defaults struct{ Unit string } }
			Targets     [1]struct{ Expr, LegendFormat string }
		}
	}
	err = json.Unmarshal(examples.Dashboard, &dashboard)
	variables := strings.NewReplacer(`{region=~"$region"}`, "", `region=~"$region",`, "", "$__rate_interval", rateInterval)
	for _, p := range dashboard.Panels {
		target := p.Targets[0]
		panels = append(panels, Panel{p.Title, variables.Replace(target.Expr), target.LegendFormat, p.FieldConfig.Defaults.Unit, step.Seconds(), span.Seconds()})
	}
	return panels, err
}
