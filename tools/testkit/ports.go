package testkit

import (
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
	"time"
)

// A server's ports are counted up from one, so the kernel cannot pick them. These lie below the
// kernel's own range, so that no connection takes one while its server is down. Single ones lie apart
// from blocks, of which a few dozen scattered ports would spoil most.
const (
	firstSingle, singles          = 10000, 2000
	firstBlock, blocks, blockSize = 12000, 64, 300
)

// Address is a port on loopback.
func Address(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// LogAddress reserves the port of a member of the log until the test ends.
func LogAddress(t testing.TB) string {
	t.Helper()
	var port int
	awaitPorts(t, "a port is free", func() bool {
		port = firstSingle + rand.N(singles)
		return claim(t, port) && free(port, 1)
	})
	return Address(port)
}

// Ports reserves the 300 ports of a cluster until the test ends, and returns the first.
func Ports(t testing.TB) (first int) {
	t.Helper()
	awaitPorts(t, "a block of ports is free", func() bool {
		first = firstBlock + blockSize*rand.N(blocks)
		return claim(t, first) && free(first, blockSize)
	})
	return first
}

// awaitPorts leaves other tests the time to end and give theirs back.
var awaitPorts = Within(5 * time.Minute)

// claim holds the UDP port of the same number, which tells tests in any process to keep off.
func claim(t testing.TB, port int) bool {
	c, err := net.ListenPacket("udp", Address(port))
	if err == nil {
		t.Cleanup(func() { c.Close() })
	}
	return err == nil
}

func free(first, count int) bool {
	for i := range count {
		l, err := net.Listen("tcp", Address(first+i))
		if err != nil {
			return false
		}
		l.Close()
	}
	return true
}
