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
)

// Nodes says how many servers the cluster in dir has, or 0 if there is none.
func Nodes(dir string) int {
	text, _ := os.ReadFile(filepath.Join(dir, serversFile))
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
	if n := Nodes(c.Dir); n != 0 && n != c.Nodes {
		return fmt.Errorf("%s holds a cluster of %d servers; resume it with --nodes %d, or choose another --dir", c.Dir, n, n)
	}
	if err := os.Remove(filepath.Join(c.Dir, manifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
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
