package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	manifestFile = "cluster.json"
	serversFile  = "servers"
	zonesFile    = "zones"
	// newFile marks a folder whose cluster has yet to be founded. In any other, servers that are empty have lost their data.
	newFile = "new"
)

// Nodes says how many servers the cluster in dir has, or 0 if there is none.
func Nodes(dir string) int { return readCount(filepath.Join(dir, serversFile)) }

// Zones says how many zones it was last started with, or 0 if that is not known.
func Zones(dir string) int { return readCount(filepath.Join(dir, zonesFile)) }

func readCount(path string) int {
	text, _ := os.ReadFile(path)
	n, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return n
}

// ReadManifest reads the manifest of the cluster that runs in dir.
func ReadManifest(dir string) (m Manifest, err error) {
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	return m, err
}

// claim checks that the folder's data suits the configuration. Clients wait for the manifest, so
// the one of an earlier run has to go.
func (c Config) claim() error {
	if n := Nodes(c.Dir); n == 0 {
		if err := os.WriteFile(filepath.Join(c.Dir, newFile), nil, 0o644); err != nil {
			return err
		}
	} else if n != c.Nodes {
		return fmt.Errorf("%s holds a cluster of %d servers; resume it with --nodes %d, or choose another --dir", c.Dir, n, n)
	}
	if err := os.Remove(filepath.Join(c.Dir, manifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.WriteFile(filepath.Join(c.Dir, zonesFile), fmt.Appendln(nil, c.Zones), 0o644); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.Dir, serversFile), fmt.Appendln(nil, c.Nodes), 0o644)
}

// write makes the manifest appear whole.
func (m Manifest) write(dir string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dir, manifestFile)
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
