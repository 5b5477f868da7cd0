package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const (
	// maxReadRequest is inflated.
	maxReadRequest = 1 << 20
	// maxReadFields bounds its queries, matchers and texts, each of which may take two bytes there and a hundred decoded.
	maxReadFields = 10_000
	// readSampleBytes is what a sample takes as a struct, encoded and compressed, all at once.
	readSampleBytes = 128
)

var protobufType = []string{"application/x-protobuf"}

// remoteRead gives every acknowledged sample that a query would see, stale markers included.
func (a *handler) remoteRead(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	size, _ := snappy.DecodedLen(c.Body)
	if err := meter.Charge(ctx, meter.Cost{Bytes: 8 * int64(min(size, maxReadRequest))}); err != nil {
		return err
	}
	request, err := decodeRead(c.Body)
	if err != nil {
		return call.BadRequest("cannot read the request as remote read: %v", err)
	}
	var through int64
	for _, q := range request.Queries {
		through = max(through, q.EndTimestampMs)
	}
	b.Store.AdmitGathered(ctx, through)
	return a.serveRead(ctx, c, b.Engine, request)
}

// serveRead replies in the first of the request's response types that it can be given.
func (a *handler) serveRead(ctx context.Context, c *call.Call, e *query.Engine, request prompb.ReadRequest) error {
	parts, err := partsOf(ctx, c, request.Queries)
	if err != nil {
		return err
	}
	isStreamed, err := choosesStream(c.R, request.AcceptedResponseTypes, parts)
	if err != nil {
		return err
	}
	at, worst, err := a.fixRead(ctx, c, e, parts)
	if err != nil {
		return err
	} else if isStreamed {
		return a.streamRead(ctx, c, e, at, worst, parts)
	}
	reply := new(prompb.ReadResponse)
	for range request.Queries {
		reply.Results = append(reply.Results, new(prompb.QueryResult))
	}
	for _, part := range parts {
		if err := readSelector(ctx, e, at, part, reply.Results[part.query]); err != nil {
			return at.Explain(err)
		}
	}
	body, err := reply.Marshal()
	if err != nil {
		return err
	} else if worst != nil {
		c.SetCertificate(worst)
	}
	c.R.Header.Del("Accept-Encoding")
	c.W.Header().Set("Content-Encoding", "snappy")
	c.Send(http.StatusOK, protobufType, snappy.Encode(nil, body))
	return nil
}

// partsOf returns those of all the queries, in order.
func partsOf(ctx context.Context, c *call.Call, queries []*prompb.Query) (parts []readSelection, _ error) {
	for i, q := range queries {
		own, err := selectionsOf(ctx, q, c.R.Header[batch.ReplicaLabelHeader])
		if err != nil {
			return nil, err
		}
		for _, part := range own {
			part.span = storage.SelectHints{Start: max(q.StartTimestampMs, -apiv1.Farthest), End: min(q.EndTimestampMs, apiv1.Farthest)}
			part.query = i
			parts = append(parts, part)
		}
	}
	return parts, nil
}

// fixRead returns one cut for all the parts of a request, and its certificate. Both are nil if there are no parts.
func (a *handler) fixRead(ctx context.Context, c *call.Call, e *query.Engine, parts []readSelection) (*query.Selection, *certificate.Certificate, error) {
	p := call.Params{Values: c.R.URL.Query()} // The body is no form, whatever its type says.
	options := a.defaults
	options.MaxStaleness = call.Param(&p, "max_staleness", options.MaxStaleness, apiv1.ParseDuration)
	options.MinCoverage = call.Param(&p, "min_coverage", options.MinCoverage, parseShare)
	ofRules := options.MinCoverage
	if p.Get("withheld") == "omit" { // An export wants no refusal, and no partial total either.
		ofRules = max(ofRules, a.defaults.MinCoverage)
	}
	if p.Err != nil || len(parts) == 0 {
		return nil, nil, p.Err
	}
	var selectors [][]*labels.Matcher
	for _, part := range parts {
		selectors = append(selectors, part.matchers)
	}
	at, err := e.Select(ctx, selectors, p.Get("cut"), ofRules)
	if err != nil {
		return nil, nil, err
	}
	worst, err := certifyRead(ctx, at, parts, options) // That takes turns of its own, so it comes before the reading.
	return at, worst, err
}

