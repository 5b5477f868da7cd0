package promapi

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/sched/exact"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/readstream"
)

// writeBytes is how much of a page is written at once.
const writeBytes = 256 << 10

// choosesStream reports whether the first response type that a request can be given is the streamed one.
func choosesStream(r *http.Request, accepted []prompb.ReadRequest_ResponseType, parts []readSelection) (bool, error) {
	why := "Vouch gives SAMPLES and STREAMED_XOR_CHUNKS"
	for _, kind := range accepted {
		switch {
		case kind == prompb.ReadRequest_SAMPLES:
			return false, nil
		case kind != prompb.ReadRequest_STREAMED_XOR_CHUNKS:
		case !readstream.CanBreak(r):
			why = "over HTTP/1.0 a broken stream would pass for a whole one, so have the proxy speak HTTP/1.1"
		case slices.ContainsFunc(parts, func(part readSelection) bool { return part.bySender }): // Its series lose labels, and so their order.
			why = "a read by a replica label is not streamed, so select by __sender__"
		default:
			return true, nil
		}
	}
	if len(accepted) > 0 {
		return false, call.BadRequest("none of the request's response types can be given: %s, or accept SAMPLES", why)
	}
	return false, nil
}

func parseSeries(text string) (series labels.Labels, err error) {
	err = series.UnmarshalJSON([]byte(text))
	return series, err
}

// streamRead returns an error only while nothing has been sent. A later one breaks the connection.
func (a *handler) streamRead(ctx context.Context, c *call.Call, e *query.Engine, at *query.Selection, worst *certificate.Certificate, parts []readSelection) error {
	p := call.Params{Values: c.R.URL.Query()}
	after := call.Param(&p, "after", labels.EmptyLabels(), parseSeries)
	if p.Err != nil {
		return p.Err
	}
	// The timeout is for each step. The whole may take as long as its cut lasts.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(c.R.Context(), cancel)()

	out := &frameWriter{call: c, certificate: worst, leaveLine: func() {}}
	if payer := exact.PayerOf(ctx); payer != nil {
		// A team is admitted once for all up to its first series. Otherwise the steps before that could overdraw its rate at every try.
		settle, err := payer.Pay(ctx, 0)
		if err != nil {
			return err
		}
		out.leaveLine = sync.OnceFunc(func() { settle(false) })
		defer out.leaveLine()
	}
	for _, part := range parts {
		err := at.Explain(a.streamPart(ctx, e, at, part, after, out))
		if err != nil && out.begun {
			a.Break(c, err)
		} else if err != nil {
			return err
		}
	}
	out.begin()
	return nil
}

func (a *handler) streamPart(ctx context.Context, e *query.Engine, at *query.Selection, part readSelection, after labels.Labels, out *frameWriter) (err error) {
	opening, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	out.query = part.query
	if out.isGuessed, err = e.GuessedMarkers(opening, part.matchers); err != nil {
		return err
	}
	source, err := at.Source(opening, part.matchers, part.span.Start, part.span.End)
	out.call.WorkDone() // Each page waits for a slot of its own.
	if err != nil {
		return err
	}
	return source.Stream(ctx, after, a.Timeout, out)
}

// A frameWriter is the paging.Sink of one reply.
type frameWriter struct {
	call        *call.Call
	certificate *certificate.Certificate // or nil
	leaveLine   func()                   // of the team, as the reply begins
	begun       bool
	buffer      []byte

	query     int
	isGuessed func(labels.Labels, int64) bool
}

func (w *frameWriter) HasBegun() bool { return w.begun }

func (w *frameWriter) Encode(s promql.Series) ([]byte, error) {
	unsent := func(t int64, v float64) bool { return value.IsStaleNaN(v) && w.isGuessed(s.Metric, t) }
	s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return unsent(p.T, p.F) })
	s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return unsent(p.T, p.H.Sum) })
	if len(s.Floats)+len(s.Histograms) == 0 {
		return nil, nil
	}
	series := prompb.ChunkedSeries{Labels: prompb.FromLabels(s.Metric, nil)}
	chunks := storage.NewSeriesToChunkEncoder(promql.NewStorageSeries(s)).Iterator(nil)
	for chunks.Next() {
		c := chunks.At()
		series.Chunks = append(series.Chunks, prompb.Chunk{MinTimeMs: c.MinTime, MaxTimeMs: c.MaxTime, Type: prompb.Chunk_Encoding(c.Chunk.Encoding()), Data: c.Chunk.Bytes()})
	}
	return readstream.AppendFrame(nil, w.query, &series), chunks.Err()
}

func (w *frameWriter) begin() {
	if w.begun {
		return
	} else if w.certificate != nil {
		w.call.SetCertificate(w.certificate)
	}
	w.begun = true
	w.leaveLine()
	w.call.W.Header().Set("Content-Type", readstream.ContentType)
	w.call.W.WriteHeader(http.StatusOK)
}

func (w *frameWriter) Send(page [][]byte) error {
	if len(page) == 0 {
		return nil
	}
	w.begin()
	held := 0
	for _, frame := range page {
		held += cap(frame)
	}
	for len(page) > 0 {
		for w.buffer = w.buffer[:0]; len(page) > 0 && len(w.buffer) < writeBytes; page = page[1:] {
			w.buffer = append(w.buffer, page[0]...)
		}
		if err := w.call.SendPart(w.buffer, held); err != nil {
			return err
		}
	}
	return http.NewResponseController(w.call.W).Flush() // Should the next page fail, a client can carry on after this one.
}
