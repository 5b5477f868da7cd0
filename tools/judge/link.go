package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// A link is a sender's connection through a TCP balancer. It stays with its URL until the connection fails, or the target closes it.
type link struct {
	client *http.Client
	url    int
}

// deliver retries until 2xx or the end of ctx, and returns the number of the URL that took the push.
func (p *Producers) deliver(ctx context.Context, body []byte, via *link) (url int) {
	for wait := 50 * time.Millisecond; ; wait = min(2*wait, 2*time.Second) {
		url = via.url % len(p.urls)
		status, reply := p.post(ctx, body, via)
		if status/100 == 2 || ctx.Err() != nil {
			return url
		}
		p.stats.Load().count("push_retries", outcome(status))
		p.timeline.Load().at(now(), func(b *Bucket) {
			if status == 0 {
				b.PushesUnanswered++
			} else {
				b.PushesRefused++
			}
		})
		logOnce("push: "+outcome(status), reply)
		sleepUntil(ctx, time.Now().Add(wait))
	}
}

// post returns status 0 if there was no reply.
func (p *Producers) post(ctx context.Context, body []byte, via *link) (status int, reply string) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, "POST", p.urls[via.url%len(p.urls)], bytes.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	req.Header.Set("Content-Type", "application/x-protobuf")
	req.Header.Set("Content-Encoding", "snappy")
	req.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	resp, err := via.client.Do(req)
	if err != nil {
		via.url++
		return 0, err.Error()
	}
	defer resp.Body.Close()
	if resp.Close {
		via.url = int(p.turn.Add(1))
	}
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

// tallyAck counts a push that has just been acknowledged, from when it was first sent. With nothing in its way, it would have been sent when due.
func (p *Producers) tallyAck(url int, sent, due time.Time) {
	took, stats := time.Since(sent), p.stats.Load()
	stats.observe("push_ack", took)
	p.timeline.Load().at(now(), func(b *Bucket) {
		b.acks = append(b.acks, 1000*took.Seconds())
		b.PushShares[url]++
	})
	switch {
	case Millis(sent.UnixMilli()) >= Millis(p.zero.Load())+p.calmFor:
	case sent.Sub(due) > (p.fleet.interval / 3).Duration():
		stats.observe("calm_ack_late", took)
	default:
		stats.observe("calm_ack_punctual", took)
	}
}

func outcome(status int) string {
	if status == 0 {
		return "no reply"
	}
	return fmt.Sprint("HTTP ", status)
}
