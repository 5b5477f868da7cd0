package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/prometheus/prometheus/tsdb/fileutil"
)

// checkField begins the last field of a file, which has the length and the checksum of all before it. Earlier versions ignore it.
const checkField = `,"checksum":`

var errDamaged = errors.New("its checksum is wrong")

// writeJSON replaces a file with an object, atomically and durably.
func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	text = bytes.TrimSuffix(text, []byte("}"))
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%s%s[%d,%d]}\n", text, checkField, len(text), crc32.ChecksumIEEE(text))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return fileutil.Rename(f.Name(), path)
}

// readJSON reads what writeJSON wrote. It believes a file that has no checksum, and one that is whole at another length: that is an edit, and no damage.
func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var last struct{ Checksum [2]uint32 }
	if err := json.Unmarshal(text, &last); err != nil {
		return err
	}
	if n := bytes.LastIndex(text, []byte(checkField)); n == int(last.Checksum[0]) && crc32.ChecksumIEEE(text[:n]) != last.Checksum[1] {
		return errDamaged
	}
	return json.Unmarshal(text, v)
}
