package shardlog

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

// selfSigned returns settings that trust their own certificate and no other.
func selfSigned(t *testing.T) *tls.Config {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	must(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	cert, err := x509.ParseCertificate(der)
	must(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(cert)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
}

func TestMembersGossipOverTLSAndStrangersStayOut(t *testing.T) {
	t.Parallel()
	configs, member := testConfigs(t, 3, "s"), selfSigned(t)
	for i := range configs {
		configs[i].TLS = member
	}
	logs := openAll(t, configs)

	for _, l := range logs {
		heard := make(chan string, 1)
		stop, err := l.Listen("a topic.*", func(data []byte) {
			select {
			case heard <- string(data):
			default:
			}
		})
		must(t, err)
		await(t, l.cfg.Name+" hears the news", func() bool {
			logs[0].Announce("a topic.other", []byte("noise"))
			logs[0].Announce("a topic.*", []byte("news"))
			return len(heard) > 0
		})
		if got := <-heard; got != "news" {
			t.Errorf("%s heard %q", l.cfg.Name, got)
		}
		stop()
	}

	route := configs[0].Members[0].Addr
	guard, err := guardAddr(route)
	must(t, err)
	stranger := selfSigned(t)
	stranger.RootCAs = member.RootCAs
	for _, addr := range []string{route, guard} {
		must(t, greet(addr, member))
		if err := greet(addr, stranger); err == nil {
			t.Errorf("%s answers a stranger", addr)
		}
	}
}

// greet fails unless the port says something after the handshake. The guard
// answers nonsense with an HTTP error, and a route answers it with -ERR or INFO.
func greet(addr string, settings *tls.Config) error {
	settings = settings.Clone()
	settings.ServerName = "127.0.0.1"
	conn, err := tls.Dial("tcp", addr, settings)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	if _, err := fmt.Fprint(conn, "hello\r\n\r\n"); err != nil {
		return err
	}
	line, err := bufio.NewReader(conn).ReadString('\n')
	if strings.TrimSpace(line) != "" {
		return nil
	}
	return err
}
