package guard

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"vouch/internal/log/shardlog/layout"
	"vouch/internal/log/shardlog/natsdisk"
)

const ledgerFile = "guard.json"

// ledger is what a member keeps on disk about itself and its peers.
type ledger struct {
	Name    string            `json:"name"`
	Members []string          `json:"members"`
	Layout  layout.Layout     `json:"layout"` // The newest heard of.
	Disk    condition         `json:"disk"`
	Formed  bool              `json:"formed"`
	Count   uint64            `json:"count"` // Rises at every start and tick, and is synced before anyone hears it.
	Seen    map[string]uint64 `json:"seen"`
	Marks   natsdisk.Marks    `json:"marks"`
	File    string            `json:"file"` // The identity of the very file that this was written to.
}

// sealed is the ledger's form on disk.
type sealed struct {
	Ledger json.RawMessage `json:"ledger"`
	CRC    uint32          `json:"crc"`
}

// readLedger returns the ledger in dir. In place of one that is missing or
// corrupt it returns a blank, with only the disk's condition filled in.
func readLedger(dir string) (ledger, error) {
	path := filepath.Join(dir, ledgerFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(DataDir(dir)); errors.Is(err, fs.ErrNotExist) {
			return ledger{Disk: empty}, nil
		}
	} else if err != nil {
		return ledger{}, fmt.Errorf("cannot read the guard's ledger: %w", err)
	}
	var s sealed
	var l ledger
	if json.Unmarshal(data, &s) != nil || crc32.ChecksumIEEE(s.Ledger) != s.CRC || json.Unmarshal(s.Ledger, &l) != nil {
		return ledger{Disk: damaged, Formed: true}, nil
	}
	if l.Disk == sound && l.File != fileIdentity(path) {
		l.Disk = copied
	}
	return l, nil
}

// write replaces the ledger in dir, atomically and durably.
func (l ledger) write(dir string) error {
	path := filepath.Join(dir, ledgerFile)
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	l.File = fileIdentity(f.Name())
	body, err := json.Marshal(l)
	if err == nil {
		err = json.NewEncoder(f).Encode(sealed{body, crc32.ChecksumIEEE(body)})
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return syncDir(dir)
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
