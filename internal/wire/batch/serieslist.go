package batch

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"unicode/utf8"
	"unsafe"

	"vouch/internal/wire/codec"

	"github.com/prometheus/prometheus/model/labels"
)

// Append returns the series list with one more label set. Layouts may also be concatenated.
func (l SeriesList) Append(set labels.Labels) SeriesList {
	l = appendCount(l, set.Len())
	set.Range(func(label labels.Label) {
		l = appendBytes(appendBytes(l, label.Name), label.Value)
	})
	return l
}

// Decode returns the label sets, which share no memory with the series list. It refuses a set that
// is empty, is not sorted by name, repeats a name, or has a name or value that is empty or not UTF-8.
func (l SeriesList) Decode() ([]labels.Labels, error) {
	var (
		r       = codec.NewDecoder(l)
		sets    []labels.Labels
		builder labels.ScratchBuilder
	)
	for r.Len() > 0 {
		set := readLabels(&r, &builder)
		if set.IsEmpty() {
			r.Fail(errors.New("it has no labels"))
		}
		if r.Err() != nil {
			return nil, fmt.Errorf("cannot decode series %d of the series list: %w", len(sets), r.Err())
		}
		sets = append(sets, set)
	}
	return sets, nil
}

// Digest identifies the series list. The empty series list has the zero Digest.
func (l SeriesList) Digest() Digest {
	if len(l) == 0 {
		return Digest{}
	}
	sum := sha256.Sum256(l)
	return Digest(sum[:len(Digest{})])
}

func readLabels(r *codec.Decoder, builder *labels.ScratchBuilder) labels.Labels {
	builder.Reset()
	var previous []byte
	for range r.CountOf(2) {
		name := r.Bytes()
		value := r.Bytes()
		if !isLabelText(name) || !isLabelText(value) || bytes.Compare(previous, name) >= 0 {
			r.Fail(fmt.Errorf("label %.100q is empty, repeated, out of order or not UTF-8", name))
			return labels.EmptyLabels()
		}
		builder.Add(unsafe.String(&name[0], len(name)), unsafe.String(&value[0], len(value))) // Labels copies them.
		previous = name
	}
	return builder.Labels()
}

func isLabelText(b []byte) bool { return len(b) > 0 && len(b) <= maxInflated && utf8.Valid(b) }
