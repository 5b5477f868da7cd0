// Package promjson writes query results as the Prometheus HTTP API does, byte for byte, by
// appending to the caller's buffer, and reads them back. Times are Unix milliseconds.
package promjson

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// AppendData appends a reply's `data` object: {"resultType":...,"result":...}.
func AppendData(dst []byte, value parser.Value) []byte {
	dst = append(dst, `{"resultType":"`...)
	dst = append(dst, value.Type()...)
	dst = append(dst, `","result":`...)
	switch v := value.(type) {
	case promql.Vector:
		dst = AppendArray(dst, v, appendSample)
	case promql.Matrix:
		dst = AppendArray(dst, v, appendSeries)
	case promql.Scalar:
		// Unlike a sample, a scalar never has an exponent, nor zeros after its time.
		dst = AppendNumber(append(dst, '['), float64(v.T)/1000)
		dst = strconv.AppendFloat(append(dst, ',', '"'), v.V, 'f', -1, 64)
		dst = append(dst, '"', ']')
	case promql.String:
		text, _ := json.Marshal(v) // A number and a string always encode.
		dst = append(dst, text...)
	default:
		panic(fmt.Sprintf("promjson: %T is not a PromQL value", value))
	}
	return append(dst, '}')
}

// AppendArray appends a JSON array, which is [] and not null if there are no items.
func AppendArray[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = append(dst, '[')
	for i, item := range items {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendItem(dst, item)
	}
	return append(dst, ']')
}

func appendSample(dst []byte, s promql.Sample) []byte {
	dst = AppendLabels(append(makeRoom(dst), `{"metric":`...), s.Metric)
	if s.H != nil {
		dst = AppendHistogramPoint(append(dst, `,"histogram":`...), s.T, s.H)
	} else {
		dst = AppendPoint(append(dst, `,"value":`...), s.T, s.F)
	}
	return append(dst, '}')
}

// makeRoom doubles a large buffer before append has to. The runtime cannot interrupt append's copy, so a
// collection that began during one would stop every other query until it ended.
func makeRoom(dst []byte) []byte {
	const piece = 256 << 10
	if len(dst) < 4*piece || cap(dst)-len(dst) > len(dst)/8 {
		return dst
	}
	grown := make([]byte, 0, 2*len(dst))
	for part := range slices.Chunk(dst, piece) {
		grown = append(grown, part...)
		runtime.Gosched()
	}
	return grown
}

func appendSeries(dst []byte, s promql.Series) []byte {
	dst = AppendLabels(append(makeRoom(dst), `{"metric":`...), s.Metric)
	if len(s.Floats) > 0 {
		dst = AppendArray(append(dst, `,"values":`...), s.Floats, func(dst []byte, p promql.FPoint) []byte {
			return AppendPoint(dst, p.T, p.F)
		})
	}
	if len(s.Histograms) > 0 {
		dst = AppendArray(append(dst, `,"histograms":`...), s.Histograms, func(dst []byte, p promql.HPoint) []byte {
			return AppendHistogramPoint(dst, p.T, p.H)
		})
	}
	return append(dst, '}')
}

// AppendLabels appends a label set as an object.
func AppendLabels(dst []byte, set labels.Labels) []byte {
	dst = append(dst, '{')
	empty := len(dst)
	set.Range(func(l labels.Label) {
		if len(dst) > empty {
			dst = append(dst, ',')
		}
		dst = AppendString(append(AppendString(dst, l.Name), ':'), l.Value)
	})
	return append(dst, '}')
}

// AppendPoint appends [t,"v"].
func AppendPoint(dst []byte, t int64, v float64) []byte {
	dst = appendTime(append(dst, '['), t)
	return append(appendValue(append(dst, ','), v), ']')
}

// AppendHistogramPoint appends [t,{"count":...,"sum":...,"buckets":[...]}], without empty buckets.
func AppendHistogramPoint(dst []byte, t int64, h *histogram.FloatHistogram) []byte {
	dst = appendTime(append(dst, '['), t)
	dst = appendValue(append(dst, `,{"count":`...), h.Count)
	dst = appendValue(append(dst, `,"sum":`...), h.Sum)
	before := `,"buckets":[`
	after := ""
	for it := h.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			dst = appendBucket(append(dst, before...), b)
			before = ","
			after = "]"
		}
	}
	return append(append(dst, after...), '}', ']')
}

func appendBucket(dst []byte, b histogram.Bucket[float64]) []byte {
	var ends byte // the API's code for which ends belong to the bucket
	switch {
	case b.LowerInclusive && b.UpperInclusive:
		ends = '3'
	case b.LowerInclusive:
		ends = '1'
	case b.UpperInclusive:
		ends = '0'
	default:
		ends = '2'
	}
	dst = append(dst, '[', ends)
	for _, v := range [...]float64{b.Lower, b.Upper, b.Count} {
		dst = appendValue(append(dst, ','), v)
	}
	return append(dst, ']')
}
