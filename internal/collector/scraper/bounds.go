package scraper

import (
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A Prometheus 2 keeps le="1" as its target spells it, and a Prometheus 3 writes le="1.0". So it is with a quantile. While the servers
// of a federated pair differ in that, the two are one series. It is saved as the target spells it, which is what rules and panels
// select until the last server has been upgraded.

// A spelling is a series as its target spells it, which some server has given lately.
type spelling struct {
	labels labels.Labels
	until  int64 // It outlasts a restart of that server.
}

// normalized returns a series as Prometheus 3 spells it.
func normalized(series labels.Labels) labels.Labels {
	for _, name := range [...]string{model.BucketLabel, model.QuantileLabel} {
		text := series.Get(name)
		if text == "" {
			continue
		}
		bound, err := strconv.ParseFloat(text, 64)
		if normal := labels.FormatOpenMetricsFloat(bound); err == nil && normal != text {
			series = labels.NewBuilder(series).Set(name, normal).Labels()
		}
	}
	return series
}

// spellingsOf returns those that an earlier run has saved.
func spellingsOf(targets []*target, now int64) map[labels.Labels]spelling {
	found := map[labels.Labels]spelling{}
	for _, t := range targets {
		for series := range t.series {
			if normal := normalized(series); normal != series {
				found[normal] = spelling{series, now + lookback}
			}
		}
	}
	return found
}

// respell gives one spelling to what a target's last scrape has found. A server that has just been upgraded gives both, of which only the newer counts.
func (l *leaders) respell(t *target, offered []replicated) []replicated {
	type key struct {
		normal  labels.Labels
		replica string
	}
	normals, given := make([]labels.Labels, len(offered)), make([]labels.Labels, len(offered))
	for n, s := range offered {
		normals[n], given[n] = normalized(s.Labels), s.Labels
		if normals[n] != s.Labels {
			l.spellings[normals[n]] = spelling{s.Labels, t.last + lookback}
		}
	}
	newest := map[key]int{}
	for n, s := range offered {
		own, differs := l.spellings[normals[n]]
		if !differs {
			continue
		}
		k := key{normals[n], s.replica}
		switch first, met := newest[k]; {
		case !met:
			newest[k], offered[n].Labels = n, l.inUse(t, own, k.normal)
		case offered[first].T == s.T: // One scrape has had both, so they are two series.
			offered[first].Labels = given[first]
		case offered[first].T < s.T:
			s.Labels = offered[first].Labels
			offered[first] = s
			fallthrough
		default:
			offered[n].Labels = labels.EmptyLabels()
		}
	}
	return slices.DeleteFunc(offered, func(s replicated) bool { return s.Labels.IsEmpty() })
}

// inUse returns the spelling to save. Only the target that answers for a series changes that, so that one scrape ends the old and begins the new.
func (l *leaders) inUse(t *target, own spelling, normal labels.Labels) labels.Labels {
	wanted, other := own.labels, normal
	if t.last > own.until {
		wanted, other = other, wanted
	}
	if present, led := l.bySeries[other]; led && present.giver != t && t.last <= present.until {
		return other
	}
	if former := t.series[other]; former != nil { // See giveWay.
		former.becomes = wanted
	}
	delete(l.bySeries, other)
	return wanted
}
