package rosterview

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

func PutMetadata(e *encoding.Encbuf, m batch.Metadata) {
	for _, s := range []string{m.Metric, m.Type, m.Unit, m.Help, m.Team} {
		e.PutUvarintStr(s)
	}
}

func ReadMetadata(d *codec.Decoder) batch.Metadata {
	m := ReadMetadataOfFormat6(d)
	m.Team = d.Text()
	return m
}

func ReadMetadataOfFormat6(d *codec.Decoder) batch.Metadata {
	return batch.Metadata{Metric: d.Text(), Type: d.Text(), Unit: d.Text(), Help: d.Text()}
}

func PutLabels(e *encoding.Encbuf, l labels.Labels) { e.PutUvarintBytes(appendSpelling(nil, l)) }

func appendSpelling(dst batch.SeriesList, l labels.Labels) batch.SeriesList {
	if l.IsEmpty() {
		return dst
	}
	return dst.Append(l)
}

func ReadLabels(d *codec.Decoder) labels.Labels {
	sets, err := batch.SeriesList(d.Bytes()).Decode()
	if !d.Require(err == nil && len(sets) <= 1) || len(sets) == 0 {
		return labels.EmptyLabels()
	}
	return sets[0]
}

// A LabelEncoder spells a set of labels out the first time, after a 0, and gives its number from then on.
type LabelEncoder struct {
	encoding.Encbuf
	spelled  map[labels.Labels]int // numbered from 1
	numbered map[sharedShapes][]byte
	spelling batch.SeriesList // memory for one set
}

func (e *LabelEncoder) putLabels(l labels.Labels) {
	number := e.spelled[l]
	e.PutUvarint(number)
	if number > 0 {
		return
	}
	if e.spelled == nil {
		e.spelled = map[labels.Labels]int{}
	}
	e.spelled[l] = len(e.spelled) + 1
	e.spelling = appendSpelling(e.spelling[:0], l)
	e.PutUvarintBytes(e.spelling)
}

func (e *LabelEncoder) PutNames(names shape.List) {
	e.putLabels(names.Common())
	e.PutUvarint(names.Len())
	shapes := names.Shapes()
	if len(shapes) == 0 {
		return
	}
	key := sharedShapes{&shapes[0], len(shapes)}
	if numbers, known := e.numbered[key]; known {
		e.B = append(e.B, numbers...)
		return
	}
	start := len(e.B)
	had := len(e.spelled)
	for _, l := range shapes {
		e.putLabels(l)
	}
	if e.numbered == nil {
		e.numbered = map[sharedShapes][]byte{}
	}
	if onlyNumbers := len(e.spelled) == had; onlyNumbers {
		e.numbered[key] = e.B[start:]
	}
}

// sharedShapes identifies an array that several producers may have.
type sharedShapes struct {
	first *labels.Labels
	count int
}

type LabelDecoder struct {
	codec.Decoder
	Pool    *shape.Pool
	Spelled []labels.Labels
	entries *shape.Arrays[CatalogEntry] // for catalogs
}

func (d *LabelDecoder) labels() labels.Labels {
	if number := d.UpTo(uint64(len(d.Spelled))); number > 0 {
		return d.Spelled[number-1]
	}
	d.Spelled = append(d.Spelled, d.Pool.Share(ReadLabels(&d.Decoder)))
	return d.Spelled[len(d.Spelled)-1]
}

func (d *LabelDecoder) List() shape.List {
	common := d.labels()
	shapes := make([]labels.Labels, d.Count())
	for i := range shapes {
		shapes[i] = d.labels()
	}
	return shape.NewList(common, shapes)
}

func (d *LabelDecoder) Names() []labels.Labels {
	names := d.List().All()
	for _, l := range names {
		_, twice := l.HasDuplicateLabelNames()
		d.Require(!twice && !l.IsEmpty())
	}
	return names
}

func putExcuse(e *encoding.Encbuf, x Excuse) {
	e.PutUvarint64(uint64(x.Until)<<1 | uint64(bit(x.Fresh)))
	e.PutVarint64(x.Held.packed())
}

func readExcuse(d *codec.Decoder) Excuse {
	packed := d.Uvarint64()
	return Excuse{Until: uint32(packed >> 1), Fresh: packed&1 != 0, Held: unpackHold(d.Varint64())}
}
