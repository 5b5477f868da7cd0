package receive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"
)

// maxLabelBytes bounds the labels of one series.
const maxLabelBytes = 1 << 20

// Labels on the wire of remote write 1.0.
const (
	seriesLabel = 1<<3 | nested
	labelName   = 1<<3 | nested
	labelValue  = 2<<3 | nested
)

func splitLabel(wire []byte) (name, value []byte, err error) {
	m := message{rest: wire}
	for m.next() {
		switch m.tag {
		case labelName:
			name = m.bytes
		case labelValue:
			value = m.bytes
		}
	}
	return name, value, m.err
}

func appendLabel[T string | []byte](dst []byte, name, value T) []byte {
	size := 2 + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
	if room := 1 + protowire.SizeBytes(size); cap(dst)-len(dst) < room {
		dst = append(make([]byte, 0, 2*len(dst)+room), dst...) // Series keep every outgrown array alive, so have few.
	}
	dst = protowire.AppendVarint(append(dst, byte(seriesLabel)), uint64(size))
	dst = append(protowire.AppendVarint(append(dst, byte(labelName)), uint64(len(name))), name...)
	return append(protowire.AppendVarint(append(dst, byte(labelValue)), uint64(len(value))), value...)
}

// A labelParser checks labels and puts them in the form that is saved.
type labelParser struct {
	drop    ReplicaLabels
	list    []labels.Label
	builder labels.ScratchBuilder
}

// parse sorts the labels and drops those with no value, as Prometheus does.
func (p *labelParser) parse(wire []byte) (labels.Labels, error) {
	if len(wire) > maxLabelBytes {
		return labels.EmptyLabels(), fmt.Errorf("its labels take more than %d bytes", maxLabelBytes)
	}
	p.list = slices.DeleteFunc(listLabels(p.list[:0], wire), func(l labels.Label) bool { return l.Value == "" || p.drop.has(l.Name) })
	slices.SortFunc(p.list, func(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) })
	p.builder.Reset()
	for i, l := range p.list {
		switch {
		case l.Name == "" || !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value):
			return labels.EmptyLabels(), fmt.Errorf("label %.100q has no name or is not UTF-8", l.Name)
		case i > 0 && l.Name == p.list[i-1].Name:
			return labels.EmptyLabels(), fmt.Errorf("label %.100q is given twice", l.Name)
		}
		p.builder.Add(l.Name, l.Value)
	}
	set := p.builder.Labels()
	if !set.Has(model.MetricNameLabel) {
		return set, errors.New("it has no metric name")
	}
	return set, nil
}

// listLabels trusts the protobuf, which the decoders have walked or written.
func listLabels(dst []labels.Label, wire []byte) []labels.Label {
	for m := (message{rest: wire}); m.next(); {
		if m.tag == seriesLabel {
			name, value, _ := splitLabel(m.bytes)
			dst = append(dst, labels.Label{Name: string(name), Value: string(value)})
		}
	}
	return dst
}

// describe names a series in an error, however bad its labels are.
func describe(wire []byte) string {
	var pairs []string
	for _, l := range listLabels(nil, wire[:min(len(wire), 1024)]) {
		pairs = append(pairs, fmt.Sprintf("%s=%q", strings.ToValidUTF8(l.Name, "?"), l.Value))
	}
	return "series {" + strings.Join(pairs, ", ") + "}"
}

// labelOf returns the value of one label, or nil. Like listLabels, it trusts the protobuf.
func labelOf(wire []byte, wanted string) []byte {
	for m := (message{rest: wire}); m.next(); {
		if m.tag != seriesLabel {
			continue
		}
		if name, value, _ := splitLabel(m.bytes); string(name) == wanted {
			return value
		}
	}
	return nil
}

// upName is the label __name__="up" as a push holds it, after its tag and length. Its first bytes begin any metric's name.
var upName, anyName = []byte("\x0a\x08__name__\x12\x02up"), []byte("\x0a\x08__name__")

// isUp seldom has to search, since the name nearly always comes first.
func isUp(wire []byte) bool {
	if len(wire) > 2 && bytes.HasPrefix(wire[2:], anyName) {
		return bytes.HasPrefix(wire[2:], upName)
	}
	return string(labelOf(wire, model.MetricNameLabel)) == "up"
}
