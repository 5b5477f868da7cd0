package demo

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/cluster"
	"vouch/internal/cli/demo/line"
)

// A host that has been paused is left out after statusTimeout.
const statusTimeout, askedAtOnce = time.Second, 32

type host struct {
	Name string `json:"name"`
	line.Status
	remote line.Remote
}

type hosts []host

func hostsOf(m cluster.Manifest) (all hosts) {
	for _, p := range m.Processes {
		if p.Role == cluster.Host {
			all = append(all, host{Name: p.Name, remote: line.Remote{Dir: p.Dir}})
		}
	}
	return all
}

// running returns the hosts that are running. They keep their own state, as anyone may restart them.
func (all hosts) running(ctx context.Context) hosts {
	found := slices.Clone(all)
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i := range found {
		asking.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			found[i].Status, err = found[i].remote.Status(ctx)
			return err
		})
	}
	asking.Wait() // Those that failed have no depot.
	return slices.DeleteFunc(found, func(h host) bool { return h.Depot == "" })
}

func (all hosts) cut(r *http.Request) (any, error)  { return nil, all.inDepot(r, line.Remote.Cut) }
func (all hosts) mend(r *http.Request) (any, error) { return nil, all.inDepot(r, line.Remote.Mend) }

func (all hosts) inDepot(r *http.Request, do func(line.Remote, context.Context) error) (err error) {
	depot := r.FormValue("depot")
	members := slices.DeleteFunc(all.running(r.Context()), func(h host) bool { return h.Depot != depot })
	if len(members) == 0 {
		return fmt.Errorf("no running host is in the depot %q", depot)
	}
	for _, h := range members {
		err = errors.Join(err, do(h.remote, r.Context()))
	}
	return err
}

func (all hosts) replay(r *http.Request) (any, error) {
	name := r.FormValue("host")
	i := slices.IndexFunc(all, func(h host) bool { return h.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("there is no host %q", name)
	}
	done, err := all[i].remote.Replay(r.Context())
	if err != nil {
		return nil, fmt.Errorf("cannot replay %s: %w", name, err)
	}
	return done, nil
}
