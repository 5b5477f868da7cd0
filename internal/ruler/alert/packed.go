package alert

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/log/statelog"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/codec"
)

// Decisions are those of a record. Every server reads one for each rule at each step, so they are not written as JSON's
// objects, but packed into one string. Records before format 6 have the objects.
//
// Packed, they are a count and then the fields of each, compressed. A text is written out only the first time, and later
// by its number, since the decisions of one moment have the same cuts, label names and absent producers.
type Decisions []Decision

// MarshalJSON implements json.Marshaler.
func (all Decisions) MarshalJSON() ([]byte, error) {
	p := packer{numbers: map[string]int{}}
	p.count(len(all))
	for i := range all {
		p.decision(&all[i])
	}
	return json.Marshal(statelog.Compress(p.data))
}

// UnmarshalJSON implements json.Unmarshaler.
func (all *Decisions) UnmarshalJSON(text []byte) error {
	if text[0] != '"' {
		return json.Unmarshal(text, (*[]Decision)(all))
	}
	var compressed []byte
	if err := json.Unmarshal(text, &compressed); err != nil {
		return err
	}
	data, err := statelog.Decompress(compressed)
	if err != nil {
		return err
	}
	u := unpacker{Decoder: codec.NewDecoder(data)}
	*all = listOf(&u, u.decision)
	return u.End()
}

type packer struct {
	data    []byte
	numbers map[string]int // of the texts so far, from 1
}

func (p *packer) count(n int)     { p.data = binary.AppendUvarint(p.data, uint64(n)) }
func (p *packer) word(w uint64)   { p.data = binary.LittleEndian.AppendUint64(p.data, w) }
func (p *packer) float(f float64) { p.word(math.Float64bits(f)) }

func (p *packer) ints(all ...int64) {
	for _, n := range all {
		p.data = binary.AppendVarint(p.data, n)
	}
}

func (p *packer) flags(all ...bool) {
	for _, set := range all {
		if set {
			p.count(1)
		} else {
			p.count(0)
		}
	}
}

func (p *packer) text(s string) {
	number := p.numbers[s]
	p.count(number)
	if number != 0 {
		return
	}
	p.numbers[s] = len(p.numbers) + 1
	if !utf8.ValidString(s) { // As JSON would, so that a server that has loaded a snapshot has the same alerts as the others.
		s = string([]rune(s))
	}
	p.data = codec.AppendField(p.data, s)
}

func (p *packer) texts(all []string) {
	p.count(len(all))
	for _, s := range all {
		p.text(s)
	}
}

func (p *packer) labels(all labels.Labels) {
	p.count(all.Len())
	all.Range(func(l labels.Label) {
		p.text(l.Name)
		p.text(l.Value)
	})
}

func (p *packer) decision(d *Decision) {
	p.word(uint64(d.Rule))
	p.ints(d.After, d.Step, d.StalenessBound, d.Took)
	p.flags(d.Withheld, d.HeldBack, d.Lost)
	p.text(d.Refused)
	p.text(d.Missing)
	p.texts(d.Unknown)
	p.count(len(d.True))
	for i := range d.True {
		p.instance(&d.True[i])
	}
	p.evidence(d.Evidence)
}

func (p *packer) instance(i *Instance) {
	p.labels(i.Series)
	p.labels(i.Labels)
	p.labels(i.Annotations)
	p.text(i.Value)
	p.flags(i.Partial != nil)
	if i.Partial != nil {
		p.float(i.Partial.Coverage)
		p.flags(i.Partial.Estimate)
	}
}

// What a decision's evidence begins with. Before format 8 none is shifted.
const (
	noEvidence = iota
	plainEvidence
	shiftedEvidence
)

func (p *packer) evidence(e *Evidence) {
	switch {
	case e == nil:
		p.count(noEvidence)
		return
	case e.Shift == 0:
		p.count(plainEvidence)
	default:
		p.count(shiftedEvidence)
		p.ints(e.Shift)
	}
	p.ints(e.Step, e.StalenessBound)
	p.text(string(e.Source))
	p.float(e.Watermark)
	p.text(e.Cut)
	p.count(e.AbsentCount)
	p.texts(e.Absent)
}

// An unpacker reads each field in the order of the packer's method of the same name.
type unpacker struct {
	codec.Decoder
	known   []string
	builder labels.ScratchBuilder
}

func listOf[T any](u *unpacker, item func() T) []T {
	n := u.Count()
	if n == 0 {
		return nil
	}
	all := make([]T, n)
	for i := range all {
		all[i] = item()
	}
	return all
}

func (u *unpacker) flag() bool     { return u.UpTo(1) == 1 }
func (u *unpacker) float() float64 { return math.Float64frombits(u.Le64()) }

func (u *unpacker) text() string {
	if number := u.UpTo(uint64(len(u.known))); number != 0 {
		return u.known[number-1]
	}
	s := u.Text()
	u.known = append(u.known, s)
	return s
}

func (u *unpacker) labels() labels.Labels {
	u.builder.Reset()
	for range u.Count() {
		u.builder.Add(u.text(), u.text())
	}
	return u.builder.Labels()
}

func (u *unpacker) decision() Decision {
	return Decision{
		Rule:           rule.ID(u.Le64()),
		After:          u.Varint64(),
		Step:           u.Varint64(),
		StalenessBound: u.Varint64(),
		Took:           u.Varint64(),
		Withheld:       u.flag(),
		HeldBack:       u.flag(),
		Lost:           u.flag(),
		Refused:        u.text(),
		Missing:        u.text(),
		Unknown:        listOf(u, u.text),
		True:           listOf(u, u.instance),
		Evidence:       u.evidence(),
	}
}

func (u *unpacker) instance() Instance {
	i := Instance{Series: u.labels(), Labels: u.labels(), Annotations: u.labels(), Value: u.text()}
	if u.flag() {
		i.Partial = &Partial{Coverage: u.float(), Estimate: u.flag()}
	}
	return i
}

func (u *unpacker) evidence() *Evidence {
	var shift int64
	switch u.UpTo(shiftedEvidence) {
	case noEvidence:
		return nil
	case shiftedEvidence:
		shift = u.Varint64()
	}
	return &Evidence{
		Shift:          shift,
		Step:           u.Varint64(),
		StalenessBound: u.Varint64(),
		Source:         certificate.Source(u.text()),
		Watermark:      u.float(),
		Cut:            u.text(),
		AbsentCount:    u.Uvarint(),
		Absent:         listOf(u, u.text),
	}
}
