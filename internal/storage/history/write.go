package history

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/moved"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/backup/place"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
	"vouch/internal/wire/batch"
)

// A Cargo is what one replica has of a day that is moving: on its disk, and in the day's earlier object.
type Cargo struct {
	Reading
	Move *moved.Move
	Disk storage.Queryable // with hidden series too
	// Pace comes before each series. Its error ends the work.
	Pace func() error
}

func (c Cargo) open() (*querier, error) {
	first, last := int64(c.Move.Date), c.Move.Date.End()-1
	disk, err := c.Disk.Querier(first, last)
	if err != nil {
		return nil, err
	}
	q := c.Over(disk, first, last).(*querier)
	q.once = true
	return q, nil
}

// eachSeries visits those that have samples, in an object's order. The points last only for the call.
func (c Cargo) eachSeries(ctx context.Context, visit func(key, *bundle.Points) error) error {
	q, err := c.open()
	if err != nil {
		return err
	}
	metrics, err := q.metrics(ctx)
	err = cmp.Or(err, q.Close())
	for i := 0; i < len(metrics) && err == nil; i++ {
		err = c.eachOfMetric(ctx, metrics[i], visit)
	}
	return err
}

func (c Cargo) eachOfMetric(ctx context.Context, metric string, visit func(key, *bundle.Points) error) error {
	q, err := c.open()
	if err != nil {
		return err
	}
	defer q.Close()
	set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric))
	var all []storage.Series
	byLabels := map[labels.Labels]storage.Series{}
	for set.Next() {
		all = append(all, set.At())
		if c.Move.WithoutStandby {
			byLabels[set.At().Labels()] = set.At()
		}
	}
	var own, shown pointReader
	for _, s := range all {
		if err := cmp.Or(ctx.Err(), c.Pace(), own.read(s)); err != nil {
			return err
		}
		if c.Move.WithoutStandby && s.Labels().Has(engine.SenderLabel) {
			if err := shown.read(byLabels[labels.NewBuilder(s.Labels()).Del(engine.SenderLabel).Labels()]); err != nil {
				return err
			}
			dropDoubles(&own.Points, valueTimes(&shown.Points))
		}
		if own.Len() == 0 {
			continue
		} else if err := visit(keyOf(s.Labels(), c.ProducerLabel), &own.Points); err != nil {
			return err
		}
	}
	return set.Err()
}

// A pointReader has the samples of one series after another, as they are stored.
type pointReader struct {
	bundle.Points
	it chunkenc.Iterator
}

// read takes nil for a series without samples.
func (r *pointReader) read(s storage.Series) error {
	r.Reset()
	if s == nil {
		return nil
	}
	r.it = s.Iterator(r.it)
	all := engine.AppendSamples(promql.Series{Floats: r.Floats}, r.it)
	r.Floats = all.Floats
	for _, p := range all.Histograms {
		r.AddHistogram(p.T, chunk.Plain(p.H))
	}
	return r.it.Err()
}

// valueTimes lists, in order, those of the samples that are no stale markers.
func valueTimes(p *bundle.Points) (times []int64) {
	for _, point := range p.Floats {
		if !value.IsStaleNaN(point.F) {
			times = append(times, point.T)
		}
	}
	for _, point := range p.Histograms {
		if !value.IsStaleNaN(point.H.Sum) {
			times = append(times, point.T)
		}
	}
	slices.Sort(times)
	return times
}

// isCovered reports whether a series that has values at some times lacks none around another: that is one of them,
// or lies between two that are no further apart than its others nearby.
func isCovered(times []int64, t int64) bool {
	next, found := slices.BinarySearch(times, t)
	if found || next == 0 || next == len(times) {
		return found
	}
	usual := int64(0)
	for _, i := range []int{next - 1, next + 1} {
		if i > 0 && i < len(times) && (usual == 0 || times[i]-times[i-1] < usual) {
			usual = times[i] - times[i-1]
		}
	}
	return times[next]-times[next-1] <= min(usual*3/2, engine.Lookback.Milliseconds())
}

// dropDoubles takes from a standby's points those of the times that the shown series covers. Any other is the only one for its time.
func dropDoubles(standby *bundle.Points, shown []int64) {
	standby.Floats = slices.DeleteFunc(standby.Floats, func(p promql.FPoint) bool { return isCovered(shown, p.T) })
	standby.Histograms = slices.DeleteFunc(standby.Histograms, func(p promql.HPoint) bool { return isCovered(shown, p.T) })
}

// departures returns those of the earlier object and of the move, each once.
func (c Cargo) departures(ctx context.Context) (all []byte, reach int64, _ error) {
	seen := map[string]bool{}
	reach = int64(c.Move.Date)
	add := func(d rosterview.Departure) error {
		if !seen[string(d.Encoded)] {
			seen[string(d.Encoded)], all, reach = true, append(all, d.Encoded...), min(reach, d.Time.From)
		}
		return nil
	}
	err := c.eachDeparture(ctx, source{Bucket: c.Bucket}, []moved.Day{c.Days.On(c.Move.Date)}, add)
	if err == nil {
		err = rosterview.EachDeparture(c.Move.Departures, add)
	}
	return all, reach, err
}

