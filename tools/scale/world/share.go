package world

import (
	"fmt"
	"iter"
)

// A Share is one machine's part of the hosts or the dashboards.
type Share struct{ Index, Count int }

// All is the share of a machine that works alone.
var All = Share{0, 1}

// Of yields the share's run of the numbers under n.
func (s Share) Of(n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := n * s.Index / s.Count; i < n*(s.Index+1)/s.Count && yield(i); i++ {
		}
	}
}

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Set makes a Share a flag.
func (s *Share) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Count); err != nil || s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("%q is not a share such as 0/40, which is the first of forty", text)
	}
	return nil
}
