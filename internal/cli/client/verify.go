package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"strings"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
	"vouch/internal/query/verify"
	"vouch/internal/wire/apiv1"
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
	params.Set("read", "samples")
	// Raw samples may be complete for longer than summaries, which stop at a step.
	watermark := model.Time(math.Round(cert.Watermark * 1000))
	for _, name := range []string{"time", "end"} {
		if asked, err := apiv1.ParseTime(params.Get(name)); err == nil && asked > int64(watermark) {
			params.Set(name, watermark.String())
		}
	}
	var warnings []string
	v, err := verify.Answer(params.Get("query"), cert, summary.Data.Series, func(query string) (model.Matrix, error) {
		params.Set("query", query)
		exact, err := c.answer(ctx, params, certificate.Exact)
		if err != nil {
			return nil, err
		}
		warnings = append(warnings, exact.Warnings...)
		return exact.Data.Series, nil
	})
	if err == nil && len(v.Differences) > 0 && strings.Contains(strings.Join(warnings, " "), "beyond the retention") {
		return nil, errors.New("cannot verify: the query reads beyond the retention, where summaries may have what the raw samples have lost")
	}
	return v, err
}

func (c Client) answer(ctx context.Context, params url.Values, source certificate.Source) (*Reply, error) {
	params.Set("source", string(source))
	reply, err := c.Query(ctx, params)
	if err == nil && reply.Err() != nil {
		err = fmt.Errorf("no %s answer: %w", source, reply.Err())
	}
	return reply, err
}