// certifyRead returns the certificate of the first part that a query would withhold from, or else of the one that names most, or is least fresh.
// A Prometheus reads neither headers nor warnings, so the former is a refusal unless the URL asks for what there is.
func certifyRead(ctx context.Context, at *query.Selection, parts []readSelection, options query.Options) (worst *certificate.Certificate, _ error) {
	var leftOut []query.LeftOut
	for _, part := range parts {
		found, own, err := at.Certify(ctx, part.matchers, part.span.Start, part.span.End, options)
		leftOut = append(leftOut, own...)
		refused, isRefused := errors.AsType[*refusal.Error](err)
		switch {
		case isRefused && refused.Reason == refusal.CutExpired:
			return nil, err
		case err != nil && options.MinCoverage > 0:
			return nil, fmt.Errorf("%w; add ?min_coverage=0 to the URL of remote read to get what there is", err)
		case isRefused:
			found.Refused = refused.Reason
		}
		if worst == nil || worst.Refused == "" && (err != nil || cmp.Or(found.Producers.AbsentCount-worst.Producers.AbsentCount, cmp.Compare(worst.Watermark, found.Watermark)) > 0) {
			worst = &found
		}
	}
	if len(leftOut) > 0 {
		warnOf(worst, leftOut)
	}
	return worst, nil
}

// warnOf fails the check "complete" for some series that are left out, since a read has no warnings. The header has room for only the first.
func warnOf(c *certificate.Certificate, leftOut []query.LeftOut) {
	failed := certificate.Check{Name: "complete", Detail: fmt.Sprintf("%.500s (1 of %d; see /api/v1/gaps)", leftOut[0].Why, len(leftOut))}
	c.Checks = slices.Clone(c.Checks)
	if i := slices.IndexFunc(c.Checks, func(check certificate.Check) bool { return check.Name == failed.Name }); i >= 0 {
		c.Checks[i] = failed
	} else {
		c.Checks = append(c.Checks, failed)
	}
}

func decodeRead(body []byte) (request prompb.ReadRequest, err error) {
	if size, _ := snappy.DecodedLen(body); size > maxReadRequest {
		return request, fmt.Errorf("it inflates to over %d bytes", maxReadRequest)
	}
	if body, err = snappy.Decode(nil, body); err != nil {
		return request, err
	}
	if countFields(body, 2) > maxReadFields {
		return request, fmt.Errorf("it has over %d fields", maxReadFields)
	}
	err = request.Unmarshal(body)
	if len(request.Queries) > call.MaxSelectors {
		return request, fmt.Errorf("it has over %d queries", call.MaxSelectors)
	}
	return request, err
}

// countFields counts those of a message, and of the messages so many levels inside it.
// Where it cannot go on, a more lenient decoder might, so each byte of the rest counts.
func countFields(message []byte, levels int) (fields int) {
	for len(message) > 0 {
		number, kind, tag := protowire.ConsumeTag(message)
		size := protowire.ConsumeFieldValue(number, kind, message[max(0, tag):])
		if tag < 0 || size < 0 {
			return fields + len(message)
		}
		if kind == protowire.BytesType && levels > 0 {
			inner, _ := protowire.ConsumeBytes(message[tag:])
			fields += countFields(inner, levels-1)
		}
		fields++
		message = message[tag+size:]
	}
	return fields
}

// matchersOf goes by way of PromQL, so that regular expressions have the same limits as in a query.
func matchersOf(ctx context.Context, q *prompb.Query) ([]*labels.Matcher, error) {
	operators := map[prompb.LabelMatcher_Type]string{prompb.LabelMatcher_EQ: "=", prompb.LabelMatcher_NEQ: "!=", prompb.LabelMatcher_RE: "=~", prompb.LabelMatcher_NRE: "!~"}
	var each []string
	for _, m := range q.Matchers {
		each = append(each, fmt.Sprintf("%q%s%q", m.Name, operators[m.Type], m.Value))
	}
	return call.ParseMatch(ctx, "{"+strings.Join(each, ",")+"}")
}

