package receive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/roster/sendername"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// maxLabelBytes bounds the labels of one series.
const maxLabelBytes = 1 << 20

// Labels on the wire of remote write 1.0.
const (
	seriesLabel = 1<<3 | codec.Nested
	labelName   = 1<<3 | codec.Nested
	labelValue  = 2<<3 | codec.Nested
)

func splitLabel(wire []byte) (name, value []byte, err error) {
	m := codec.Message{Rest: wire}
	for m.Next() {
		switch m.Tag {
		case labelName:
			name = m.Bytes
		case labelValue:
			value = m.Bytes
		}
	}
	return name, value, m.Err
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
	list    []batch.Label
	builder labels.ScratchBuilder
}

var scopeLabel = []byte(batch.ScopeLabel)

// check sorts the labels and drops those with no value, as Prometheus does. It adds the scope, if there is one.
// The result is valid until the next call.
func (p *labelParser) check(wire []byte, scope string) ([]batch.Label, error) {
	if len(wire) > maxLabelBytes {
		return nil, fmt.Errorf("its labels take more than %d bytes", maxLabelBytes)
	}
	if scope == "" && p.listIfUsual(wire) {
		return p.list, nil
	}
	return p.checkAny(wire, scope)
}

// listIfUsual is checkAny for labels that are short, in order and valid, as nearly all are. It reports false for any others.
func (p *labelParser) listIfUsual(wire []byte) bool {
	var (
		list                       = p.list[:0]
		previous                   []byte
		named, ofHost, hasReplicas bool
	)
	for at := 0; at < len(wire); {
		nameEnd, end, ok := shortLabelAt(wire, at)
		if !ok {
			return false
		}
		name, value := wire[at+4:nameEnd], wire[nameEnd+2:end]
		at = end
		if p.drop.has(name) {
			hasReplicas = true
			continue
		}
		if len(name) == 0 || previous != nil && previous[0] >= name[0] && bytes.Compare(previous, name) >= 0 {
			return false
		}
		previous = name
		named = named || string(name) == model.MetricNameLabel
		ofHost = ofHost || string(name) == model.InstanceLabel
		list = append(list, batch.Label{})
		list[len(list)-1].Name, list[len(list)-1].Value = name, value
	}
	p.list = list
	return named && (ofHost || !hasReplicas) && utf8.Valid(wire) // All that lies between the texts is ASCII.
}

// shortLabelAt reports whether a series goes on with a label of a name and then a value, not empty, that has under 128 bytes in all.
// Its name is wire[at+4:nameEnd], and its value wire[nameEnd+2:end].
func shortLabelAt(wire []byte, at int) (nameEnd, end int, ok bool) {
	const tags, tagsMask = uint32(seriesLabel | labelName<<16), 0x00_ff_80_ff // The mask also has the bit of a long length.
	if at+4 >= len(wire) {
		return
	}
	head := binary.LittleEndian.Uint32(wire[at:])
	end, nameEnd = at+2+int(head>>8&0xff), at+4+int(head>>24)
	return nameEnd, end, head&tagsMask == tags && end <= len(wire) && nameEnd+2 < end && wire[nameEnd] == byte(labelValue) && nameEnd+2+int(wire[nameEnd+1]) == end
}

func (p *labelParser) checkAny(wire []byte, scope string) ([]batch.Label, error) {
	var shard []byte
	p.list = slices.DeleteFunc(listLabels(p.list[:0], wire), func(l batch.Label) bool {
		ofReplica := p.drop.has(l.Name)
		if ofReplica && shard == nil {
			_, shard = sendername.SplitPod(l.Value)
		}
		return len(l.Value) == 0 || ofReplica || scope != "" && bytes.Equal(l.Name, scopeLabel)
	})
	p.list = withShard(p.list, shard)
	if scope != "" {
		p.list = append(p.list, batch.Label{Name: scopeLabel, Value: []byte(scope)})
	}
	slices.SortFunc(p.list, func(a, b batch.Label) int { return bytes.Compare(a.Name, b.Name) })
	named := false
	for i, l := range p.list {
		switch {
		case len(l.Name) == 0 || !utf8.Valid(l.Name) || !utf8.Valid(l.Value):
			return nil, fmt.Errorf("label %.100q has no name or is not UTF-8", l.Name)
		case i > 0 && bytes.Equal(l.Name, p.list[i-1].Name):
			return nil, fmt.Errorf("label %.100q is given twice", l.Name)
		case string(l.Name) == model.MetricNameLabel:
			named = true
		}
	}
	if !named {
		return nil, errors.New("it has no metric name")
	}
	return p.list, nil
}

// parse is check for labels that are to be kept.
func (p *labelParser) parse(wire []byte) (labels.Labels, error) {
	list, err := p.check(wire, "")
	p.builder.Reset()
	for _, l := range list {
		p.builder.Add(string(l.Name), string(l.Value))
	}
	return p.builder.Labels(), err
}

// listLabels trusts the protobuf, which the decoders have walked or written.
func listLabels(dst []batch.Label, wire []byte) []batch.Label {
	m := codec.Message{Rest: wire}
	for m.Next() {
		if m.Tag == seriesLabel {
			name, value, _ := splitLabel(m.Bytes)
			dst = append(dst, batch.Label{Name: name, Value: value})
		}
	}
	return dst
}

// A seriesName names a series in an error, however bad its labels are. They are read only if the error is one of the few that are told.
type seriesName struct {
	dialect dialect
	wire    []byte
}

func (n seriesName) String() string {
	wire := n.dialect.labelsOf(&series{wire: n.wire})
	var pairs []string
	for _, l := range listLabels(nil, wire[:min(len(wire), 1024)]) {
		pairs = append(pairs, fmt.Sprintf("%s=%q", strings.ToValidUTF8(string(l.Name), "?"), l.Value))
	}
	return "series {" + strings.Join(pairs, ", ") + "}"
}

// labelOf returns the value of one label, or nil. Like listLabels, it trusts the protobuf.
func labelOf(wire []byte, wanted string) []byte {
	for m := (codec.Message{Rest: wire}); m.Next(); {
		if m.Tag != seriesLabel {
			continue
		}
		if name, value, _ := splitLabel(m.Bytes); string(name) == wanted {
			return value
		}
	}
	return nil
}

// upName is the label __name__="up" as a push holds it, after its tag and length. Its first bytes begin any metric's name.
const upName, anyName = "\x0a\x08__name__\x12\x02up", "\x0a\x08__name__"

// isUp seldom has to search, since the name nearly always comes first.
func isUp(wire []byte) bool {
	if len(wire) >= 2+len(upName) && string(wire[2:2+len(anyName)]) == anyName {
		return string(wire[2:2+len(upName)]) == upName
	}
	return string(labelOf(wire, model.MetricNameLabel)) == "up"
}
