package render

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"vouch/internal/api"
)

// Rules prints how many rules each group has, and whichever of them need attention.
func Rules(w io.Writer, groups []api.RuleGroup) {
	if len(groups) == 0 {
		fmt.Fprintln(w, "There are no rules. Load some with `vouch rules apply FILE`.")
	}
	for _, g := range groups {
		fmt.Fprintf(w, "%s, group %s: %s every %gs\n", g.File, g.Name, Count(len(g.Rules), "rule"), g.Interval)
		for _, r := range g.Rules {
			if r.Alerting == nil {
				continue
			}
			if !r.BlindSince.IsZero() {
				fmt.Fprintf(w, "  blind    %s since %s  %s\n", r.Name, r.BlindSince.Format(time.TimeOnly), r.LastError)
			}
			for _, a := range r.Alerts {
				fmt.Fprintf(w, "  %-8s %s since %s\n", a.State, a.Labels, a.ActiveAt.Format(time.TimeOnly))
			}
		}
	}
}

// Corrections prints one line for each.
func Corrections(w io.Writer, corrections []api.Correction) {
	if len(corrections) == 0 {
		fmt.Fprintln(w, "No late sample has contradicted a decision.")
		return
	}
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer t.Flush()
	fmt.Fprintln(t, "rule\tseries\tfrom\tto\twas\tis")
	for _, c := range corrections {
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\t%s\t%s\n", c.Rule, c.Series, c.From.Format(time.DateTime), c.To.Format(time.TimeOnly), c.Was, c.Is)
	}
}
