package promjson

import (
	"encoding/json"

	"github.com/prometheus/common/model"
)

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
		r.Series = AsMatrix(vector)
	default:
		err = json.Unmarshal(data.Result, &r.Series)
	}
	return err
}

// AsMatrix gives each sample a series of its own.
func AsMatrix(vector model.Vector) (all model.Matrix) {
	for _, s := range vector {
		series := &model.SampleStream{Metric: s.Metric}
		if s.Histogram != nil {
			series.Histograms = []model.SampleHistogramPair{{Timestamp: s.Timestamp, Histogram: s.Histogram}}
		} else {
			series.Values = []model.SamplePair{{Timestamp: s.Timestamp, Value: s.Value}}
		}
		all = append(all, series)
	}
	return all
}
