package query

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/apiv1"
)

// A LeftOut is some sent samples that a selection lacks, since the cluster makes series of that name itself.
type LeftOut struct {
	apiv1.Gap
	IsSureCopy bool // of a result that the selection has, or the ALERTS of one of its rules
}

// leftOutOf lists those of a selector. Its view may be nil. It keeps no turn.
func (s *Selection) leftOutOf(ctx context.Context, view *recording.View, matchers []*labels.Matcher, times tile.Span) ([]LeftOut, error) {
	ctx, done := s.fixed.Metered(ctx)
	defer done()
	saved, err := s.fixed.lookup(ctx, [][]*labels.Matcher{matchers}, nil, nil, s)
	if err != nil {
		return nil, err
	}
	all, err := s.sentAlertsIn(ctx, saved, matchers, times)
	if err != nil || !view.MayCutCopies() {
		return all, err
	}
	copies, err := view.Copies(ctx, saved, matchers, times)
	for _, c := range copies {
		all = append(all, LeftOut{apiv1.Gap{From: c.From, To: c.To, Why: fmt.Sprintf("samples that were sent as %s %s", c.Labels, recording.CopyAdvice)}, c.IsSure})
	}
	return all, err
}

// sentAlertsIn lists the sent ALERTS whose place the cluster's own take.
func (s *Selection) sentAlertsIn(ctx context.Context, saved storage.Queryable, matchers []*labels.Matcher, times tile.Span) (all []LeftOut, _ error) {
	alerts := ownseries.AlertsByPattern(matchers)
	if ownseries.SelectsBuiltin(matchers) {
		alerts = matchers
	}
	if alerts == nil || s.fixed.derived == nil {
		return nil, nil
	}
	own, err := s.fixed.alertsOf(s, matchers)
	if err != nil {
		return nil, err
	}
	q, err := saved.Querier(times.From, times.To)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	ours, set := own.AlertNames(), q.Select(ctx, true, nil, alerts...)
	for set.Next() {
		it := set.At().Iterator(nil)
		if ours.Has(set.At().Labels()) && it.Seek(times.From) != chunkenc.ValNone && it.AtT() <= times.To {
			gap := apiv1.Gap{From: it.AtT(), To: it.AtT(), Why: unseenOwnText(set.At().Labels().String())}
			for it.Next() != chunkenc.ValNone && it.AtT() <= times.To {
				gap.To = it.AtT()
			}
			all = append(all, LeftOut{gap, true})
		}
		if it.Err() != nil {
			return nil, it.Err()
		}
	}
	return all, set.Err()
}
