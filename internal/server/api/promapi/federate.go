package promapi

import (
	"context"
	"math"
	"net/http"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// federatedBytes is what a series takes on its way into a reply, beside its labels.
const federatedBytes = 1024

// federate gives the newest sample of each series that some selectors match, as of one cut's watermark.
//
// A scraper reads neither warnings nor headers, and its users will add the series up. So the scrape fails just when a query
// would be refused to count them, and otherwise has series of its own that say what a certificate would.
func (a *handler) federate(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	p.Require("match[]")
	options := a.defaults
	options.MaxStaleness = call.Param(&p, "max_staleness", options.MaxStaleness, apiv1.ParseDuration)
	options.MinCoverage = call.Param(&p, "min_coverage", options.MinCoverage, parseShare)
	if c.Unconfirmed {
		p.Reject("unconfirmed", "a scraper would take such samples for certified ones")
	}
	selectors, err := p.AnySelectors(ctx)
	if err != nil {
		return err
	}
	var texts []string
	for _, matchers := range selectors {
		texts = append(texts, rulebook.Selector(engine.ForQuery(matchers)))
	}
	now := a.Clock.Now().UnixMilli()
	counted, err := a.answer(ctx, c, query.Request{
		Expr: "count(" + strings.Join(texts, " or ") + ")", Grid: engine.Grid{Start: now, End: now}, Options: options, Quiet: true, Own: true,
	})
	isIncomplete := err != nil && call.Classify(err).Refused == refusal.Incomplete
	if isIncomplete || (err == nil && counted.Certificate.WithheldCount > 0) {
		return refusal.New(refusal.Incomplete, "too many of these series' producers lack samples (%s); add min_coverage=0 to the scrape's params to get what there is", counted.Certificate.Names())
	} else if err != nil {
		return err
	}

	for i := range selectors {
		selectors[i] = c.Team().Narrow(selectors[i])
	}
	through := min(now, int64(math.Round(counted.Certificate.Watermark*1000)))
	samples, err := newestSamples(ctx, b.Engine, selectors, counted.Certificate.Cut, through, options.MinCoverage)
	if err != nil {
		return err
	}
	format := expfmt.NegotiateAccept(c.R.Header, expfmt.NewFormat(expfmt.TypeProtoDelim), expfmt.NewFormat(expfmt.TypeTextPlain))
	body, err := expose(format, samples, b.Ruler.Global().ExternalLabels, counted)
	if err != nil {
		return err
	}
	c.SetCertificate(&counted.Certificate)
	c.Send(http.StatusOK, []string{string(format)}, body)
	return nil
}

// newestSamples returns what instant selectors would see at a time, with the samples' own timestamps. A series may come twice.
func newestSamples(ctx context.Context, e *query.Engine, selectors [][]*labels.Matcher, cut string, through int64, minCoverage float64) (all promql.Vector, _ error) {
	at, err := e.Select(ctx, selectors, cut, minCoverage)
	if err != nil {
		return nil, retryIfExpired(err)
	}
	span := storage.SelectHints{Start: through - engine.Lookback.Milliseconds() + 1, End: through}
	var it chunkenc.Iterator
	for _, matchers := range selectors {
		err := eachSeries(ctx, at, matchers, span, false, func(s storage.Series) error {
			it = s.Iterator(it)
			newest, read := newestIn(it, span)
			cost := meter.Cost{Work: read}
			hasEnded := value.IsStaleNaN(newest.F) || (newest.H != nil && value.IsStaleNaN(newest.H.Sum))
			if read > 0 && !hasEnded {
				newest.Metric = s.Labels().Copy()
				all = append(all, newest)
				cost.Bytes = federatedBytes + call.ListedBytes*int64(newest.Metric.ByteSize())
				if newest.H != nil {
					cost.Bytes += 4 * int64(newest.H.Size())
				}
			}
			if err := it.Err(); err != nil {
				return err
			}
			return meter.Charge(ctx, cost)
		})
		if err != nil {
			return nil, retryIfExpired(at.Explain(err))
		}
	}
	return all, nil
}

// retryIfExpired rewords the end of a cut that the client never asked for.
func retryIfExpired(err error) error {
	if call.Classify(err).Refused == refusal.CutExpired {
		return refusal.New(refusal.Unavailable, "the samples changed while they were being read; retry")
	}
	return err
}

func newestIn(it chunkenc.Iterator, span storage.SelectHints) (newest promql.Sample, read int64) {
	for kind := it.Seek(span.Start); kind != chunkenc.ValNone && it.AtT() <= span.End; kind = it.Next() {
		newest = promql.Sample{}
		if kind == chunkenc.ValFloat {
			newest.T, newest.F = it.At()
		} else {
			newest.T, newest.H = it.AtFloatHistogram(nil)
		}
		read++
	}
	return newest, read
}
