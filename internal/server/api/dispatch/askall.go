package dispatch

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"vouch/internal/server/api/call"
)

// askAllTimeout keeps a server that hangs from holding up the report on the others.
const askAllTimeout = 2 * time.Second

// A Report is what one server said, or why it said nothing.
type Report[T any] struct {
	Server string `json:"server"`
	Data   T      `json:"data,omitzero"`
	Error  string `json:"error,omitempty"`
}

// AskAll asks every server, this one too, for the data of a GET.
func AskAll[T any](ctx context.Context, d *Dispatcher, path string) []Report[T] {
	ctx, cancel := context.WithTimeout(ctx, askAllTimeout)
	defer cancel()
	servers := d.Node.Status().Servers
	reports := make([]Report[T], len(servers))
	var asking sync.WaitGroup
	for i, s := range servers {
		asking.Go(func() {
			if err := d.getJSON(ctx, s.URL+path, &reports[i]); err != nil {
				reports[i].Error = err.Error()
			}
			reports[i].Server = s.Name
		})
	}
	asking.Wait()
	return reports
}

func (d *Dispatcher) getJSON(ctx context.Context, url string, into any) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	req.Header.Set(ForwardedHeader, "1")
	resp, err := d.peers.RoundTrip(req)
	if err != nil {
		return fmt.Errorf("it does not reply: %w", err)
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(io.LimitReader(resp.Body, call.MaxBody)).Decode(into); err != nil {
		return fmt.Errorf("cannot read its reply (%s): %w", resp.Status, err)
	}
	return nil
}

// FromEachServer returns their data by name, and a warning for each that has given none.
func FromEachServer[T any](d *Dispatcher, c *call.Call, path string) (data map[string]T, warnings []string) {
	data = map[string]T{}
	for _, r := range AskAll[T](c.R.Context(), d, path) {
		if r.Error != "" {
			warnings = append(warnings, fmt.Sprintf("The queries of %s are missing: %s", r.Server, r.Error))
		} else {
			data[r.Server] = r.Data
		}
	}
	return data, warnings
}
