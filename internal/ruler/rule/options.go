package rule

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

// A rule's options are annotations, so that Prometheus can still load its file.
const (
	WhenPartialOption  = "vouch_when_partial"
	MaxStalenessOption = "vouch_max_staleness"
)

// A Policy is what an alerting rule does with the groups that lack too many producers.
type Policy string

// The policies.
const (
	Auto Policy = "auto" // it decides what the missing producers cannot explain
	Hold Policy = "hold" // its alerts keep their state
	Fire Policy = "fire" // it decides on the samples that there are, as Prometheus does
)

// WhenPartial returns the rule's policy.
func (s *Spec) WhenPartial() Policy {
	return cmp.Or(Policy(s.Annotations.Get(WhenPartialOption)), Auto)
}

// MaxStaleness returns the rule's own bound, or 0.
func (s *Spec) MaxStaleness() time.Duration {
	text := s.Annotations.Get(MaxStalenessOption)
	if text == "" {
		return 0
	}
	d, _ := model.ParseDuration(text) // It has been checked.
	return time.Duration(d)
}

func (s *Spec) checkOptions() error {
	if p := s.WhenPartial(); p != Auto && p != Hold && p != Fire {
		return fmt.Errorf("%s is %q; it must be auto, hold or fire", WhenPartialOption, p)
	}
	if s.Annotations.Has(MaxStalenessOption) && s.MaxStaleness() == 0 {
		return fmt.Errorf("%s must be a duration such as 5m", MaxStalenessOption)
	}
	return nil
}

// RetentionOption is a label, since Prometheus allows a recording rule no annotations. The rule's series do not get it.
const RetentionOption = "vouch_retention"

// takeRetention removes the option from a rule's labels. It returns 0 if there is none.
func takeRetention(labels map[string]string) (int64, error) {
	text, set := labels[RetentionOption]
	delete(labels, RetentionOption)
	d, err := model.ParseDuration(text)
	if set && (err != nil || d == 0) {
		return 0, fmt.Errorf("%s must be a duration such as 400d", RetentionOption)
	}
	return millis(d), nil
}
