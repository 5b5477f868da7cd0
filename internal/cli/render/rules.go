package render

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"vouch/internal/wire/apiv1"
)

// Rules writes how many rules each group has, and whichever of them need attention.
func Rules(w io.Writer, groups []apiv1.RuleGroup) {
	if len(groups) == 0 {
		fmt.Fprintln(w, "There are no rules. Load some with `vouch rules apply FILE`.")
	}
	for _, g := range groups {
		fmt.Fprintf(w, "%s, group %s: %s every %gs", g.File, g.Name, Count(len(g.Rules), "rule"), g.Interval)
		if slices.ContainsFunc(g.Rules, func(r apiv1.Rule) bool { return r.Alerting != nil && r.Shadow }) {
			fmt.Fprint(w, ", in the shadow, so nobody is notified")
		}
		fmt.Fprintln(w)
		for _, r := range g.Rules {
			if r.Alerting == nil {
				continue
			}
			if !r.UnknownSince.IsZero() {
				fmt.Fprintf(w, "  unknown    %s since %s: %s\n", r.Name, local(r.UnknownSince), cmp.Or(r.LastError, "some of its groups are withheld"))
			}
			for _, a := range r.Alerts {
				fmt.Fprintf(w, "  %-8s %s since %s", a.State, a.Labels, local(a.ActiveAt))
				if !a.UnknownSince.IsZero() {
					fmt.Fprintf(w, ", but unknown since %s", local(a.UnknownSince))
				}
				fmt.Fprintln(w)
			}
		}
	}
}

// Corrections writes one line for each.
func Corrections(w io.Writer, corrections []apiv1.Correction) {
	if len(corrections) == 0 {
		fmt.Fprintln(w, "No late sample has contradicted a decision.")
		return
	}
	t := newTable(w)
	defer t.Flush()
	t.row("RULE\tSERIES\tFROM\tTO\tWAS\tIS")
	for _, c := range corrections {
		t.row("%s\t%s\t%s\t%s\t%s\t%s", c.Rule, c.Series, local(c.From), local(c.To), c.Was, c.Is)
	}
}

// RuleDiffs writes each rule that differs, with the fields that do.
func RuleDiffs(w io.Writer, diffs []apiv1.RuleDiff) {
	counts := map[string]int{}
	for _, d := range diffs {
		counts[d.Change]++
		fmt.Fprintf(w, "%s, group %s: %s is %s\n", d.File, d.Group, d.Name, d.Change)
		for _, field := range d.Before {
			fmt.Fprintln(w, "  -", printable(field))
		}
		for _, field := range d.After {
			fmt.Fprintln(w, "  +", printable(field))
		}
	}
	fmt.Fprintf(w, "%s added, %d changed, %d removed.\n", Count(counts["added"], "rule"), counts["changed"], counts["removed"])
}
