package browser_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestTheClusterTabShowsLimitsBeforeAndAfterTheyRefuse(t *testing.T) {
	t.Parallel()
	b := newTab(t)
	c, disks := harness.UpOnDisks(t, 64, "--shards", "2")
	_, err := c.Vouch("teams", "set", "search", `{team="search"}`, "--max-series", "10")
	harness.Must(t, err)
	push := func(series int) error {
		var samples []harness.Sample
		for i := range series {
			samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "x", "instance", "a", "team", "search", "n", fmt.Sprint(i)), T: time.Now().UnixMilli()})
		}
		return harness.Write(t.Context(), c.Push[0], samples...)
	}
	b.open(c.Query[0] + "/#/cluster")
	b.expect(".card", "of 64 MiB", "search", "0 of 10")

	harness.Eventually(t, func() error { return push(9) })
	disks[2].Fill(6)
	b.expect(".notice.warn", "Team search uses 9 of its 10 series", "The disk of server-2 is 9")
	b.expect(".headline.warn")
	b.screenshot("cluster-limits-near")

	harness.Eventually(t, func() error {
		_ = push(20) // The page is to tell of the refusal.
		return b.shows(".headline.bad", "Samples were refused", "team search has 10 series")
	})

	harness.Eventually(t, func() error {
		counts, err := b.texts("tr:has(.use) td:last-child")
		if !slices.ContainsFunc(counts, regexp.MustCompile(`^[1-9][0-9,]*$`).MatchString) {
			return fmt.Errorf("the team's refused samples are not among %q: %w", counts, err)
		}
		return nil
	})

	for _, d := range disks {
		d.Fill(0)
	}
	b.expect(".headline.bad", "The disk is full on 3 servers")
	b.expect(".badge.bad", "disk full")
	b.screenshot("cluster-disks-full")
	b.click(".headline a", "What to do")
	b.expect("main", "VouchDiskFull A server has no room")
}
