package certificate

import (
	"fmt"
	"math"
	"strings"
)

// namedInWarning is as many producers as fit in a Grafana tooltip.
const namedInWarning = 5

// Warning says in one sentence who is absent and what is withheld, or is "" if nothing is.
func (c *Certificate) Warning() string {
	var parts []string
	if p := c.Producers; p.AbsentCount > 0 {
		var names []string
		for _, a := range p.Absent[:min(len(p.Absent), namedInWarning)] {
			names = append(names, a.Name())
		}
		if p.AbsentCount > len(names) {
			names = append(names, "...")
		}
		parts = append(parts, fmt.Sprintf("%s absent (%s%s)", count(p.AbsentCount, "producer"), strings.Join(names, ", "), c.Advice()))
	}
	if c.WithheldCount > 0 {
		parts = append(parts, count(c.WithheldCount, "group")+" withheld for lack of coverage")
	}
	if parts == nil {
		return ""
	}
	advice := "; the certificate says which samples are missing."
	if c.WithheldCount > 0 {
		advice = "; the certificate says which, and min_coverage=0 shows what there is."
	}
	return "Vouch: " + strings.Join(parts, ", and ") + advice
}

// Advice is a clause to add to a sentence, on how to end the first conflict. It is "" if there is none.
func (c *Certificate) Advice() string {
	absent := c.Producers.Absent
	for _, a := range absent[:min(len(absent), namedInWarning)] {
		if a.Advice != "" {
			return fmt.Sprintf("; for %q, %s", a.ID, a.Advice)
		}
	}
	return ""
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun + " is"
	}
	return fmt.Sprintf("%d %ss are", n, noun)
}

// Info says in one sentence where the answer came from and how fresh it is.
func (c *Certificate) Info() string {
	source, within := "summaries", ""
	if c.Source == Exact {
		source = "exact data"
	}
	if c.Error.Kind != None {
		within = fmt.Sprintf(" with a %s error of at most %.2g%%", c.Error.Kind, 100*c.Error.Bound)
	}
	if c.Error.Confidence < 1 {
		within += fmt.Sprintf(" (confidence %.6g)", c.Error.Confidence)
	}
	state := "complete"
	if c.Certified != nil && !*c.Certified {
		state = "unconfirmed"
	}
	return "Vouch: answered from " + source + within + ", " + state + " up to the watermark " + clock(int64(math.Round(c.Watermark*1000))) + "."
}
