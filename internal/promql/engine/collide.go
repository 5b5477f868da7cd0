package engine

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/function"
)

// Prometheus's engine tells series and groups apart by an unkeyed 64-bit hash, and a sender can
// choose labels that have the hash of another host's. The engine would then show one's values under
// the other's name. So before it runs, we follow the labels through the expression. If two different
// sets would meet with one hash, the engine is given every label value behind a secret prefix, which
// changes the hashes and nothing else, and the prefix is taken off its result.

var salt = rand.Text()

// separateHashes reports whether it has salted the placeholders. It fails if they need that, and the
// expression reads or makes label values, whose meaning the salt would change.
func separateHashes(expr parser.Expr) (salted bool, err error) {
	if _, err = distinctHashes(expr); err == nil || !addSalt(expr) {
		return false, err
	}
	_, err = distinctHashes(expr)
	return true, err
}

func addSalt(expr parser.Expr) (ok bool) {
	switch n := expr.(type) {
	case *parser.VectorSelector:
		for i, s := range n.Series {
			n.Series[i] = &storage.SeriesEntry{Lset: mapValues(s.Labels(), func(v string) string { return salt + v }), SampleIteratorFn: s.Iterator}
		}
		return n.Series != nil
	case *parser.Call:
		ok = !function.ReadsLabels.In(n)
	case *parser.AggregateExpr:
		ok = n.Op != parser.COUNT_VALUES && n.Op != parser.LIMIT_RATIO
	default:
		ok = true
	}
	EachChild(expr, func(child *parser.Expr) { ok = ok && addSalt(*child) })
	return ok
}

func removeSalt(v parser.Value) {
	plain := func(v string) string { return strings.TrimPrefix(v, salt) }
	switch v := v.(type) {
	case promql.Vector:
		for i := range v {
			v[i].Metric = mapValues(v[i].Metric, plain)
		}
	case promql.Matrix:
		for i := range v {
			v[i].Metric = mapValues(v[i].Metric, plain)
		}
	}
}

// mapValues leaves alone the labels that have a meaning to the engine.
func mapValues(set labels.Labels, change func(string) string) labels.Labels {
	b := labels.NewBuilder(set)
	set.Range(func(l labels.Label) {
		if l.Name != labels.BucketLabel && !schema.IsMetadataLabel(l.Name) {
			b.Set(l.Name, change(l.Value))
		}
	})
	return b.Labels()
}

// distinctHashes returns the label sets that an expression, whose placeholders are filled, can give.
// It cannot foresee those that the engine selects itself, or makes from values or regular expressions.
func distinctHashes(expr parser.Expr) (sets []labels.Labels, err error) {
	if selector, ok := expr.(*parser.VectorSelector); ok {
		for _, s := range selector.Series {
			sets = append(sets, s.Labels())
		}
		return sets, nil
	}
	EachChild(expr, func(child *parser.Expr) {
		if err == nil {
			var more []labels.Labels
			more, err = distinctHashes(*child)
			sets = append(sets, more...)
		}
	})
	if err != nil || len(sets) < 2 {
		return sets, err
	}
	switch n := expr.(type) {
	case *parser.AggregateExpr:
		return groupedSets(n, sets)
	case *parser.BinaryExpr:
		if m := n.VectorMatching; m != nil && m.Card == parser.CardOneToOne && len(m.MatchingLabels) > 0 {
			sets = mapSets(sets, func(l labels.Labels) labels.Labels { return l.MatchLabels(m.On, m.MatchingLabels...) })
		}
	case *parser.Call:
		if function.MergesBuckets.In(n) {
			sets = mapSets(sets, func(l labels.Labels) labels.Labels { return l.MatchLabels(false, labels.BucketLabel) })
		}
	case *parser.UnaryExpr:
	default:
		return sets, nil
	}
	// Some operators keep the metric's name, and others drop it.
	if slices.ContainsFunc(sets, func(l labels.Labels) bool { return l.Has("__name__") }) {
		sets = append(sets, mapSets(slices.Clone(sets), DropName)...)
	}
	return withoutRepeats(sets, labels.Labels.Hash)
}

func groupedSets(agg *parser.AggregateExpr, members []labels.Labels) ([]labels.Labels, error) {
	names := slices.Sorted(slices.Values(agg.Grouping))
	buffer := make([]byte, 0, 256)
	groups := mapSets(slices.Clone(members), func(l labels.Labels) labels.Labels { return l.MatchLabels(!agg.Without, names...) })
	groups, err := withoutRepeats(groups, func(l labels.Labels) uint64 {
		hash, _ := l.HashForLabels(buffer, names...) // The engine's key for a group differs from Labels.Hash.
		if agg.Without {
			hash, _ = l.HashWithoutLabels(buffer)
		}
		return hash
	})
	if agg.Op == parser.TOPK || agg.Op == parser.BOTTOMK || agg.Op == parser.LIMITK || agg.Op == parser.LIMIT_RATIO {
		groups = members
	}
	if err != nil {
		return nil, err
	}
	return withoutRepeats(groups, labels.Labels.Hash)
}

func mapSets(sets []labels.Labels, change func(labels.Labels) labels.Labels) []labels.Labels {
	for i, l := range sets {
		sets[i] = change(l)
	}
	return sets
}

func withoutRepeats(sets []labels.Labels, hash func(labels.Labels) uint64) ([]labels.Labels, error) {
	seen := make(map[uint64]int, len(sets))
	kept := sets[:0]
	for _, l := range sets {
		key := hash(l)
		if i, ok := seen[key]; !ok {
			seen[key], kept = len(kept), append(kept, l)
		} else if !labels.Equal(kept[i], l) {
			return nil, fmt.Errorf("%s and %s have the same hash, so one could pass for the other; a sender has probably chosen its labels for that, so retire it or leave it out of the query", kept[i], l)
		}
	}
	return kept, nil
}
