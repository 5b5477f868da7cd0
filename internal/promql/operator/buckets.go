package operator

import (
	"math"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Histograms numbers those that classic buckets are of, in the order of their first buckets. The zero value is ready.
type Histograms struct {
	places    map[string]int
	signature []byte
}

// Place returns the number of a bucket's histogram, and its upper bound. It reports false for a series that has none.
func (h *Histograms) Place(bucket labels.Labels) (place int, bound float64, ok bool) {
	bound, err := strconv.ParseFloat(bucket.Get(model.BucketLabel), 64)
	if err != nil || math.IsNaN(bound) {
		return 0, 0, false
	}
	if h.places == nil {
		h.places, h.signature = map[string]int{}, make([]byte, 0, 128)
	}
	h.signature = bucket.BytesWithoutLabels(h.signature, model.BucketLabel)
	place, known := h.places[string(h.signature)]
	if !known {
		place = len(h.places)
		h.places[string(h.signature)] = place
	}
	return place, bound, true
}

// HistogramOf returns the labels of a bucket's histogram.
func HistogramOf(bucket labels.Labels) labels.Labels {
	return labels.NewBuilder(bucket).Del(model.BucketLabel).Labels()
}
