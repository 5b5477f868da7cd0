package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"syscall"

	"vouch/internal/wire/batch"
)

const (
	streamName    = "stream"
	lostName      = "lost"
	segmentFormat = "%016x_%d"
	headerBytes   = 24
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	id      uint64 // grows with time, across producers
	name    string
	span    batch.Span
	records int
	bytes   int64
	open    bool // for appending
}

// segmentName includes the first time, so that a segment with no readable record still says what is lost.
func segmentName(id uint64, from int64) string { return fmt.Sprintf(segmentFormat, id, from) }

type record struct {
	span  batch.Span
	batch []byte
}

func encodeRecord(encoded []byte, span batch.Span) []byte {
	b := make([]byte, headerBytes, headerBytes+len(encoded))
	binary.LittleEndian.PutUint32(b, uint32(len(encoded)))
	binary.LittleEndian.PutUint64(b[8:], uint64(span.From))
	binary.LittleEndian.PutUint64(b[16:], uint64(span.To))
	b = append(b, encoded...)
	binary.LittleEndian.PutUint32(b[4:], crc32.Checksum(b[8:], castagnoli))
	return b
}

// starved reports whether an error is for want of descriptors or memory, and so says nothing about the file.
func starved(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// read returns a file's records up to the first damage, and whether that is all of it. It fails only if starved.
func (q *Queue) read(name string) (records []record, whole bool, _ error) {
	b, err := os.ReadFile(q.path(name))
	if starved(err) {
		return nil, false, err
	}
	for len(b) >= headerBytes {
		end := headerBytes + int64(binary.LittleEndian.Uint32(b))
		if end > int64(len(b)) || binary.LittleEndian.Uint32(b[4:]) != crc32.Checksum(b[8:end], castagnoli) {
			break
		}
		span := batch.Span{From: int64(binary.LittleEndian.Uint64(b[8:])), To: int64(binary.LittleEndian.Uint64(b[16:]))}
		records = append(records, record{span, b[headerBytes:end]})
		b = b[end:]
	}
	return records, err == nil && len(b) == 0 && len(records) > 0, nil
}

func (q *Queue) write(name string, b []byte, mode int) error {
	q.spool.queues[q.folder] = q
	if err := os.MkdirAll(q.path(""), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(q.path(name), os.O_WRONLY|os.O_CREATE|mode, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	return errors.Join(err, f.Close())
}

// checkFormat fails if a sound record holds a batch that this program cannot read. It writes nothing.
func (q *Queue) checkFormat() error {
	files, _ := os.ReadDir(q.path("")) // load deals with what cannot be read.
	for _, file := range files {
		if strings.HasPrefix(file.Name(), lostName) { // It, and a draft of it, hold a span and no batch.
			continue
		}
		records, _, _ := q.read(file.Name())
		for _, r := range records {
			if _, err := batch.ProducerOf(r.batch); err != nil {
				return fmt.Errorf("%s: %w", q.path(file.Name()), err)
			}
		}
	}
	return nil
}

// load finds the segments of an earlier run. What is damaged in one may reach to the start of the next.
func (q *Queue) load(now int64) error {
	if records, _, err := q.read(lostName); err != nil {
		return err
	} else if len(records) > 0 {
		q.lost = &records[0].span
	}
	files, err := os.ReadDir(q.path(""))
	if starved(err) {
		return err
	}
	q.spool.warn(err)
	until := now
	for _, file := range slices.Backward(files) {
		s := segment{name: file.Name()}
		if _, err := fmt.Sscanf(s.name, segmentFormat, &s.id, &s.span.From); err != nil {
			continue
		}
		q.spool.nextID = max(q.spool.nextID, s.id+1)
		if whole, err := q.scan(&s); err != nil {
			return err
		} else if !whole {
			q.spool.logger.Warn("part of the spool is damaged; its samples are lost, and answers will name the gap; check the disk", "file", q.path(s.name))
			q.lose(batch.Span{From: min(s.span.To, until-1), To: max(s.span.To, until)})
		}
		until = s.span.From
		if s.records == 0 {
			q.spool.warn(os.Remove(q.path(s.name)))
			continue
		}
		q.segments = append(q.segments, s)
		q.spool.bytes += s.bytes
	}
	slices.Reverse(q.segments)
	return nil
}

// scan fills in a segment from its file, and reports whether all of that can be sent.
func (q *Queue) scan(s *segment) (bool, error) {
	s.span.To = s.span.From
	records, whole, err := q.read(s.name)
	for _, r := range records {
		q.producer, _ = batch.ProducerOf(r.batch) // checkFormat has read it.
		s.span = hull(s.span, r.span)
		s.records++
		s.bytes += int64(headerBytes + len(r.batch))
	}
	return whole, err
}
