package render

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"vouch/internal/wire/apiv1"
)

// Queries writes those that are running, slow or refused, and the costliest rules.
func Queries(w io.Writer, all apiv1.Queries) {
	logged(w, "running", all.Running)
	logged(w, "slow", all.Slow)
	logged(w, "refused", all.Refused)
	t := newTable(w)
	defer t.Flush()
	if len(all.CostlyRules) > 0 {
		t.row("COSTLIEST RULES\tFILE\tTOOK\tEVERY")
	}
	for _, r := range all.CostlyRules {
		t.row("%s\t%s\t%s\t%s", printable(r.Name), printable(r.File), took(r.Seconds), took(r.Interval))
	}
}

func logged(w io.Writer, kind string, queries []apiv1.LoggedQuery) {
	if len(queries) == 0 {
		fmt.Fprintf(w, "There is no %s query.\n\n", kind)
		return
	}
	t := newTable(w)
	defer t.Flush()
	t.row("%s\tSERVER\tTOOK\tRAW SAMPLES\tCALLER\tQUERY", strings.ToUpper(kind))
	for _, q := range queries {
		text := fmt.Sprintf("%.200s", printable(q.Expr))
		if q.Refused != "" {
			text += fmt.Sprintf("  (%s: %.200s)", q.Refused, q.Error)
		}
		t.row("%s\t%s\t%s\t%d\t%s\t%s", q.Began.Local().Format("Jan 2 15:04:05"), q.Server, took(q.Seconds), q.Samples, q.Caller, text)
	}
	t.row("")
}

// Refusals warns of the queries that were refused in the last minute, if any were.
func Refusals(w io.Writer, byReason map[string]int) {
	var counts []string
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		counts = append(counts, fmt.Sprintf("%d as %s", byReason[reason], reason))
	}
	if counts != nil {
		fmt.Fprintf(w, "Warning: queries were refused in the last minute, %s; see `vouch queries`.\n", strings.Join(counts, ", "))
	}
}

func took(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Microsecond)
}

// printable puts somebody else's text on one line, with nothing that a terminal would obey.
func printable(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }), " ")
}
