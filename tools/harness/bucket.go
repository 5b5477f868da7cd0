package harness

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"vouch/tools/testkit"
)

// Bucket starts a real S3 server, SeaweedFS, on loopback, with a bucket called "backups". It sets the
// environment that leads there, and nowhere else, so the test cannot be a parallel one.
func Bucket(t testing.TB) *Program {
	const key, secret = "vouch", "only-for-tests"
	port := testkit.Ports(t)
	at := func(offset int) string { return strconv.Itoa(port + offset) }
	users := fmt.Sprintf(`{"identities": [{"name": "vouch", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, key, secret)
	server := Start(t, Installed(t, "weed"), "server", "-dir", t.TempDir(), "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1",
		"-master.port", at(0), "-master.port.grpc", at(1), "-master.peers", "none", "-master.volumeSizeLimitMB", "256", "-master.telemetry=false",
		"-volume.port", at(2), "-volume.port.grpc", at(3), "-volume.max", "32", "-volume.preStopSeconds", "0",
		"-filer.port", at(4), "-filer.port.grpc", at(5),
		"-s3", "-s3.port", at(6), "-s3.port.grpc", at(7), "-s3.port.iceberg", "0", "-s3.config", File(t, "s3.json", users))
	endpoint := "http://" + testkit.Address(port+6)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint, "AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": secret,
		"AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	client := s3.New(s3.Options{BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(key, secret, "")})
	Eventually(t, func() error {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("backups")})
		return err
	})
	return server
}
