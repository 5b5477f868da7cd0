package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/server/api/clusterapi"
	"vouch/internal/server/api/dispatch"
)

// Founders that have all lost their disks, and are cut off, found a second cluster. The servers of the first claim them once they
// can. A claimed server refuses queries and samples. If it has no samples, it also goes back by itself, as one with an empty folder.

var errClaimed = errors.New("an older cluster wants this server back")

// unwitnessed gives the time of the founding while nobody but the servers says that it was the first, and otherwise zero.
// Founders that are cut off cannot tell, but a collector of an earlier cluster can.
func (s *server) unwitnessed(b *dispatch.Backend) func() int64 {
	return func() int64 {
		if s.witnessed.Load() || !b.Store.IsUnused() {
			return 0
		} else if founded, restored := b.Log.Founded(); !restored {
			return founded
		}
		return 0
	}
}

// claim may fail, since the next probe leads to another.
func (p *peer) claim(ctx context.Context, standing []byte) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+clusterapi.ClaimPath, bytes.NewReader(standing))
	if err != nil || standing == nil {
		return
	}
	req.Header.Set("Content-Type", "application/json")
	if resp, err := p.client.Do(req); err == nil {
		resp.Body.Close()
	}
}

// giveWay sets aside all that the second cluster has saved here. The log goes last, so after a crash the server is merely claimed again.
func (s *server) giveWay() error {
	s.abandoned = s.Backend().Log.History().Cluster
	aside := filepath.Join(s.cfg.Dir, "second-cluster-"+s.abandoned)
	s.log.Warn("going back to the older cluster; repeat there any change of rules or queries since the second was founded; its folder can be deleted", "folder", aside)
	err := os.MkdirAll(aside, 0o700)
	for _, name := range []string{"store", "archives", "log"} {
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = fileutil.Replace(filepath.Join(s.cfg.Dir, name), filepath.Join(aside, name))
		}
	}
	if err != nil {
		return fmt.Errorf("cannot set a second cluster's files aside (%w); start this server on an empty --dir", err)
	}
	return nil
}
