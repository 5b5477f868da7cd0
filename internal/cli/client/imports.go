package client

import (
	"context"
	"fmt"
	"net/http"

	"vouch/internal/wire/apiv1"
)

// FixedSteps lists the archived steps that could not take in samples from one time to another, in Unix milliseconds.
func (c Client) FixedSteps(ctx context.Context, from, to int64) ([]apiv1.FixedSteps, error) {
	path := fmt.Sprintf("import/gaps?start=%.3f&end=%.3f", float64(from)/1000, float64(to)/1000)
	reply, err := call[struct {
		Data struct{ Fixed []apiv1.FixedSteps }
	}](ctx, c, http.MethodGet, path, nil)
	return reply.Data.Fixed, err
}

// NameGaps has some of those named as lacking samples.
func (c Client) NameGaps(ctx context.Context, gaps []apiv1.ArchivedSteps) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "import/gaps", gaps)
	return err
}

// LackedLabels returns those of a probe's optional labels without which the cluster has one of its series.
func (c Client) LackedLabels(ctx context.Context, probe apiv1.ImportProbe) ([]string, error) {
	reply, err := call[struct{ Data struct{ Lacked []string } }](ctx, c, http.MethodPost, "import/probe", probe)
	return reply.Data.Lacked, err
}

// ImportedTimes returns, for each of some series, the times of some samples that imports have brought.
func (c Client) ImportedTimes(ctx context.Context, probe apiv1.ImportProbe) ([][]int64, error) {
	reply, err := call[struct{ Data struct{ Times [][]int64 } }](ctx, c, http.MethodPost, "import/probe", probe)
	return reply.Data.Times, err
}
