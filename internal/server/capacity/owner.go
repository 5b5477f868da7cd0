package capacity

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// ownerLabels say whose a series is, with no settings. The metric's name counts only where there is no job.
var ownerLabels = [...]string{model.MetricNameLabel, model.JobLabel, "namespace", "team", "service", "app"}

const metricPlace, jobPlace = 0, 1

// An owner is the values of ownerLabels.
type owner [len(ownerLabels)]string

// with returns the owner with those of its values that some labels give.
func (o owner) with(some labels.Labels) owner {
	some.Range(func(l labels.Label) {
		if i := slices.Index(ownerLabels[:], l.Name); i >= 0 {
			o[i] = l.Value
		}
	})
	if o[jobPlace] != "" {
		o[metricPlace] = ""
	}
	return o
}

// selector matches exactly the owner's series.
func (o owner) selector() string {
	return o.format(func(i int) bool { return i != metricPlace || o[jobPlace] == "" })
}

// String is for people, and leaves out the labels that the owner lacks.
func (o owner) String() string {
	return o.format(func(i int) bool { return o[i] != "" })
}

func (o owner) format(wanted func(place int) bool) string {
	var matchers []string
	for i, name := range ownerLabels {
		if wanted(i) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, o[i]).String())
		}
	}
	return "{" + strings.Join(matchers, ",") + "}"
}
