package batch

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/histogram"
)

// A batch in the log is applied by every replica, and again at each start. So all that its sender chooses has a bound.
// What holds no sample is checked or cut short before the log, and again by the shard. Samples that are over a bound
// are left for the shard to refuse, since only then do answers name them as missing.
const (
	// MaxProducerBytes is as much as all the labels of a series may take.
	MaxProducerBytes = 16 << 10
	// MaxBuckets counts the spans of a histogram too. At the finest resolution it is some forty orders of magnitude.
	MaxBuckets = 1 << 15

	maxMetricBytes, maxWordBytes, maxHelpBytes = 1 << 10, 128, 2 << 10
	// maxListed bounds the descriptions and the exemplars that are read from one batch, each of which takes far more in
	// memory than in a compressed block. No collector or gateway sends as many.
	maxListed = 1 << 17
)

// CheckProducer says why no producer can have a name, if none can.
func CheckProducer(name string) error {
	if len(name) > MaxProducerBytes {
		return fmt.Errorf("its producer's name takes more than %d KiB; shorten that label", MaxProducerBytes>>10)
	}
	return nil
}

// HostOf returns host-17 for host-17:9100, which is how Prometheus names one of a host's exporters. Any other producer
// is a host of its own, also if its port is not spelled in the usual way, or one port would have endless names.
func HostOf(producer string) string {
	if !strings.Contains(producer, ":") { // This is the usual case, and an error would allocate.
		return producer
	}
	host, port, _ := net.SplitHostPort(producer)
	_, err := strconv.ParseUint(port, 10, 16)
	isPadded := len(port) > 1 && port[0] == '0'
	hasNeedlessBrackets := producer[0] == '[' && !strings.Contains(host, ":")
	if err != nil || isPadded || hasNeedlessBrackets {
		return producer
	}
	return host
}

// Shortened returns the description with its texts cut to their bounds. It reports false if the metric's name is too long to keep.
func (m Metadata) Shortened() (_ Metadata, ok bool) {
	return Metadata{m.Metric, Shorten(m.Type, maxWordBytes), Shorten(m.Unit, maxWordBytes), Shorten(m.Help, maxHelpBytes), m.Team}, len(m.Metric) <= maxMetricBytes
}

// Bytes is the length of its texts.
func (m Metadata) Bytes() int {
	return len(m.Metric) + len(m.Type) + len(m.Unit) + len(m.Help) + len(m.Team)
}

// Shorten cuts a text to at most so many bytes, between two characters. The result does not keep a longer text in memory.
func Shorten(text string, most int) string {
	if len(text) <= most {
		return text
	}
	for most > 0 && !utf8.RuneStart(text[most]) {
		most--
	}
	return strings.Clone(text[:most])
}

// CountBuckets counts its spans and its bounds too.
func CountBuckets(h *histogram.FloatHistogram) int {
	return len(h.PositiveSpans) + len(h.NegativeSpans) + len(h.PositiveBuckets) + len(h.NegativeBuckets) + len(h.CustomValues)
}

// CheckBuckets says which bound a valid histogram is over, if any. Prometheus takes buckets that no float could fall
// into, and its arithmetic on their indexes then overflows and panics.
func CheckBuckets(h *histogram.FloatHistogram) error {
	if CountBuckets(h) > MaxBuckets {
		return fmt.Errorf("the histogram has more than %d buckets and spans; lower its resolution", MaxBuckets)
	}
	if h.UsesCustomBuckets() {
		return nil
	}
	const octaves = 1100 // The least float is 2^-1074. The rest is for rounding at the coarsest resolution.
	limit := int64(octaves) << (h.Schema - histogram.ExponentialSchemaMin) >> -histogram.ExponentialSchemaMin
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		var end int64
		for _, span := range spans {
			first := end + int64(span.Offset)
			end = first + int64(span.Length)
			if first < -limit || end > limit {
				return fmt.Errorf("the histogram has a bucket beyond the range of floats, whose indexes in schema %d are within ±%d", h.Schema, limit)
			}
		}
	}
	return nil
}
