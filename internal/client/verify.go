package client

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/url"

	"github.com/prometheus/common/model"

	"vouch/internal/api"
	"vouch/internal/certificate"
	"vouch/internal/verify"
)

// Verify asks a query of the summaries, and then of the raw samples. params must have a time or an end.
func (c Client) Verify(ctx context.Context, params url.Values) (*verify.Verification, error) {
	params = maps.Clone(params)
	summary, err := c.answer(ctx, params, certificate.Summary)
	if err != nil {
		return nil, err
	}
	cert := summary.Certificate
	params.Set("cut", cert.Cut)
	// Raw samples may be complete for longer than summaries, which stop at a step.
	watermark := model.Time(math.Round(cert.Watermark * 1000))
	for _, name := range []string{"time", "end"} {
		if asked, err := api.ParseTime(params.Get(name)); err == nil && asked > int64(watermark) {
			params.Set(name, watermark.String())
		}
	}
	return verify.Answer(params.Get("query"), cert, summary.Data.Series, func(query string) (model.Matrix, error) {
		params.Set("query", query)
		exact, err := c.answer(ctx, params, certificate.Exact)
		if err != nil {
			return nil, err
		}
		return exact.Data.Series, nil
	})
}

func (c Client) answer(ctx context.Context, params url.Values, source certificate.Source) (*Reply, error) {
	params.Set("source", string(source))
	reply, err := c.Query(ctx, params)
	if err == nil && reply.Err() != nil {
		err = fmt.Errorf("no %s answer: %w", source, reply.Err())
	}
	return reply, err
}
