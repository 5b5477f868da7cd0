package render

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"vouch/internal/wire/apiv1"
)

// Usage writes what each team and metric takes. Where there is one metric, it also lists what reads it.
func Usage(w io.Writer, u apiv1.Usage) {
	const columns = "SERIES\tSAMPLES/S\tDISK\tQUERIES\tQUERY TIME\tRAW SAMPLES READ"
	t := newTable(w)
	t.row("TEAM\t" + columns)
	for _, use := range u.Teams {
		t.row("%s\t%s", cmp.Or(use.Name, "(none)"), amounts(use))
	}
	t.Flush()
	t.row("\nMETRIC\t" + columns + "\tREAD BY")
	for _, use := range u.Metrics {
		t.row("%s\t%s\t%s", printable(use.Name), amounts(use), readerCounts(use))
	}
	t.Flush()
	if more := u.MetricCount - len(u.Metrics); more > 0 {
		fmt.Fprintf(w, "and %d more; raise --limit, or give a selector.\n", more)
	}
	if len(u.Metrics) == 1 && len(u.Metrics[0].ReadBy) > 0 {
		t.row("\nKIND\tNAME\tQUERY")
		for _, r := range u.Metrics[0].ReadBy {
			t.row("%s", readerCells(r))
		}
		t.Flush()
	}
	fmt.Fprintf(w, "\nSamples and disk are estimates. Queries are known since %s.\n", local(u.QueriesSince))
	if !slices.ContainsFunc(u.Teams, func(use apiv1.Use) bool { return use.DiskBytes > 0 }) {
		fmt.Fprintln(w, "Disk counts samples once they have gone from the log into files, which takes two minutes.")
	}
}

func amounts(u apiv1.Use) string {
	return fmt.Sprintf("%d\t%.1f\t%s\t%d\t%s\t%d", u.Series, u.Samples, Bytes(u.DiskBytes), u.Queries, took(u.QuerySeconds), u.ExactSamples)
}

func readerCounts(u apiv1.Use) string {
	var counts []string
	for _, kind := range apiv1.ReaderKinds {
		if n := u.Readers[kind]; n > 0 {
			counts = append(counts, strings.Replace(Count(n, string(kind)), "querys", "queries", 1))
		}
	}
	return cmp.Or(strings.Join(counts, ", "), "nothing")
}

func readerCells(r apiv1.Reader) string {
	name := cmp.Or(r.Name, "-")
	if r.File != "" {
		name += " in " + r.File
	}
	return fmt.Sprintf("%s\t%s\t%.120s", r.Kind, printable(name), printable(r.Expr))
}

// DropEffect writes what a drop changes.
func DropEffect(w io.Writer, e apiv1.DropEffect) {
	fmt.Fprintf(w, "%s matches %d series of %s.\n", e.Selector, e.Series, Count(e.Metrics, "metric"))
	if e.ChangedCount == 0 {
		fmt.Fprintf(w, "No rule or declared dashboard reads them, nor has any query since %s.\n", local(e.QueriesSince))
		return
	}
	t := newTable(w)
	t.row("\nCHANGES\tKIND\tNAME\tQUERY")
	for _, c := range e.Changed {
		when := "now"
		if c.Later {
			when = "if such series come"
		}
		if c.Via != "" {
			when += ", through " + printable(c.Via)
		}
		t.row("%s\t%s", when, readerCells(c.Reader))
	}
	t.Flush()
	if more := e.ChangedCount - len(e.Changed); more > 0 {
		fmt.Fprintf(w, "and %d more.\n", more)
	}
}

// Drops writes the selectors whose series are not taken.
func Drops(w io.Writer, drops []apiv1.Drop) {
	if len(drops) == 0 {
		fmt.Fprintln(w, "Nothing is being dropped.")
	}
	for _, d := range drops {
		fmt.Fprintf(w, "%s is dropped since %s.\n", d.Selector, local(d.Since))
	}
}
