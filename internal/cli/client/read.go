package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/readstream"
	"vouch/internal/wire/refusal"
)

// readStall is how long a read may bring nothing. It outlasts the server's wait for one page.
const readStall = 150 * time.Second

// A Declined is a reply other than success.
type Declined struct {
	Err    error
	Status int
	Reason refusal.Reason // if it is a refusal
}

func (d Declined) Error() string { return d.Err.Error() }

// Gaps fixes a cut, and says what a selector's samples lack there from one time to another.
func (c Client) Gaps(ctx context.Context, selector string, from, to int64) (apiv1.Gaps, error) {
	text := func(ms int64) string { return fmt.Sprintf("%.3f", float64(ms)/1000) }
	form := url.Values{"match": {selector}, "start": {text(from)}, "end": {text(to)}}
	var reply struct{ Data apiv1.Gaps }
	err := c.watched(ctx, "gaps", "application/x-www-form-urlencoded", []byte(form.Encode()), func(_ *http.Response, body io.Reader) error {
		return json.NewDecoder(body).Decode(&reply)
	})
	return reply.Data, err
}

// A Read asks for the samples that there are at a cut, whatever is missing, but for the recorded steps that a query withholds.
type Read struct {
	Matchers []*labels.Matcher
	From, To int64
	Cut      string
	After    labels.Labels // unless empty, the last series that is not wanted
}

// Stream visits a read's series in order. It returns nil only if those were all.
func (c Client) Stream(ctx context.Context, r Read, visit func(labels.Labels, []prompb.Chunk) error) error {
	kinds := map[labels.MatchType]prompb.LabelMatcher_Type{labels.MatchEqual: prompb.LabelMatcher_EQ, labels.MatchNotEqual: prompb.LabelMatcher_NEQ,
		labels.MatchRegexp: prompb.LabelMatcher_RE, labels.MatchNotRegexp: prompb.LabelMatcher_NRE}
	q := &prompb.Query{StartTimestampMs: r.From, EndTimestampMs: r.To}
	for _, m := range r.Matchers {
		q.Matchers = append(q.Matchers, &prompb.LabelMatcher{Type: kinds[m.Type], Name: m.Name, Value: m.Value})
	}
	request, _ := (&prompb.ReadRequest{Queries: []*prompb.Query{q}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS}}).Marshal() // It cannot fail.
	params := url.Values{"min_coverage": {"0"}, "withheld": {"omit"}, "cut": {r.Cut}, "after": {forURL(r.After)}}
	return c.watched(ctx, "read?"+params.Encode(), "application/x-protobuf", snappy.Encode(nil, request), func(resp *http.Response, body io.Reader) error {
		if !readstream.Is(resp) {
			return Declined{Err: c.unreadable(resp.StatusCode, []byte(resp.Header.Get("Content-Type"))), Status: resp.StatusCode}
		}
		var builder labels.ScratchBuilder
		return readstream.Each(body, func(s *prompb.ChunkedSeries) error {
			name := s.ToLabels(&builder, nil)
			if labels.Compare(name, r.After) <= 0 {
				return nil
			}
			return visit(name, s.Chunks)
		})
	})
}

// forURL gives as many of a series' first labels as any proxy takes. Those come no later in the order than the whole.
func forURL(series labels.Labels) string {
	room := 1000
	var first []labels.Label
	series.Range(func(l labels.Label) {
		if room -= len(l.Name) + len(l.Value) + len(`"":"",`); room >= 0 {
			first = append(first, l)
		}
	})
	text, _ := labels.New(first...).MarshalJSON() // Strings cannot fail.
	return string(text)
}

// watched posts a read, and gives up on a server that has frozen.
func (c Client) watched(ctx context.Context, path, contentType string, request []byte, take func(*http.Response, io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(readStall, func() { cancel(fmt.Errorf("nothing came for %s", readStall)) })
	defer watchdog.Stop()
	resp, err := c.open(ctx, http.MethodPost, path, contentType, request)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(resp.Body)
		return Declined{c.failure(resp.StatusCode, body), resp.StatusCode, refusal.Reason(resp.Header.Get(apiv1.RefusedHeader))}
	}
	return take(resp, io.TeeReader(resp.Body, watchedWriter{io.Discard, watchdog, readStall}))
}
