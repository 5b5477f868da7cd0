package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
)

// A Reply is an answer or a refusal.
type Reply struct {
	Status          string
	Error           string
	Data            Result
	Warnings, Infos []string
	Certificate     certificate.Certificate

	JSON []byte `json:"-"` // the reply as it came
}

// Err is nil for an answer.
func (r *Reply) Err() error {
	switch {
	case r.Certificate.Refused != "":
		return fmt.Errorf("refused as %s: %s", r.Certificate.Refused, r.Error)
	case r.Status != "success":
		return errors.New(r.Error)
	}
	return nil
}

// A Result is any PromQL value. A scalar or a vector's element is a series of one point.
type Result struct {
	Type   model.ValueType
	Series model.Matrix
	Text   string // a string's value
}

// UnmarshalJSON reads a reply's data.
func (r *Result) UnmarshalJSON(text []byte) error {
	var data struct {
		ResultType model.ValueType
		Result     json.RawMessage
	}
	err := json.Unmarshal(text, &data)
	if err != nil {
		return err
	}
	switch r.Type = data.ResultType; r.Type {
	case model.ValString:
		var s model.String
		err = json.Unmarshal(data.Result, &s)
		r.Text = s.Value
	case model.ValScalar:
		var point model.SamplePair
		err = json.Unmarshal(data.Result, &point)
		r.Series = model.Matrix{{Values: []model.SamplePair{point}}}
	case model.ValVector:
		var vector model.Vector
		err = json.Unmarshal(data.Result, &vector)
		for _, s := range vector {
			series := &model.SampleStream{Metric: s.Metric}
			if s.Histogram != nil {
				series.Histograms = []model.SampleHistogramPair{{Timestamp: s.Timestamp, Histogram: s.Histogram}}
			} else {
				series.Values = []model.SamplePair{{Timestamp: s.Timestamp, Value: s.Value}}
			}
			r.Series = append(r.Series, series)
		}
	default:
		err = json.Unmarshal(data.Result, &r.Series)
	}
	return err
}

// Query sends a query with the API's parameters: a range query if they have a step. A refusal is
// a Reply like any other; the error is for not having got one.
func (c Client) Query(ctx context.Context, params url.Values) (*Reply, error) {
	path := "query"
	if params.Has("step") {
		path = "query_range"
	}
	status, body, err := c.send(ctx, http.MethodPost, path, "application/x-www-form-urlencoded", []byte(params.Encode()))
	if err != nil {
		return nil, err
	}
	reply := &Reply{JSON: body}
	if json.Unmarshal(body, reply) != nil || reply.Status == "" {
		return nil, c.unreadable(status, body)
	}
	return reply, nil
}
