package batch

import (
	"encoding/binary"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/codec"
)

// MaxExemplarBytes bounds a batch's exemplars, by their Bytes. A sender leaves out the rest.
const MaxExemplarBytes = MaxBytes / 10

// An Exemplar is one observation that went into a series, with labels such as the ID of its trace. It names
// its series in full, because remote write sends it apart from the samples.
type Exemplar struct {
	Series, Labels labels.Labels
	T              int64
	Value          float64
}

// NewExemplar reports false for one that Prometheus would not store.
func NewExemplar(series labels.Labels, e exemplar.Exemplar) (_ Exemplar, ok bool) {
	own := e.Labels.WithoutEmpty()
	length := 0
	previous := ""
	ok = true
	own.Range(func(l labels.Label) {
		ok = ok && previous < l.Name && utf8.ValidString(l.Name) && utf8.ValidString(l.Value)
		length = length + utf8.RuneCountInString(l.Name) + utf8.RuneCountInString(l.Value)
		previous = l.Name
	})
	return Exemplar{series, own, e.Ts, e.Value}, ok && length <= exemplar.ExemplarMaxLabelSetLength
}

// Bytes is about the memory that it takes, and more than its encoding.
func (e Exemplar) Bytes() int { return 80 + int(e.Series.ByteSize()+e.Labels.ByteSize()) }

// AppendExemplars appends them as one block.
func AppendExemplars(dst []byte, all []Exemplar) []byte {
	var block []byte
	var previous int64
	for _, e := range all {
		block = binary.AppendVarint(SeriesList(block).Append(e.Series).Append(e.Labels), e.T-previous)
		block = appendNumber(block, e.Value, new(int64))
		previous = e.T
	}
	return appendBlock(dst, block)
}

// ReadExemplars undoes AppendExemplars, and appends to dst. They share no memory with what it reads.
func ReadExemplars(r *codec.Decoder, dst []Exemplar) []Exemplar {
	var builder labels.ScratchBuilder
	var t int64
	block := codec.NewDecoder(readBlock(r))
	for first := len(dst); block.Len() > 0 && block.Err() == nil && len(dst)-first < maxListed; {
		e := Exemplar{Series: readLabels(&block, &builder), Labels: readLabels(&block, &builder)}
		t += block.Varint64()
		e.T, e.Value = t, readNumber(&block, new(int64))
		block.Require(!e.Series.IsEmpty())
		dst = append(dst, e)
	}
	if block.Err() != nil {
		r.Fail(block.Err())
	}
	return dst
}
