package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"sync"
	"time"
)

// A Writer appends to a record, from any goroutine.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error // the first failure
}

// Create starts a record.
func Create(path string, h Header) (*Writer, error) {
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		return nil, err
	}
	w, err := Open(path)
	if err == nil {
		w.Add(h)
	}
	return w, err
}

// Open appends to a record that another process may be writing too. Each entry is one write, so they do not mix.
func Open(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file}, nil
}

// Add writes one of a Record's entries under the name of its type.
func (w *Writer) Add(entry any) {
	line, err := json.Marshal(map[string]any{reflect.TypeOf(entry).Name(): entry})
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.file.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Note writes an event that happens now.
func (w *Writer) Note(kind, subject, detail string) {
	w.Add(Event{At: time.Now(), Kind: kind, Subject: subject, Detail: detail})
}

// Close ends the record, and reports whether all of it was written.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read loads a record.
func Read(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := new(Record)
	for lines := json.NewDecoder(bufio.NewReader(file)); ; {
		line := struct {
			Header *Header
			Event  *Event
			Scrape *Scrape
			Push   *Push
			Query  *Query
			Plan   *Plan
			Probe  *Probe

			BulkPush  *BulkPush
			BulkQuery *BulkQuery
		}{Header: &r.Header}
		if err := lines.Decode(&line); errors.Is(err, io.EOF) {
			return r, nil
		} else if err != nil {
			return nil, fmt.Errorf("cannot read %s: %w", path, err)
		}
		collect(&r.Events, line.Event)
		collect(&r.Scrapes, line.Scrape)
		collect(&r.Pushes, line.Push)
		collect(&r.Queries, line.Query)
		collect(&r.Plans, line.Plan)
		collect(&r.Probes, line.Probe)
		collect(&r.BulkPushes, line.BulkPush)
		collect(&r.BulkQueries, line.BulkQuery)
	}
}

func collect[T any](list *[]T, entry *T) {
	if entry != nil {
		*list = append(*list, *entry)
	}
}
