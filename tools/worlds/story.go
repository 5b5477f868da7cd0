package worlds

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"vouch/tools/worlds/world"
)

// Story tells what happened in a world, from just before its scripts began. A series with a ' has the further label.
func Story(w world.World, r *world.Record) string {
	var text strings.Builder
	_, longest := w.Intervals()
	from := w.Begin() - longest

	text.WriteString("The turns (o ok, f fails, d down, r removed, l relabelled, g relabelled and fails, e without x, u unsent, p x unsent, q up unsent):\n")
	for i, s := range w.Senders {
		fmt.Fprintf(&text, "  %s, %s:", world.Name(i), s.Kind)
		for _, turn := range w.Turns(i) {
			if from <= turn.T && turn.T <= w.Settled()+longest {
				fmt.Fprintf(&text, " %c@%d", turn.Act, turn.T)
			}
		}
		text.WriteString(" ...\n")
	}

	text.WriteString("As time goes by:\n")
	for now := from; now <= w.Horizon()+10; now++ {
		for _, d := range r.Deliveries {
			if d.Now == now {
				fmt.Fprintf(&text, "  %4d  %s sends %v %s\n", now, world.Name(d.Sender), d.Samples, d.Refusal)
			}
		}
		if answers := tell(r.Live, func(a world.Answer) bool { return a.Now == now }); answers != "" {
			fmt.Fprintf(&text, "  %4d      %s\n", now, answers)
		}
	}

	fmt.Fprintf(&text, "Asked at %d:\n", w.End())
	for at := range w.Horizon() + 1 {
		if answers := tell(r.History, func(a world.Answer) bool { return a.At == at }); answers != "" {
			fmt.Fprintf(&text, "  %s\n", answers)
		}
	}
	early := func(s world.Sample) bool { return s.T < from }
	fmt.Fprintf(&text, "Published: %v\n", slices.DeleteFunc(slices.Clone(r.Published), early))
	for _, name := range slices.Sorted(maps.Keys(r.Lanes)) {
		fmt.Fprintf(&text, "Lane %q: %v\n", name, r.Lanes[name])
	}
	return text.String()
}

func tell(answers []world.Answer, chosen func(world.Answer) bool) string {
	var line strings.Builder
	for _, a := range answers {
		if chosen(a) {
			fmt.Fprintf(&line, "%-56s", fmt.Sprintf("%s at %d is %v, %s ", a.Metric, a.At, a.Samples, cmp.Or(a.Caveat, "clean")))
		}
	}
	return strings.TrimSpace(line.String())
}
