package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// A sentinel is a small file that holds its own identity, and the number of the last write that was synced:
//
//	count (8 bytes)  identity  checksum (4)
//
// No copy of the file has that identity. The file is made anew every second, so that an older one does not
// have it either, even if it is copied over this one. The count is raised in place and not synced, as a lower one does no harm.
type sentinel struct {
	path string

	mu       sync.Mutex // Guards the rest.
	file     *os.File
	identity string
	count    uint64 // Zero until this process has written.
	renewed  uint64 // The count when the file was made.
}

func encodeSentinel(count uint64, identity string) []byte {
	data := append(binary.BigEndian.AppendUint64(nil, count), identity...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// read takes a sentinel file that is missing or damaged for that of a copy.
func (s *sentinel) read() (count uint64, copied bool, err error) {
	data, err := os.ReadFile(s.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, false, err
	}
	end := len(data) - 4
	if end < 8 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return 0, true, nil
	}
	return binary.BigEndian.Uint64(data), string(data[8:end]) != fileIdentity(s.path), nil
}

func (s *sentinel) raise(count uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count = count
	if s.file != nil {
		_, _ = s.file.WriteAt(encodeSentinel(count, s.identity), 0) // RenewSentinel makes up for it.
	}
}

// RenewSentinel makes the sentinel file anew, if anything has been written since it last did. Until this process has written, the old
// one stays, with its word against the disk. Call it about once a second, and not from two goroutines at once.
func (l *Log) RenewSentinel() error {
	s := &l.sentinel
	s.mu.Lock()
	count := s.count
	first := s.file == nil
	s.mu.Unlock()
	if count == s.renewed {
		return nil
	}
	file, err := os.OpenFile(s.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	identity := fileIdentity(file.Name())
	_, err = file.Write(encodeSentinel(count, identity))
	if err = errors.Join(err, file.Sync()); err == nil {
		err = os.Rename(file.Name(), s.path)
	}
	if err == nil && first {
		err = syncDir(filepath.Dir(s.path))
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	err = s.close()
	s.file = file
	s.identity = identity
	s.renewed = count
	return err
}

func (s *sentinel) close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
