package shardlog

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/wire/format"
)

var greeting = fmt.Sprintf("\x00vouch log %d\n", format.Current)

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
		eventually(t, l.cfg.Name+" hears the news", func() bool {
			logs[0].Announce("a topic.other", []byte("noise"))
			logs[0].Announce("a topic.*", []byte("news"))
			return len(heard) > 0
		})
		if got := <-heard; got != "news" {
			t.Errorf("%s heard %q", l.cfg.Name, got)
		}
		stop()
	}

	addr, stranger := configs[0].Members[0].Addr, selfSigned(t)
	stranger.RootCAs = member.RootCAs
	must(t, greet(addr, member))
	if err := greet(addr, stranger); err == nil {
		t.Errorf("%s answers a stranger", addr)
	}
}

func TestAnAskIsAnsweredOverTLSByTheMemberOfThatNameAlone(t *testing.T) {
	t.Parallel()
	configs, member := testConfigs(t, 3, "s"), selfSigned(t)
	for i := range configs {
		configs[i].TLS = member
	}
	logs := openAll(t, configs)
	var answered atomic.Bool
	eventually(t, "b answers", func() bool {
		addr := configs[1].self().Addr
		logs[0].mesh.Ask("c", addr, func(string, []byte) { t.Error("b answers for c") })
		logs[0].mesh.Ask("b", addr, func(_ string, standing []byte) {
			if len(standing) > 0 {
				answered.Store(true)
			}
		})
		return answered.Load()
	})
}

// greet fails unless the port says something to one who would listen.
func greet(addr string, settings *tls.Config) error {
	conn, err := tls.Dial("tcp", addr, settings)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	if _, err := fmt.Fprint(conn, greeting, `{"From":"z","To":"a"}`, "\n"); err != nil {
		return err
	}
	_, err = bufio.NewReader(conn).ReadString('\n')
	return err
}

// The stranger knows the protocol and the history, and calls in a member's name and in its own.
func TestAStrangerCannotPutAWordInOnAnOpenCluster(t *testing.T) {
	t.Parallel()
	ctx, configs := testContext(t), testConfigs(t, 3, "s")
	logs := openAll(t, configs)
	for _, m := range configs[0].Members {
		if reply, err := http.Post("http://"+m.Addr+"/remember", "text/plain", strings.NewReader("{}")); err == nil {
			t.Errorf("%s answers HTTP with %s", m.Name, reply.Status)
		}
	}
	heard := make(chan string, 1000)
	_, err := logs[0].Listen("t", func(data []byte) { heard <- string(data) })
	must(t, err)
	for _, name := range []string{"c", "z"} {
		conn, err := net.Dial("tcp", configs[0].Members[0].Addr)
		must(t, err)
		frame := append(logs[0].wrap(nil, gossipFrame), "\x01tforged"...)
		fmt.Fprintf(conn, greeting+"{\"From\":%q,\"To\":\"a\"}\n%s%s", name, binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame)
		defer conn.Close()
	}
	_, err = logs[2].Append(ctx, "s", nil)
	must(t, err)
	eventually(t, "a hears b", func() bool {
		logs[1].Announce("t", []byte("true"))
		return len(heard) > 3
	})
	for range len(heard) {
		if got := <-heard; got != "true" {
			t.Errorf("a took %q from a stranger", got)
		}
	}
}
