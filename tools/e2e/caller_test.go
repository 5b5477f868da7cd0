package e2e_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/format"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// A caller holds one folder of credentials, and uses them with nothing of Vouch's.
type caller struct {
	t             *testing.T
	tls           *tls.Config
	authorization string
}

func contentOf(t *testing.T, path ...string) []byte {
	content, err := os.ReadFile(filepath.Join(path...))
	harness.Must(t, err)
	return bytes.TrimSpace(content)
}

// anonymous trusts the cluster, and has nothing to show it.
func anonymous(t *testing.T, c *harness.Cluster) caller {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(contentOf(t, c.Credentials, "read", "ca.crt"))
	return caller{t: t, tls: &tls.Config{RootCAs: roots}}
}

func (c caller) withToken(folder ...string) caller {
	c.authorization = "Bearer " + string(contentOf(c.t, filepath.Join(folder...), "token"))
	return c
}

// withCertificate shows it whether or not the other end asks for one like it.
func (c caller) withCertificate(folder ...string) caller {
	dir := filepath.Join(folder...)
	cert, err := tls.X509KeyPair(contentOf(c.t, dir, "tls.crt"), contentOf(c.t, dir, "tls.key"))
	harness.Must(c.t, err)
	c.tls = c.tls.Clone()
	c.tls.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }
	return c
}

// do returns status 0 if there is no reply.
func (c caller) do(method, url string, body []byte, headers ...string) (status int, reply string) {
	req, err := http.NewRequestWithContext(c.t.Context(), method, url, bytes.NewReader(body))
	harness.Must(c.t, err)
	for pair := range slices.Chunk(append(headers, "Authorization", c.authorization), 2) {
		req.Header.Set(pair[0], pair[1])
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}, Timeout: harness.Timeout}
	resp, err := client.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func (c caller) gets(want int, method, url string, body []byte, parts ...string) string {
	c.t.Helper()
	status, reply := c.do(method, url, body)
	if status != want {
		c.t.Fatalf("%s %s: got %d %.300q, want %d", method, url, status, reply, want)
	}
	harness.Must(c.t, lacks(reply, parts...))
	return reply
}

// isHeardAt reports whether a port of the log says anything after the handshake.
func (c caller) isHeardAt(port int) bool {
	conn, err := tls.Dial("tcp", testkit.Address(port), c.tls)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(harness.Timeout))
	fmt.Fprintf(conn, "\x00vouch log %d\n{\"From\":\"test\",\"To\":\"server-%d\"}\n", format.Current, port%100)
	line, _ := bufio.NewReader(conn).ReadString('\n')
	return line != ""
}

func certs(t *testing.T, dir string, flags ...string) {
	t.Helper()
	if output, err := harness.Run(t, append([]string{harness.Vouch(), "certs", "--dir", dir}, flags...)...); err != nil {
		t.Fatal(err, output)
	}
}

func remoteWrite(metric string, instances ...string) []byte {
	write := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: metric, Help: "Pushed."}}}
	for _, instance := range instances {
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{
			Labels:  prompb.FromLabels(labels.FromStrings("__name__", metric, "instance", instance), nil),
			Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}},
		})
	}
	wire, _ := write.Marshal()
	return snappy.Encode(nil, wire)
}