// readSelector adds to a query's result.
func readSelector(ctx context.Context, e *query.Engine, at *query.Selection, selector readSelection, result *prompb.QueryResult) error {
	span := selector.span
	isGuessed, err := e.GuessedMarkers(ctx, selector.matchers)
	if err != nil {
		return err
	}
	return eachSeries(ctx, at, selector.matchers, span, true, func(s storage.Series) error {
		series, err := readSeries(ctx, s, span)
		unsent := func(t int64, v float64) bool { return value.IsStaleNaN(v) && isGuessed(s.Labels(), t) }
		series.Samples = slices.DeleteFunc(series.Samples, func(p prompb.Sample) bool { return unsent(p.Timestamp, p.Value) })
		series.Histograms = slices.DeleteFunc(series.Histograms, func(p prompb.Histogram) bool { return unsent(p.Timestamp, p.Sum) })
		if len(series.Samples)+len(series.Histograms) > 0 {
			series.Labels = slices.DeleteFunc(series.Labels, func(l prompb.Label) bool { return selector.hasAdded(l.Name, s.Labels()) })
			result.Timeseries = append(result.Timeseries, series)
		}
		return err
	})
}

// A sampler is an engine, which has the newest samples, or a snapshot.
type sampler interface {
	Samples(ctx context.Context, matchers []*labels.Matcher, start, end int64) (storage.Queryable, error)
}

// eachSeries visits the series that match in a span. Their labels last until it returns.
func eachSeries(ctx context.Context, from sampler, matchers []*labels.Matcher, span storage.SelectHints, sorted bool, visit func(storage.Series) error) error {
	raw, err := from.Samples(ctx, matchers, span.Start, span.End)
	if err != nil {
		return err
	}
	querier, err := raw.Querier(span.Start, span.End)
	if err != nil {
		return err
	}
	defer querier.Close()
	set := querier.Select(ctx, sorted, &span, matchers...)
	for set.Next() {
		if err := visit(set.At()); err != nil {
			return err
		}
	}
	return set.Err()
}

func readSeries(ctx context.Context, s storage.Series, span storage.SelectHints) (*prompb.TimeSeries, error) {
	series, it := &prompb.TimeSeries{Labels: prompb.FromLabels(s.Labels().Copy(), nil)}, s.Iterator(nil)
	cost := meter.Cost{Bytes: call.ListedBytes*int64(s.Labels().ByteSize()) + 64*int64(len(series.Labels))}
	for kind := it.Seek(span.Start); kind != chunkenc.ValNone && it.AtT() <= span.End; kind = it.Next() {
		if kind == chunkenc.ValFloat {
			t, v := it.At()
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: t, Value: v})
		} else {
			t, h := it.AtFloatHistogram(nil)
			series.Histograms = append(series.Histograms, prompb.FromFloatHistogram(t, h))
			cost.Bytes += 4 * int64(h.Size())
		}
		cost.Bytes += readSampleBytes
		cost.Work += 4
		if cost.Bytes > 1<<20 { // One long series must not get ahead of the budget.
			if err := meter.Charge(ctx, cost); err != nil {
				return series, err
			}
			cost = meter.Cost{}
		}
	}
	markAsHistograms(series)
	return series, cmp.Or(it.Err(), meter.Charge(ctx, cost))
}

// markAsHistograms gives a series of histograms its stale markers as histograms, as Prometheus stores them. A collector
// writes them as floats, and a Prometheus that reads both kinds in one series skips a sample, which may be the marker.
func markAsHistograms(series *prompb.TimeSeries) {
	if len(series.Histograms) == 0 || slices.ContainsFunc(series.Samples, func(s prompb.Sample) bool { return !value.IsStaleNaN(s.Value) }) {
		return
	}
	for _, marker := range series.Samples {
		series.Histograms = append(series.Histograms, prompb.FromFloatHistogram(marker.Timestamp, &histogram.FloatHistogram{Sum: marker.Value}))
	}
	series.Samples = nil
	slices.SortFunc(series.Histograms, func(a, b prompb.Histogram) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
}
