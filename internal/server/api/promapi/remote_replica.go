package promapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/sendername"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
)

// A Prometheus adds its replica label to each query, and merges the reply with its own samples. So it must get just what it has sent,
// under the labels that it had: another replica's samples, or another shard's hosts, would count twice in its rules.

// A readSelection is a part of what a query asks for.
type readSelection struct {
	matchers []*labels.Matcher
	bySender bool // in place of the replica labels, which a gateway has left out
	span     storage.SelectHints
	query    int // its place in the request
}

// selectionsOf returns a query's own matchers, and if it asks for a replica, those for what that has sent.
func selectionsOf(ctx context.Context, q *prompb.Query, replicaLabels []string) ([]readSelection, error) {
	asked, err := matchersOf(ctx, q)
	if err != nil {
		return nil, err
	}
	if replicaLabels == nil {
		replicaLabels = batch.DefaultReplicaLabels
	}
	var sender string
	sent := slices.SortedFunc(slices.Values(asked), func(a, b *labels.Matcher) int { return cmp.Compare(a.Name, b.Name) })
	for i, m := range sent {
		if m.Type == labels.MatchEqual && slices.Contains(replicaLabels, m.Name) {
			sender = batch.JoinReplicas(sender, m.Value)
			sent[i] = labels.MustNewMatcher(labels.MatchEqual, m.Name, "")
		}
	}
	all := []readSelection{{matchers: asked}}
	if sender != "" {
		sent = append(sent, labels.MustNewMatcher(labels.MatchEqual, engine.SenderLabel, sendername.OfReplica(sender)))
		all = append(all, readSelection{matchers: team.Of(ctx).Narrow(sent), bySender: true}) // One of the team's may have been replaced.
	}
	return all, nil
}

// hasAdded reports whether one of a series' labels is Vouch's, and not of the replica that reads it back.
func (s readSelection) hasAdded(name string, series labels.Labels) bool {
	isOurs := name == engine.SenderLabel || name == batch.SenderShardLabel && !series.Has(model.InstanceLabel)
	return s.bySender && isOurs // If the shard's label is an external one of its own, it would drop that anyway.
}
