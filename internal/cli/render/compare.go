package render

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"vouch/internal/cli/compare"
)

// Comparison writes a line for each panel, rule and episode, and the first of each one's differences and notes.
func Comparison(w io.Writer, r compare.Report) {
	const most, indent = 3, "           "
	more := func(count int, noun string) {
		if count > most {
			fmt.Fprintf(w, "%sand %s, which --json lists\n", indent, Count(count-most, "more "+noun))
		}
	}
	empty := 0
	for i, it := range r.Items {
		if i == 0 || it.File != r.Items[i-1].File {
			fmt.Fprintln(w, it.File)
		}
		size := Count(it.Points, "point")
		if it.Kind == "alert" {
			size = Count(len(it.Episodes), "episode")
		}
		if it.Verdict == compare.Same && it.Points == 0 {
			empty++
		}
		fmt.Fprintf(w, "%-10s %s %q, %s\n", loud(it.Verdict), it.Kind, it.Name, size)
		for _, d := range it.Differences[:min(len(it.Differences), most)] {
			fmt.Fprintf(w, "%s%s of %.200s\n", indent, d.Series, strings.Join(strings.Fields(d.Query), " "))
			fmt.Fprintf(w, "%s  %s from %s to %s; the first is %.100s in Prometheus and %.100s in Vouch\n",
				indent, Count(d.Points, "point"), local(d.From.Time()), local(d.To.Time()), d.Prometheus, d.Vouch)
		}
		more(len(it.Differences), "difference")
		for _, e := range it.Episodes {
			if slices.Equal(e.Prometheus, e.Vouch) {
				fmt.Fprintf(w, "%-10s   %s fires %s\n", loud(e.Verdict), e.Series, firings(e.Vouch))
			} else {
				fmt.Fprintf(w, "%-10s   %s fires in Prometheus %s, and in Vouch %s\n", loud(e.Verdict), e.Series, firings(e.Prometheus), firings(e.Vouch))
			}
		}
		for _, note := range it.Notes[:min(len(it.Notes), most)] {
			fmt.Fprintln(w, indent+note)
		}
		more(len(it.Notes), "note")
	}
	fmt.Fprintf(w, "\nOf %d panels and rules up to %s: %d the same, %d different, %d withheld, %d failed.\n",
		len(r.Items), local(r.Time.Time()), r.Counts[compare.Same], r.Counts[compare.Different], r.Counts[compare.Withheld], r.Counts[compare.Failed])
	if empty > 0 {
		fmt.Fprintf(w, "Of those that are the same, %d had no result on either side.\n", empty)
	}
	if len(r.Skipped) > 0 {
		fmt.Fprintf(w, "Skipped %s.\n", Count(len(r.Skipped), "query"))
	}
	for _, note := range r.Notes {
		fmt.Fprintln(w, note)
	}
}

// loud has the verdicts that fail the command stand out.
func loud(v compare.Verdict) string {
	if v == compare.Different || v == compare.Failed {
		return strings.ToUpper(string(v))
	}
	return string(v)
}

func firings(all []compare.Firing) string {
	if len(all) == 0 {
		return "never"
	}
	text := fmt.Sprintf("from %s to %s", local(all[0].From.Time()), local(all[len(all)-1].To.Time()))
	if len(all) > 1 {
		text += " with " + Count(len(all)-1, "break")
	}
	return text
}
