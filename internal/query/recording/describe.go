package recording

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/recording/tile"
)

// LostSteps describes, for each name, the steps that were read and can no longer be had.
func (e *Evidence) LostSteps() (all []string) {
	texts := map[tile.Kind]string{
		tile.Lacking: "the archive of %s lacks steps between %s and %s, so points that need those are withheld, or at min_coverage=0 may be missing or wrong",
		tile.Short:   "samples behind the steps of %s between %s and %s have expired, so those steps are withheld, or at min_coverage=0 may be missing or wrong; vouch_retention would keep them",
	}
	lost := map[tile.Note]tile.Span{} // by kind and name
	for _, n := range e.Notes {
		key := tile.Note{Kind: n.Kind, Text: n.Text}
		if was, twice := lost[key]; twice {
			lost[key] = tile.Span{From: min(was.From, n.Since), To: max(was.To, n.Until)}
		} else if texts[n.Kind] != "" {
			lost[key] = tile.Span{From: n.Since, To: n.Until}
		}
	}
	timeText := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	for n, steps := range lost {
		all = append(all, fmt.Sprintf(texts[n.Kind], n.Text, timeText(steps.From), timeText(steps.To)))
	}
	slices.Sort(all)
	return all
}

// Describe says what the value of a view lacks, given the view's evidence. It also returns the marks of the sent series that may be copies.
func (v *View) Describe(e *Evidence) (lacks []string, doubted []labels.Labels) {
	lacks = e.LostSteps()
	for _, n := range slices.Concat(e.Notes, v.Notes()) {
		switch n.Kind {
		case tile.Failed:
			rule, text := v.Quote(n.Note)
			lacks = append(lacks, fmt.Sprintf("the series of the recording rule %s are left out where it fails: %s", rule, text))
		case tile.LeftOut:
			lacks = append(lacks, fmt.Sprintf("samples that were sent as %s %s", n.Text, CopyAdvice))
		case tile.Pinned:
			lacks = append(lacks, fmt.Sprintf("the older steps of %s are read from its archive, as they were certified then, and can no longer be verified", n.Text))
		case tile.Doubted:
			doubted = append(doubted, n.Labels)
		}
	}
	slices.Sort(lacks)
	return slices.Compact(lacks), doubted
}
