package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/moved"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// The contents and each index page are a zstd frame of these, with varints for numbers:
//
//	contents   for each page: its place, size and checksum | where its samples begin | its runs
//	run        a metric | the first and the last producer that have it in the page
//	page       for each series: producer | labels | first and last time | size and checksum of its samples
//
// Series are in order of metric, producer and labels, and each one's samples follow those of the one before.
const (
	// magic begins an object. Another layout needs another, and a gate in package format.
	magic = "vouch day 1\n"
	// pageSeries are some 5 KB, and take a tenth of a millisecond to go through.
	pageSeries    = 512
	decodingSlack = chunk.Slack
)

// Neither fails without options that are wrong.
var (
	deflater, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	inflater, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// A key is where a series comes in an object.
type key struct {
	metric, producer string
	labels           labels.Labels
}

func keyOf(l labels.Labels, producerLabel string) key {
	return key{l.Get(model.MetricNameLabel), l.Get(producerLabel), l}
}

func (k key) compare(o key) int {
	if order := cmp.Or(strings.Compare(k.metric, o.metric), strings.Compare(k.producer, o.producer)); order != 0 {
		return order
	}
	return labels.Compare(k.labels, o.labels)
}

// A piece is one day of a series.
type piece struct {
	want
	span bundle.Span
}

// A run is the series of one metric in a page.
type run struct{ metric, first, last string }

type page struct {
	index     moved.Part
	samplesAt int64
	runs      []run
}

func (p *page) appendTo(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(dst, p.index.At), p.index.Bytes)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(p.index.CRC)), p.samplesAt)
	dst = binary.AppendUvarint(dst, uint64(len(p.runs)))
	for _, r := range p.runs {
		dst = codec.AppendField(codec.AppendField(codec.AppendField(dst, r.metric), r.first), r.last)
	}
	return dst
}

func appendEntry(dst []byte, k key, date moved.Date, span bundle.Span, samples moved.Part) []byte {
	dst = codec.AppendField(codec.AppendField(dst, k.producer), []byte(batch.SeriesList(nil).Append(k.labels)))
	dst = binary.AppendVarint(binary.AppendVarint(dst, span.First-int64(date)), span.Last-span.First)
	return binary.LittleEndian.AppendUint32(binary.AppendVarint(dst, samples.Bytes), samples.CRC)
}

// A selection is the series that some matchers select among a shard's, in a span.
type selection struct {
	matchers []*labels.Matcher
	span     bundle.Span
	owner    Owner

	ofMetric, ofProducer []*labels.Matcher
	producers            []string // in order; nil if the matchers do not list them
}

// An Owner is the shard for which objects are read or written.
type Owner struct {
	ProducerLabel string
	Index, Shards int
}

// owns reports whether a producer in a day's object is the shard's.
func (o Owner) owns(d *moved.Day, producer string) bool {
	return d.Shards == o.Shards || batch.ShardOf(producer, o.Shards) == o.Index
}

func (o Owner) selecting(matchers []*labels.Matcher, span bundle.Span) *selection {
	s := &selection{matchers: matchers, span: span, owner: o}
	for _, m := range matchers {
		switch m.Name {
		case model.MetricNameLabel:
			s.ofMetric = append(s.ofMetric, m)
		case o.ProducerLabel:
			s.ofProducer = append(s.ofProducer, m)
			if m.Type == labels.MatchEqual {
				s.producers = []string{m.Value}
			} else if listed := m.SetMatches(); m.Type == labels.MatchRegexp && listed != nil {
				s.producers = slices.Sorted(slices.Values(listed))
			}
		}
	}
	return s
}

// isOfOtherShards spares one host's graph the contents of all the other shards' objects.
func (s *selection) isOfOtherShards() bool {
	isOwn := func(producer string) bool { return batch.ShardOf(producer, s.owner.Shards) == s.owner.Index }
	return len(s.producers) > 0 && !slices.ContainsFunc(s.producers, isOwn)
}

// timer is nil unless the matchers may be slow. It would also charge for the wait for the bucket.
func (s *selection) timer(ctx context.Context) *meter.Timer {
	if meter.MayBeSlow(s.matchers) {
		return meter.NewTimer(ctx)
	}
	return nil
}

func allMatch(matchers []*labels.Matcher, value string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(value) })
}

func (s *selection) mayBeIn(r run) bool {
	i, _ := slices.BinarySearch(s.producers, r.first)
	return (len(s.producers) == 0 || i < len(s.producers) && s.producers[i] <= r.last) && allMatch(s.ofMetric, r.metric)
}

// A listedPage is one that a selection has to read.
type listedPage struct {
	want
	samplesAt int64
}

// eachRun visits those of some days that may have selected series, with their pages.
func (from source) eachRun(ctx context.Context, days []moved.Day, s *selection, visit func(run, *listedPage)) error {
	if s.isOfOtherShards() {
		return nil
	}
	var contents []*want
	for i := range days {
		if days[i].Samples > 0 {
			contents = append(contents, &want{day: &days[i], Part: days[i].Contents})
		}
	}
	timer := s.timer(ctx)
	return from.each(ctx, contents, func(i int, inflated []byte) error {
		d := codec.NewDecoder(inflated)
		for d.Len() > 0 && d.Err() == nil {
			p := &listedPage{want{day: contents[i].day, Part: moved.Part{At: d.Varint64(), Bytes: d.Varint64(), CRC: d.Uvarint32()}}, d.Varint64()}
			for range d.Count() {
				if r := (run{d.Text(), d.Text(), d.Text()}); timer.Tick() && s.mayBeIn(r) {
					visit(r, p)
				}
			}
		}
		if d.Err() != nil {
			return malformed(contents[i].day, d.Err())
		}
		return timer.Err()
	})
}

// eachPiece visits the selected series' pieces in some days, day by day.
func (from source) eachPiece(ctx context.Context, days []moved.Day, s *selection, visit func(labels.Labels, piece) error) error {
	var pages []*listedPage
	var wants []*want
	err := from.eachRun(ctx, days, s, func(_ run, p *listedPage) {
		if len(pages) == 0 || pages[len(pages)-1] != p {
			pages, wants = append(pages, p), append(wants, &p.want)
		}
	})
	if err != nil {
		return err
	}
	timer := s.timer(ctx)
	var builder labels.ScratchBuilder
	return from.each(ctx, wants, func(i int, inflated []byte) error {
		day, at := pages[i].day, pages[i].samplesAt
		d := codec.NewDecoder(inflated)
		for d.Len() > 0 && d.Err() == nil && timer.Tick() {
			producer, name := d.Text(), codec.NewDecoder(d.Bytes())
			p := piece{want: want{day: day}, span: bundle.Span{First: int64(day.Date) + d.Varint64()}}
			p.span.Last = p.span.First + d.Varint64()
			p.At, p.Bytes = at, d.Varint64()
			var sum [4]byte
			d.Fill(sum[:])
			p.CRC = binary.LittleEndian.Uint32(sum[:])
			at += p.Bytes
			if !p.span.Overlaps(s.span) || !allMatch(s.ofProducer, producer) || !s.owner.owns(day, producer) {
				continue
			}
			builder.Reset()
			for range name.CountOf(2) {
				builder.Add(name.Text(), name.Text())
			}
			if l := builder.Labels(); d.Require(name.End() == nil) && engine.Matches(s.matchers, l) {
				if err := visit(l, p); err != nil {
					return err
				}
			}
		}
		if d.Err() != nil {
			return malformed(day, d.Err())
		}
		return timer.Err()
	})
}
