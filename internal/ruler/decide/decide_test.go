package decide

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

const now = 600_000

var (
	series = labels.FromStrings("depot", "a")
	names  = map[reading.Kind]string{reading.CarriedOn: "carried", reading.Unreachable: "unreachable", reading.LeftOut: "left-out",
		reading.Survivors: "survivors", reading.Fuller: "fuller", reading.Emptied: "emptied"}
)

// outcomeOf decides one series. The words say in which readings it is a result, and what else is the case.
func outcomeOf(words string) string {
	is := func(word string) bool { return slices.Contains(strings.Fields(words), word) }
	away := reading.Lack{Series: labels.FromStrings("instance", "h", "depot", "a"), Since: now - 60_000}
	if is("just-went") {
		away.Since = now - 30_000
	} else if is("other-depot") {
		away.Series = labels.FromStrings("instance", "h", "depot", "b")
	}
	view := func(name string) *View {
		v := &View{Away: []reading.Lack{away}, OneWindow: true}
		if is("all-back") {
			v.Away = nil
		}
		if is(name) {
			v.Results = promql.Vector{{Metric: series}}
		}
		return v
	}
	q := Question{Step: now, Interval: 15_000, Policy: rule.Auto, ProducerLabel: "instance", Alerts: []alert.Alert{{Instance: alert.Instance{Series: series}}}}
	if is("hold") {
		q.Policy = rule.Hold
	} else if is("no-alert") {
		q.Alerts = nil
	}
	if is("firing") {
		q.Alerts[0].FiredAt = now - 30_000
	}
	if is("was-true") {
		q.Alerts[0].TrueSince = now - 30_000
	}
	q.Read = func(r reading.Reading, at int64) (*View, error) {
		if is("overload") {
			return nil, errors.New("overloaded")
		} else if at != now {
			return view("before"), nil
		}
		return view(names[r.Kind]), nil
	}
	gone := view("gone")
	switch {
	case is("half"):
		gone.Short = coverage.NewIndex([]coverage.Withheld{{Coverage: 0.5}})
	case is("nobody"):
		gone.Short = coverage.NewIndex([]coverage.Withheld{{}})
	case is("lost"):
		gone.Unknown = coverage.NewIndex([]coverage.Withheld{{}})
	}
	switch o, err := Step(q, gone); {
	case err != nil:
		return "waits"
	case len(o.True) > 0:
		return "true"
	case o.Unknown.Has(series):
		return "unknown"
	}
	return "false"
}

func TestThePolicy(t *testing.T) {
	for words, want := range map[string]string{
		"gone carried":        "true",
		"":                    "false",
		"gone":                "unknown",
		"carried unreachable": "unknown",
		"gone all-back":       "false",
		"gone overload":       "waits",
		"overload":            "waits",
		"overload no-alert":   "false",

		"gone unreachable left-out": "true",
		"gone unreachable":          "unknown",
		"carried":                   "false",

		"gone survivors":             "true",
		"gone survivors before":      "unknown",
		"gone survivors just-went":   "unknown",
		"gone survivors other-depot": "unknown",
		"gone survivors hold":        "unknown",

		"nobody":                           "unknown",
		"half":                             "false",
		"half gone carried left-out":       "true",
		"half gone carried left-out hold":  "unknown",
		"half gone carried fuller":         "true",
		"half gone carried fuller emptied": "unknown",

		"half gone overload firing was-true": "true",
		"half gone overload was-true":        "waits",
		"half gone overload firing":          "waits",
		"half overload firing was-true":      "waits",
		"gone overload firing was-true":      "waits",

		"lost":                             "unknown",
		"lost gone carried fuller":         "true",
		"lost gone carried fuller emptied": "unknown",
	} {
		if got := outcomeOf(words); got != want {
			t.Errorf("%q is %s, want %s", words, got, want)
		}
	}
}

// This is why such an alert takes no further reading if it was true at the last step.
func TestNoReadingEndsAnAlertThatIsTrueOfWhatIsLeftOfItsGroup(t *testing.T) {
	all := []string{"gone firing half", "gone firing nobody"}
	for word := range strings.FieldsSeq("carried unreachable left-out survivors before fuller emptied all-back just-went other-depot hold") {
		for _, words := range all {
			all = append(all, words+" "+word)
		}
	}
	for _, words := range all {
		if outcomeOf(words) == "false" {
			t.Errorf("%q resolves", words)
		}
	}
}
