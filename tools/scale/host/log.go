package host

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"time"
)

const logFile = "host.log"

// An Event is what an entry of a host's log tells of.
type Event uint8

// Entry.N is a scrape for the first four, and a size in bytes for the next three.
const (
	Served Event = iota
	Sent
	Acked
	Refused
	Requested
	Replied
	Replayed
	Started
	Pushes // the host has an agent, and no collector
)

// An Entry is one record of a host's log.
type Entry struct {
	Event  Event
	Micros int64 // since 1970
	N      int64
}

// A log is not buffered, so it has all that a killed host had done.
type log struct{ file *os.File }

func openLog(dir string) (_ *log, fresh bool, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, false, err
	}
	path := filepath.Join(dir, logFile)
	_, missing := os.Stat(path)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	return &log{file}, missing != nil, err
}

func (l *log) add(event Event, ns ...int64) {
	for _, n := range ns {
		binary.Write(l.file, binary.LittleEndian, Entry{event, time.Now().UnixMicro(), n}) // A lost entry fails the audit.
	}
}

// ReadLog returns the log of the host that runs in dir.
func ReadLog(dir string) ([]Entry, error) {
	data, err := os.ReadFile(filepath.Join(dir, logFile))
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(data)/binary.Size(Entry{}))
	_, err = binary.Decode(data, binary.LittleEndian, entries)
	return entries, err
}
