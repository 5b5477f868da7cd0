package exporter

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"

	"vouch/internal/wire/readstream"
)

const (
	// segmentBytes is an eighth of Prometheus's, since the writer takes all of it from the disk at once.
	segmentBytes = 64 << 20
	spillName    = "series"
)

// A blockWriter makes one of Prometheus's blocks from series that come in order. Chunks go straight to their files. The index
// must begin with every text of every label, so the series wait for it in a file, and only those texts are kept in memory.
type blockWriter struct {
	dir     string
	meta    tsdb.BlockMeta
	last    labels.Labels
	symbols map[string]struct{}

	chunks    *chunks.Writer
	spillFile *os.File
	spill     *bufio.Writer // of frames, in which each chunk has its reference for data
	frame     []byte
	metas     []chunks.Meta
}

// newBlockWriter empties the folder. The caller must call discard, also after finish and after an error.
func newBlockWriter(dir string) (b *blockWriter, err error) {
	id := ulid.Make()
	b = &blockWriter{dir: dir, symbols: map[string]struct{}{}, meta: tsdb.BlockMeta{
		ULID: id, MinTime: math.MaxInt64, MaxTime: math.MinInt64, Version: 1, Compaction: tsdb.BlockMetaCompaction{Level: 1, Sources: []ulid.ULID{id}},
	}}
	// Without this hint, a Prometheus takes the block for its own, and discards all in its log that precedes the block's end.
	b.meta.Compaction.SetOutOfOrder()
	if err := os.RemoveAll(dir); err != nil {
		return b, err
	} else if b.chunks, err = chunks.NewWriter(filepath.Join(dir, "chunks"), chunks.WithSegmentSize(segmentBytes)); err != nil {
		return b, err
	}
	b.spillFile, err = os.Create(filepath.Join(dir, spillName))
	b.spill = bufio.NewWriterSize(b.spillFile, 256<<10)
	return b, err
}

// add takes the next series, and changes its list of chunks.
func (b *blockWriter) add(series labels.Labels, received []prompb.Chunk) error {
	if labels.Compare(series, b.last) <= 0 {
		return fmt.Errorf("the server has sent %s after %s, which is out of order", series, b.last)
	}
	b.metas = b.metas[:0]
	for _, c := range received {
		chunk, err := chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data)
		if err != nil {
			return err
		}
		b.metas = append(b.metas, chunks.Meta{Chunk: chunk, MinTime: c.MinTimeMs, MaxTime: c.MaxTimeMs})
		b.count(b.metas[len(b.metas)-1])
	}
	if err := b.chunks.WriteChunks(b.metas...); err != nil {
		return err
	}
	b.last = series
	b.meta.Stats.NumSeries++
	series.Range(func(l labels.Label) { b.addSymbol(l.Name); b.addSymbol(l.Value) })
	for i, m := range b.metas {
		received[i].Data = binary.AppendUvarint(received[i].Data[:0], uint64(m.Ref))
	}
	b.frame = readstream.AppendFrame(b.frame[:0], 0, &prompb.ChunkedSeries{Labels: prompb.FromLabels(series, nil), Chunks: received})
	_, err := b.spill.Write(b.frame)
	return err
}

func (b *blockWriter) addSymbol(text string) {
	if _, known := b.symbols[text]; !known {
		b.symbols[strings.Clone(text)] = struct{}{} // Or it would keep all of its series' labels.
	}
}

func (b *blockWriter) count(m chunks.Meta) {
	stats, samples := &b.meta.Stats, uint64(m.Chunk.NumSamples())
	stats.NumChunks++
	stats.NumSamples += samples
	if m.Chunk.Encoding() == chunkenc.EncXOR {
		stats.NumFloatSamples += samples
	} else {
		stats.NumHistogramSamples += samples
	}
	b.meta.MinTime, b.meta.MaxTime = min(b.meta.MinTime, m.MinTime), max(b.meta.MaxTime, m.MaxTime+1)
}

// finish leaves a whole block in the folder, and its files synced.
func (b *blockWriter) finish(ctx context.Context) error {
	err := b.chunks.Close()
	b.chunks = nil
	if err == nil {
		err = b.writeIndex(ctx)
	}
	if err != nil {
		return err
	} else if _, err := tombstones.WriteFile(slog.New(slog.DiscardHandler), b.dir, tombstones.NewMemTombstones()); err != nil {
		return err
	} else if err := os.Remove(b.spillFile.Name()); err != nil {
		return err
	}
	return writeJSON(filepath.Join(b.dir, "meta.json"), b.meta)
}

func (b *blockWriter) writeIndex(ctx context.Context) (err error) {
	if err := b.spill.Flush(); err != nil {
		return err
	} else if _, err := b.spillFile.Seek(0, io.SeekStart); err != nil {
		return err
	}
	w, err := index.NewWriter(ctx, filepath.Join(b.dir, "index"))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, w.Close()) }()
	symbols := slices.Sorted(maps.Keys(b.symbols))
	b.symbols = nil // The index has a table of its own.
	for _, text := range symbols {
		if err := w.AddSymbol(text); err != nil {
			return err
		}
	}
	var builder labels.ScratchBuilder
	var ref storage.SeriesRef
	return readstream.Each(b.spillFile, func(s *prompb.ChunkedSeries) error {
		b.metas = b.metas[:0]
		for _, c := range s.Chunks {
			place, _ := binary.Uvarint(c.Data)
			b.metas = append(b.metas, chunks.Meta{Ref: chunks.ChunkRef(place), MinTime: c.MinTimeMs, MaxTime: c.MaxTimeMs})
		}
		ref++
		return w.AddSeries(ref, s.ToLabels(&builder, nil), b.metas...)
	})
}

// discard removes whatever is still in the folder. Anything that it cannot is removed by the next block.
func (b *blockWriter) discard() {
	if b.chunks != nil {
		_ = b.chunks.Close()
	}
	_ = b.spillFile.Close()
	_ = os.RemoveAll(b.dir)
}
