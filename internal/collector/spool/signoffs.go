package spool

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// The file of sign-offs is not synced, and counts as empty if it is damaged or of another version:
//
//	CRC-32C of the rest (4) | version | for each: producer, epoch, time
const signOffsName, signOffsVersion = "signed-off", 1

// A SignOff is one that the cluster has been told of.
type SignOff struct {
	Epoch uint64
	Told  int64 // when it last was
}

// Stream is as for a Queue.
func (s *Spool) Stream() batch.Stream { return s.stream }

// SignOffs returns those that were last saved, by producer.
func (s *Spool) SignOffs() map[string]SignOff {
	all := map[string]SignOff{}
	file, _ := os.ReadFile(filepath.Join(s.dir, signOffsName)) // It is missing until the first.
	if len(file) < 5 || binary.LittleEndian.Uint32(file) != crc32.Checksum(file[4:], castagnoli) || file[4] != signOffsVersion {
		return all
	}
	for d := codec.NewDecoder(file[5:]); d.Len() > 0 && d.Err() == nil; {
		producer := d.Text()
		all[producer] = SignOff{d.Uvarint64(), d.Varint64()}
	}
	return all
}

// SaveSignOffs replaces them.
func (s *Spool) SaveSignOffs(all map[string]SignOff) {
	file := []byte{4: signOffsVersion}
	for producer, one := range all {
		file = append(binary.AppendUvarint(file, uint64(len(producer))), producer...)
		file = binary.AppendVarint(binary.AppendUvarint(file, one.Epoch), one.Told)
	}
	binary.LittleEndian.PutUint32(file, crc32.Checksum(file[4:], castagnoli))
	path := filepath.Join(s.dir, signOffsName)
	err := os.WriteFile(path+".new", file, 0o600)
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	s.warn(err)
}
