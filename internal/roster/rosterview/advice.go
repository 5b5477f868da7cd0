package rosterview

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

const InfoName = batch.InfoName

var infoMetric = absence.MetricHash(InfoName)

// Advice says how to end the absentee's latest conflict. It is empty if it has none.
func (a *Absentee) Advice() string {
	var latest *Absence
	for _, m := range a.Missing {
		if m.Of != nil && m.Of.Reason == absence.Conflict && (latest == nil || m.Of.To > latest.To) {
			latest = m.Of
		}
	}
	if latest == nil {
		return ""
	}
	const mostNamed = 3
	if names := a.wholeProducer().differingAttributes(a.labelsOf(latest).Get(model.JobLabel), latest.Span); names != nil {
		return "several OTLP resources write the same series; give gateways --otlp-promote with " + strings.Join(names[:min(len(names), mostNamed)], " or ")
	} else if batch.IsLoopback(a.ID) {
		return "several hosts send targets of this name; give each target its host's name as its instance"
	}
	return "several senders write the same series; give them a label or a service.instance.id that tells them apart, or a replica label if they are a pair"
}

func (c *Catalog) wholeProducer() *Catalog {
	if whole := c.Base().whole; whole != nil {
		return whole
	}
	return c
}

// differingAttributes returns the labels in which a job's series of target_info differed in a span. Those with the most values come first.
func (c *Catalog) differingAttributes(job string, span batch.Span) (names []string) {
	counts := map[string]map[string]int{}
	resources := 0
	for i, e := range c.entries {
		alive := int64(e.began)*1000 <= span.To && (e.active() || int64(e.ended)*1000 > span.From)
		if e.metric != infoMetric || !alive || job != "" && c.names.At(i).Get(model.JobLabel) != job {
			continue
		}
		resources++
		c.names.Shapes()[i].Range(func(l labels.Label) {
			if counts[l.Name] == nil {
				counts[l.Name] = map[string]int{}
			}
			counts[l.Name][l.Value]++
		})
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if !slices.Contains(slices.Collect(maps.Values(counts[name])), resources) {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return len(counts[b]) - len(counts[a]) })
	return names
}
