package line

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
)

// remoteFile, in a host's folder, has the address of its line's controls. That ends in a secret, so
// only who can read the file can use them.
const remoteFile = "line.url"

// Status is a line as its host reports it.
type Status struct {
	Depot string `json:"depot"`
	Cut   bool   `json:"cut"`
}

// Offer adds the line's controls to a mux that is served at url, and leaves their address in dir.
func (l *Line) Offer(mux *http.ServeMux, url, dir, depot string) error {
	secret := "/" + rand.Text()
	route := func(method, action string, do func(context.Context) (any, error)) {
		mux.HandleFunc(method+" "+secret+"/"+action, func(w http.ResponseWriter, r *http.Request) {
			if result, err := do(r.Context()); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
			} else {
				json.NewEncoder(w).Encode(result) // It fails only if the client has gone.
			}
		})
	}
	route(http.MethodGet, "status", func(context.Context) (any, error) { return Status{depot, l.cut.Load()}, nil })
	route(http.MethodPost, "cut", func(context.Context) (any, error) { l.cut.Store(true); return nil, nil })
	route(http.MethodPost, "mend", func(context.Context) (any, error) { l.cut.Store(false); return nil, nil })
	route(http.MethodPost, "replay", func(ctx context.Context) (any, error) { return l.replay(ctx) })
	return os.WriteFile(filepath.Join(dir, remoteFile), []byte(url+secret), 0o600)
}

// A Remote controls the line of the host that runs in a folder, whoever started it.
type Remote struct{ Dir string }

// Status fails if the host is not running.
func (r Remote) Status(ctx context.Context) (s Status, err error) {
	err = r.call(ctx, http.MethodGet, "status", &s)
	return s, err
}

// Cut makes every request of the host fail, until Mend.
func (r Remote) Cut(ctx context.Context) error { return r.call(ctx, http.MethodPost, "cut", new(any)) }

// Mend undoes Cut.
func (r Remote) Mend(ctx context.Context) error {
	return r.call(ctx, http.MethodPost, "mend", new(any))
}

// Replay sends the host's last batches again.
func (r Remote) Replay(ctx context.Context) (done Replay, err error) {
	err = r.call(ctx, http.MethodPost, "replay", &done)
	return done, err
}

func (r Remote) call(ctx context.Context, method, action string, result any) error {
	url, err := os.ReadFile(filepath.Join(r.Dir, remoteFile))
	if err != nil {
		return err
	}
	reply, err := exchange(ctx, http.DefaultTransport, method, string(url)+"/"+action, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(reply, result)
}