// EachDeparture visits the producers that have left the shard's roster, and had samples or lacked some in a span. Each lasts only for the call.
func (r Reading) EachDeparture(ctx context.Context, span batch.Span, visit func(rosterview.Departure) error) error {
	tooLate := func(d moved.Day) bool { return d.Reach >= span.To }
	days := slices.DeleteFunc(slices.Clone(r.Days.During(batch.Span{From: span.From, To: batch.Forever})), tooLate)
	return r.eachDeparture(ctx, source{Bucket: r.Bucket}, days, func(d rosterview.Departure) error {
		if d.Time.From >= span.To || d.Time.To <= span.From {
			return nil
		}
		return visit(d)
	})
}

func (o Owner) eachDeparture(ctx context.Context, from source, days []moved.Day, visit func(rosterview.Departure) error) error {
	var wants []*want
	for i := range days {
		if days[i].Departures.Bytes > 0 {
			wants = append(wants, &want{day: &days[i], Part: days[i].Departures})
		}
	}
	return from.each(ctx, wants, func(i int, inflated []byte) error {
		return rosterview.EachDeparture(inflated, func(d rosterview.Departure) error {
			if !o.owns(wants[i].day, d.ID) {
				return nil
			}
			return visit(d)
		})
	})
}

// Upload saves it as an object. It gives up once the bucket has taken nothing for long.
func (c Cargo) Upload(ctx context.Context, name string) (moved.Object, error) {
	const timeouts = 12 // An upload sends some parts of 16 MiB at a time.
	ctx, progress, stop := untilSilent(ctx, timeouts*c.Bucket.cfg.Timeout)
	defer stop()
	body, file := io.Pipe()
	saved := make(chan error, 1)
	go func() {
		_, err := chore(ctx, c.Bucket, func(to place.Place) (any, error) {
			return nil, to.Put(name, func(w io.Writer) error { _, err := io.Copy(w, body); return err })
		})
		body.CloseWithError(err)
		saved <- err
	}()
	w := &objectWriter{date: c.Move.Date, Object: moved.Object{Name: name, Shards: c.Shards}, progress: progress}
	err := w.write(ctx, c, file)
	if err != nil {
		file.CloseWithError(errors.New("the object broke off")) // Not err itself: io.EOF would pass for its end.
	}
	file.Close()
	err = cmp.Or(err, <-saved)
	if err != nil && context.Cause(ctx) == errSilent {
		err = errSilent
	}
	return w.Object, err
}

// An objectWriter holds the index in memory, at some 10 bytes a series, until the samples have been written.
type objectWriter struct {
	moved.Object
	date     moved.Date
	out      *bufio.Writer // its first error stays
	progress func()

	encoder chunk.Encoder
	samples []byte
	entries []byte // of the last page, until it is closed
	series  int    // likewise
	pages   []page
	indexes [][]byte // of those that are closed
}

func (w *objectWriter) write(ctx context.Context, c Cargo, file io.Writer) error {
	w.out = bufio.NewWriterSize(file, 256<<10)
	w.put([]byte(magic))
	if err := c.eachSeries(ctx, w.add); err != nil {
		return err
	}
	w.closePage()
	var contents []byte
	for i := range w.pages {
		w.pages[i].index = w.put(w.indexes[i])
		contents = w.pages[i].appendTo(contents)
	}
	w.Contents = w.put(deflate(contents))
	departures, reach, err := c.departures(ctx)
	if err != nil {
		return err
	} else if len(departures) > 0 {
		w.Departures, w.Reach = w.put(deflate(departures)), reach
	}
	// With this, a person who has lost the cluster and its backups can still tell what an object has.
	description, _ := json.Marshal(moved.Day{Date: w.date, Object: w.Object}) // Plain values cannot fail.
	w.put(binary.LittleEndian.AppendUint32(description, uint32(len(description))))
	return w.out.Flush()
}

func deflate(data []byte) []byte { return deflater.EncodeAll(data, nil) }

func (w *objectWriter) put(data []byte) moved.Part {
	w.progress()
	w.out.Write(data)
	w.Bytes += int64(len(data))
	return moved.Part{At: w.Bytes - int64(len(data)), Bytes: int64(len(data)), CRC: crc32.Checksum(data, castagnoli)}
}

func (w *objectWriter) add(k key, points *bundle.Points) (err error) {
	if w.samples, err = w.encoder.Append(w.samples[:0], int64(w.date), points); err != nil {
		return fmt.Errorf("cannot encode %s: %w", k.labels, err)
	}
	if w.series == 0 {
		w.pages = append(w.pages, page{samplesAt: w.Bytes})
	}
	p := &w.pages[len(w.pages)-1]
	if len(p.runs) == 0 || p.runs[len(p.runs)-1].metric != k.metric {
		p.runs = append(p.runs, run{metric: k.metric, first: k.producer})
	}
	p.runs[len(p.runs)-1].last = k.producer
	if w.Samples == 0 || points.Span().First < w.First {
		w.First = points.Span().First
	}
	w.Samples += int64(points.Len())
	w.entries = appendEntry(w.entries, k, w.date, points.Span(), w.put(w.samples))
	w.series++
	if w.series == pageSeries {
		w.closePage()
	}
	_, err = w.out.Write(nil) // So a bucket that has failed ends the work now.
	return err
}

func (w *objectWriter) closePage() {
	if w.series > 0 {
		w.indexes = append(w.indexes, deflate(w.entries))
		w.entries, w.series = w.entries[:0], 0
	}
}
