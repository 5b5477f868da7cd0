// Package member tells apart the sources that share one producer.
//
// Three Kubernetes clusters that each scrape kube-state-metrics:8080 have one value of instance, and twenty Telegraf agents
// have none. Each is a member of its producer, and is missed, named and counted by itself. Shards, tokens and limits go by the producer.
package member

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// Labels names the labels whose values make a member, with commas between them.
type Labels string

// The labels that make a member of any producer, and those that do so too among the series that have no producer label.
const (
	Default      Labels = "cluster"
	DefaultHosts Labels = "host,hostname,host_name"
)

// For returns the labels that make a member of a producer.
func For(producer string, always, hosts Labels) Labels {
	if producer != "" {
		return always
	}
	return always + "," + hosts + "," + batch.SenderShardLabel
}

// teamsFollow comes before the labels that only tell teams apart. Check allows no such name.
const teamsFollow = ";"

// OfTeams returns what to append to a producer's labels so that these, which teams go by, divide it too.
func (m Labels) OfTeams() Labels { return "," + teamsFollow + "," + m }

// sharersFollow is like teamsFollow, but the labels after it divide nothing.
const sharersFollow = "="

// OfSharers is OfTeams for a producer in which only one team has an up. The series of the others are its sharers.
func (m Labels) OfSharers() Labels { return "," + sharersFollow + "," + m }

// Teams returns the labels that either has appended.
func (m Labels) Teams() Labels {
	if i := strings.IndexAny(string(m), teamsFollow+sharersFollow); i >= 0 {
		return m[i+1:]
	}
	return ""
}

// WithoutTeams undoes OfTeams.
func (m Labels) WithoutTeams() Labels {
	own, _, _ := strings.Cut(string(m), teamsFollow)
	return Labels(own)
}

func (m Labels) names(yield func(string) bool) {
	for name := range strings.SplitSeq(string(m), ",") {
		name = strings.TrimSpace(name)
		if name == sharersFollow || name != "" && !yield(name) {
			return
		}
	}
}

// Check says what is wrong with the names.
func (m Labels) Check() error {
	if m.Teams() != "" {
		return fmt.Errorf("%q cannot tell sources apart; give label names with commas between them", m)
	}
	for name := range m.names {
		if !model.UTF8Validation.IsValidLabelName(name) || strings.HasPrefix(name, model.ReservedLabelPrefix) || strings.ContainsAny(name, " =;") {
			return fmt.Errorf("%q cannot tell sources apart; give label names with commas between them", name)
		}
	}
	return nil
}

// Key is the same for the series of one member. It is 0 for those that have none of the labels. A scraped series belongs to
// the member of its up, whatever labels its target has given it.
func (m Labels) Key(series labels.Labels) (key uint64) {
	for name := range m.names {
		if value := series.Get(name); value != "" {
			key += xxhash.Sum64String(value) * (xxhash.Sum64String(name) | 1)
		}
	}
	return key
}

// Of returns the labels that name a series' member.
func (m Labels) Of(series labels.Labels) labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	for name := range m.names {
		b.Set(name, series.Get(name))
	}
	return b.Labels()
}
