package proxy

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/wire/access"
)

// startSlowServer does as little as it can. Its replies take 0.3 s and have 12 KB on average, as in a rush at full size.
func startSlowServer(b *testing.B) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { listener.Close() })
	answer := bytes.Repeat([]byte("x"), 1<<20)
	serve := func(conn net.Conn) {
		defer conn.Close()
		request := make([]byte, 1024)
		for {
			if _, err := conn.Read(request); err != nil {
				return
			}
			if request[0] == 'P' { // and no probe
				time.Sleep(rand.N(600 * time.Millisecond))
			}
			size := min(len(answer), int(4000*math.Exp(1.5*rand.NormFloat64())))
			head := fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nVouch-Certificate: %s\r\nContent-Length: %d\r\n\r\n", answer[:100], size)
			(&net.Buffers{head, answer[:size]}).WriteTo(conn)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return "http://" + listener.Addr().String()
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRush has 2,000 reads under way through a port, so that little of each is in the processor's caches. It includes both far ends.
func BenchmarkRush(b *testing.B) {
	const clients, readsEach = 2000, 10
	var urls []string
	for range 8 {
		urls = append(urls, startSlowServer(b))
	}
	p := New(func() ([]string, int) { return urls, len(urls) }, nil, prometheus.NewRegistry())
	run(b, p)
	var port access.Port
	listener, err := port.Listen("127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	guarded := port.Guard(p, func(*http.Request) access.Role { return access.Read }, nil)
	var serving sync.WaitGroup
	serving.Go(func() { port.Serve(b.Context(), guarded, listener, slog.New(slog.DiscardHandler)) })
	b.Cleanup(serving.Wait)
	defer debug.SetGCPercent(debug.SetGCPercent(200)) // about as memory.SpaceCollections does

	var all [clients]*bufio.ReadWriter
	for i := range all {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			b.Fatal(err)
		}
		defer conn.Close()
		all[i] = bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn))
		fmt.Fprint(conn, "GET /api/v1/labels HTTP/1.1\r\nHost: localhost\r\n\r\n")
		readReply(b, all[i].Reader)
	}
	var asked atomic.Int64
	rush := func() {
		var asking sync.WaitGroup
		for _, client := range all {
			asking.Go(func() {
				for range readsEach {
					form := fmt.Sprint("query=", strings.Repeat("x", 200), asked.Add(1))
					fmt.Fprintf(client, "POST /api/v1/query HTTP/1.1\r\nHost: localhost\r\nUser-Agent: Grafana\r\nAccept-Encoding: gzip\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s", len(form), form)
					client.Flush()
					readReply(b, client.Reader)
				}
			})
		}
		asking.Wait()
	}
	rush()
	before := processorTime()
	for b.Loop() {
		rush()
	}
	b.ReportMetric(float64((processorTime()-before).Microseconds())/float64(b.N*clients*readsEach), "cpu-µs/read")
}

func readReply(b *testing.B, from *bufio.Reader) {
	resp, err := http.ReadResponse(from, nil)
	if err == nil {
		_, err = io.Copy(io.Discard, resp.Body)
	}
	if err != nil || resp.StatusCode != http.StatusOK {
		b.Error(resp, err)
	}
}
