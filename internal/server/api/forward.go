package api

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// forwardedHeader marks a request that has had its one hop.
const forwardedHeader = "Vouch-Forwarded"

// A Peer is another server of the cluster.
type Peer struct {
	URL string
	// Alive ends when the peer stops responding, which frees the requests that wait for it.
	Alive context.Context
}

func newPeerTransport() *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: time.Second}).DialContext,
		MaxIdleConnsPerHost: 256,
		MaxConnsPerHost:     1024,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
}

func (a *API) peersFor(c *call) []Peer {
	if c.r.Header.Get(forwardedHeader) != "" {
		return nil
	}
	return a.Node.Peers()
}

// forward has a ready peer serve the call. If it returns false, nothing has been sent to the client.
func (a *API) forward(ctx context.Context, c *call) bool {
	peers := a.peersFor(c)
	return len(peers) > 0 && a.forwardTo(ctx, c, peers[0], false)
}

// forwardOldCut looks for a peer that keeps a cut from before this server joined or restarted.
func (a *API) forwardOldCut(ctx context.Context, c *call) bool {
	return slices.ContainsFunc(a.peersFor(c), func(peer Peer) bool { return a.forwardTo(ctx, c, peer, true) })
}

// peersMayKeepCut reports whether forwardOldCut had peers to ask, and reached none.
func (a *API) peersMayKeepCut(c *call) bool {
	return !c.cutDenied && c.r.Header.Get(forwardedHeader) == "" && len(a.Node.Status().Servers) > 1
}

func (a *API) forwardTo(ctx context.Context, c *call, peer Peer, needsCut bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(peer.Alive, cancel)()

	req, err := http.NewRequestWithContext(ctx, c.r.Method, peer.URL+c.r.URL.RequestURI(), bytes.NewReader(c.body))
	if err != nil {
		return false
	}
	req.Header.Set(forwardedHeader, "1")
	if t := c.team(); t != nil { // The peer sees only this server's certificate.
		req.Header.Set(apiv1.TeamHeader, t.Name)
	}
	req.Header["Content-Type"] = c.r.Header["Content-Type"]
	req.Header["Idempotency-Key"] = nil // Not sent; lets net/http replace a connection that closed while idle.
	resp, err := a.peers.RoundTrip(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	// The reply is read whole first, so that a peer that dies midway leaves the call to us.
	body := bytes.NewBuffer(make([]byte, 0, min(resp.ContentLength, maxPooled)+bytes.MinRead))
	if _, err := io.Copy(body, resp.Body); err != nil {
		return false
	}
	if needsCut && resp.StatusCode != http.StatusOK && bytes.Contains(body.Bytes(), []byte(`"refused":"`+refusal.CutExpired+`"`)) {
		c.cutDenied = true
		return false
	}
	// Each server takes up a plan in its own time. Ours may have said that the query is planned, and a peer must not unsay that.
	if !needsCut && resp.StatusCode == http.StatusServiceUnavailable && resp.Header.Get(apiv1.RefusedHeader) == string(refusal.Unplanned) {
		return false
	}
	for _, name := range []string{"Retry-After", apiv1.RefusedHeader} {
		if value, ok := resp.Header[name]; ok {
			c.w.Header()[name] = value
		}
	}
	if encoding, ok := resp.Header["Content-Encoding"]; ok { // Remote read has its own.
		c.w.Header()["Content-Encoding"] = encoding
		c.r.Header.Del("Accept-Encoding")
	}
	a.metrics.forwarded.Inc()
	c.send(resp.StatusCode, resp.Header["Content-Type"], body.Bytes())
	return true
}
