package receive

import (
	"errors"
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"

	"vouch/internal/collector/otlpwire"
	"vouch/internal/wire/codec"
)

// A resource whose shape has been translated before needs only its samples to be read; see otlpwire.Skimmer.
// Its piece then has no labels, so it must be one that needs none: its list is known, and no other resource adds to it.

const (
	// maxShapes take some 30 MB. All are forgotten when there are more, and each is learned again from one export.
	maxShapes = 200_000
	// maxShapeNameBytes bounds the producer and the sender of one.
	maxShapeNameBytes = 512
	// maxSkimmedBytes bounds a resource, since its shape is a copy of most of it.
	maxSkimmedBytes = 4 << 20
)

// knownShapes remembers what they were translated to, by their hashes.
type knownShapes struct {
	mu     sync.Mutex // guards pieces
	pieces map[uint64]translatedShape
}

type translatedShape struct {
	pieceKey
	sender      string
	fingerprint uint64
	hasInfo     bool // its last series is target_info
}

func (k *knownShapes) find(shape uint64) (translatedShape, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	found, ok := k.pieces[shape]
	return found, ok
}

func (k *knownShapes) remember(shape uint64, to translatedShape) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.pieces == nil || len(k.pieces) == maxShapes {
		k.pieces = map[uint64]translatedShape{}
	}
	k.pieces[shape] = to
}

// decodeProtoExport translates only the resources whose shapes are not known.
func (p *push) decodeProtoExport(body []byte) error {
	if p.shapes != nil {
		if err := p.skimExport(body); !errors.Is(err, errWrongGuess) {
			return err
		}
		p.reset(p.label, p.Settings)
	}
	return p.decodeExport(body, otlpwire.UnmarshalProto)
}

// skimExport returns errWrongGuess if the export has to be translated whole.
func (p *push) skimExport(body []byte) error {
	m := codec.Message{Rest: body}
	if len(body) > otlpwire.AlwaysLight {
		_, err := otlpwire.MeasureProto(body)
		m.Fail(err)
	}
	for before := body; m.Next(); before = m.Rest {
		alone := before[:len(before)-len(m.Rest)]
		if m.Tag == otlpwire.RequestResource {
			m.Fail(p.addResource(m.Bytes, alone))
		} else if m.Tag>>3 == otlpwire.RequestResource>>3 {
			m.Fail(p.decodeExport(alone, otlpwire.UnmarshalProto)) // It says what is wrong.
		}
	}
	needsLabels := func(g piece) bool { return g.unlabelled > 0 && g.unlabelled < len(g.series) }
	if m.Err == nil && slices.ContainsFunc(p.pieces, needsLabels) {
		return errWrongGuess
	}
	return m.Err
}

// addResource also takes it as an export of its own.
func (p *push) addResource(resource, alone []byte) error {
	s := &p.skimmer
	s.IsYoung = isYoung
	if len(resource) > maxSkimmedBytes || !s.Skim(resource) || s.Last-s.First >= int64(infoEvery/1e6)-1 {
		return p.decodeExport(alone, otlpwire.UnmarshalProto)
	}
	shape := maphash.Bytes(seed, s.Shape) + uint64(len(p.InstanceFrom)) // That setting alone can change.
	if known, found := p.shapes.find(shape); found {
		if added, err := p.addByShape(known); added {
			return err
		}
	}
	pieces, refused := len(p.pieces), p.refusals.count()
	series := p.series
	if err := p.decodeExport(alone, otlpwire.UnmarshalProto); err != nil {
		return err
	}
	if len(p.pieces) == pieces+1 && len(p.pieces[pieces].series) == p.series-series && p.refusals.count() == refused {
		p.learnShape(shape, &p.pieces[pieces])
	}
	return nil
}

// infoTimes are those that the translator gives target_info, for a resource whose points lie within infoEvery.
func infoTimes(s *otlpwire.Skimmer) []int64 { return slices.Compact([]int64{s.First, s.Last}) }

// skimmedSamples visits the time and the value of each series entry that translating the resource would give.
func (p *push) skimmedSamples(hasInfo bool) iter.Seq2[int64, float64] {
	return func(yield func(int64, float64) bool) {
		for i, t := range p.skimmer.Times {
			if !yield(t, p.skimmer.Values[i]) {
				return
			}
		}
		for _, t := range infoTimes(&p.skimmer) {
			if !hasInfo || !yield(t, 1) {
				return
			}
		}
	}
}

// learnShape takes the piece that the skimmed resource was translated to. It learns nothing unless the two agree, and nothing
// at the first sight of a list: some senders have their series in another order each time.
func (p *push) learnShape(shape uint64, g *piece) {
	plain := len(p.skimmer.Times)
	to := translatedShape{pieceKey: g.pieceKey, sender: g.sender, hasInfo: len(g.series) > plain}
	i := 0
	for t, v := range p.skimmedSamples(to.hasInfo) {
		if i == len(g.series) || !p.hasOnly(&g.series[i], t, v) {
			return
		}
		if i <= plain { // A further entry only repeats target_info.
			to.fingerprint = fold(to.fingerprint, g.series[i].hash)
		}
		i++
	}
	hasOwnStream := g.stream != 0
	if i == len(g.series) && hasOwnStream && len(g.producer)+len(g.sender) <= maxShapeNameBytes && p.lists.knows(to.fingerprint) {
		to.producer = strings.Clone(to.producer)
		p.shapes.remember(shape, to)
	}
}

func (p *push) hasOnly(s *series, t int64, v float64) bool {
	return s.to == s.from+1 && p.samples.Times[s.from] == t && math.Float64bits(p.samples.Floats[s.from]) == math.Float64bits(v)
}

// addByShape reports false, and adds nothing, if the skimmed resource has to be translated after all.
func (p *push) addByShape(known translatedShape) (bool, error) {
	if _, shared := p.byProducer[known.pieceKey]; shared || p.streams[known.producer] >= maxStreams {
		return false, nil
	}
	digest, ok := p.lists.withoutLabels(known.fingerprint)
	if !ok {
		return false, nil
	}
	if err := p.countPoints(p.skimmer.Points); err != nil {
		return true, err
	}
	from := len(p.samples.Times)
	for t, v := range p.skimmedSamples(known.hasInfo) {
		if err := p.addFloat(t, v); err != nil {
			return true, err
		}
	}
	p.stream = known.stream
	g := p.pieceOf([]byte(known.producer), []byte(known.sender))
	for info := from + len(p.skimmer.Times); from < len(p.samples.Times); {
		to := from + 1
		if from == info {
			to = len(p.samples.Times)
		}
		if err := p.addSeries(g, nil, 0, from, to, 0, false); err != nil {
			return true, err
		}
		from = to
	}
	g.digest = digest
	g.unlabelled = len(g.series)
	return true, nil
}
