package certificate

import (
	"fmt"
	"math"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// namedInWarning is as many producers as fit in a Grafana tooltip.
const namedInWarning = 5

// A Group is most of the producers that an answer names, and the label that tells them from the complete ones.
type Group struct {
	labels.Label
	Count  int
	State  string // "missing" if theirs differ
	Since  int64  // when the last of them went, in Unix milliseconds; 0 if that is not known
	All    bool   // it is certain that no complete producer has the label
	Others bool   // there are complete producers
}

// Matcher compares with the group's label, in PromQL.
func (g *Group) Matcher(how labels.MatchType) string {
	return (&labels.Matcher{Type: how, Name: g.Name, Value: g.Value}).String()
}

// Names lists the first few absent producers.
func (c *Certificate) Names() string {
	var names []string
	for _, a := range c.Producers.Absent[:min(len(c.Producers.Absent), namedInWarning)] {
		names = append(names, a.Name())
	}
	if c.Producers.AbsentCount > len(names) {
		names = append(names, "...")
	}
	return strings.Join(names, ", ")
}

// Warning says in one sentence who is absent and what is withheld, or is "" if nothing is. The group may be nil.
func (c *Certificate) Warning(g *Group) string {
	var parts []string
	if absent := c.Producers.AbsentCount; absent > 0 {
		shared := ""
		if g != nil && g.Count == absent {
			shared = ", all with " + g.Matcher(labels.MatchEqual)
		} else if g != nil {
			shared = fmt.Sprintf(", %d of them with %s", g.Count, g.Matcher(labels.MatchEqual))
		}
		parts = append(parts, fmt.Sprintf("%s absent%s (%s%s)", count(absent, "producer"), shared, c.Names(), c.Advice()))
	}
	if c.WithheldCount > 0 {
		parts = append(parts, count(c.WithheldCount, "group")+" withheld for lack of coverage")
	}
	if parts == nil {
		return ""
	}
	advice := "; the certificate says which samples are missing."
	if c.WithheldCount > 0 {
		advice = "; the certificate says which, and the comment `# min_coverage=0` shows what there is."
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
	source := "summaries"
	within := ""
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
