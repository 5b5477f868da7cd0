// Command failover stands for a client that moves to another server, as a load balancer with
// retries would. The judge waits for a paused server, which measures only the pause.
//
//	failover LISTEN SERVER_URL...
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

const (
	// hedgeDelay is how long a server may take before the next is asked too.
	hedgeDelay = 100 * time.Millisecond
	// unhealthyFor is how long a server that was overtaken is asked last.
	unhealthyFor = time.Second
)

type server struct {
	url       string
	unhealthy atomic.Int64 // until then
}

type proxy struct {
	servers []*server
	client  *http.Client
	turn    atomic.Uint64
}

type reply struct {
	from   int
	status int
	body   []byte
	err    error
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: failover LISTEN SERVER_URL...")
	}
	p := &proxy{client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2048, DisableCompression: true}}}
	for _, url := range os.Args[2:] {
		p.servers = append(p.servers, &server{url: url})
	}
	log.Fatal(http.ListenAndServe(os.Args[1], p))
}

// order takes the servers in turn, with the marked unhealthy ones last.
func (p *proxy) order() []*server {
	var good, unhealthy []*server
	for _, s := range p.servers {
		if s.unhealthy.Load() > time.Now().UnixNano() {
			unhealthy = append(unhealthy, s)
		} else {
			good = append(good, s)
		}
	}
	first := int(p.turn.Add(1) % uint64(max(1, len(good))))
	return append(append(good[first:], good[:first]...), unhealthy...)
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	order, replies := p.order(), make(chan reply, len(p.servers))
	for asked, failed := 0, 0; failed < len(order); {
		var overdue <-chan time.Time
		if asked < len(order) {
			go func(i int) { replies <- p.ask(r.Context(), i, order[i].url, r, body) }(asked)
			asked, overdue = asked+1, time.After(hedgeDelay)
		}
		select {
		case <-overdue:
		case got := <-replies:
			if err = got.err; err != nil {
				failed++
				continue
			}
			for _, s := range order[:got.from] {
				s.unhealthy.Store(time.Now().Add(unhealthyFor).UnixNano())
			}
			w.WriteHeader(got.status)
			w.Write(got.body)
			return
		}
	}
	http.Error(w, fmt.Sprint("no server replied: ", err), http.StatusBadGateway)
}

func (p *proxy) ask(ctx context.Context, from int, base string, r *http.Request, body []byte) reply {
	req, err := http.NewRequestWithContext(ctx, r.Method, base+r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return reply{err: err}
	}
	req.Header.Set("Content-Type", r.Header.Get("Content-Type"))
	resp, err := p.client.Do(req)
	if err != nil {
		return reply{err: err}
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return reply{from, resp.StatusCode, text, err}
}
