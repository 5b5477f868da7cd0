package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

const (
	bucketScheme = "s3://"
	// silence is how long a bucket may send nothing before a request fails.
	silence = 5 * time.Minute
	// An upload holds a few parts in memory, and S3 takes only so many.
	partBytes, mostParts = 16 << 20, 10_000
	// abortWait is how long an upload that was interrupted may take to discard its parts.
	abortWait = 5 * time.Second

	credentialsAdvice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or give this machine a role"
)

var (
	errReplaced = errors.New("the object has been replaced meanwhile")
	errNoRange  = errors.New("the bucket does not send the range that it is asked for")
)

type bucket struct {
	ctx    context.Context
	client *s3.Client
	name   string
	dir    string // clean, and begins with a slash
}

// openBucket takes its credentials, region and endpoint from where AWS's own tools do.
func openBucket(ctx context.Context, location string) (Place, error) {
	name, dir, _ := strings.Cut(location, "/")
	cfg, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion("us-east-1"),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithReadTimeout(silence).WithTransportOptions(func(t *http.Transport) { t.MaxIdleConnsPerHost = t.MaxIdleConns })))
	if err == nil {
		_, err = cfg.Credentials.Retrieve(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("there are no credentials for %s%s: %w; %s", bucketScheme, name, err, credentialsAdvice)
	}
	client := s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.UsePathStyle = o.BaseEndpoint != nil // A server of one's own seldom has a DNS name for each bucket.
		o.HTTPClient = watchedClient{o.HTTPClient}
		o.DisableLogOutputChecksumValidationSkipped = true
	})
	return bucket{ctx, client, name, path.Join("/", dir)}, nil
}

func (b bucket) String() string { return bucketScheme + path.Join(b.name, b.dir) }

func (b bucket) At(relative string) Place {
	b.dir = path.Join(b.dir, relative)
	return b
}

func (bucket) MostBytes() int64 { return partBytes * mostParts }

func (b bucket) key(name string) *string { return new(path.Join(b.dir, name)[1:]) }

func (b bucket) Put(name string, fill func(io.Writer) error) error {
	uploader := transfermanager.New(b.client, func(o *transfermanager.Options) {
		o.PartSizeBytes = partBytes
		o.FailTimeout = abortWait
		o.RequestChecksumCalculation = b.client.Options().RequestChecksumCalculation
	})
	body, w := io.Pipe()
	uploaded := make(chan error, 1)
	go func() {
		_, err := uploader.UploadObject(b.ctx, &transfermanager.UploadObjectInput{Bucket: &b.name, Key: b.key(name), Body: body})
		err = b.explain(err)
		body.CloseWithError(err)
		uploaded <- err
	}()
	err := fill(w)
	if err != nil {
		w.CloseWithError(errors.New("the file broke off")) // Not err itself: io.EOF would pass for the file's end.
	}
	w.Close()
	return cmp.Or(err, <-uploaded)
}

func (b bucket) Open(name string) (io.ReadCloser, error) {
	object, err := b.client.GetObject(b.ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(name)})
	if err != nil {
		return nil, b.explain(err)
	}
	if object.ContentLength == nil {
		return object.Body, nil
	}
	return &download{bucket: b, file: name, version: object.ETag, size: *object.ContentLength, body: object.Body}, nil
}

func (b bucket) Within(ctx context.Context) Place {
	b.ctx = ctx
	return b
}

// ReadAt asks once more if the reply breaks off. The SDK repeats a request only until that begins.
func (b bucket) ReadAt(name string, p []byte, offset int64) (err error) {
	for range 2 {
		object, failed := b.client.GetObject(b.ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(p))-1))})
		if failed != nil {
			return b.explain(failed)
		}
		if err = checkRange(aws.ToString(object.ContentRange), offset, int64(len(p))); err == nil {
			_, err = io.ReadFull(object.Body, p)
			io.CopyN(io.Discard, object.Body, 1) // Only a reply that is read to its end leaves its connection for the next.
		}
		object.Body.Close()
		if err == nil || err == ErrShort {
			break
		}
	}
	return err
}

// checkRange fails unless a Content-Range is of the bytes that were asked for. Only the whole size in it can show that an object is
// short: a reply need not have a length, and a proxy may send less than there is.
func checkRange(header string, offset, size int64) error {
	var first, last int64
	var whole string
	if _, err := fmt.Sscanf(header, "bytes %d-%d/%s", &first, &last, &whole); err != nil {
		return errNoRange
	} else if total, err := strconv.ParseInt(whole, 10, 64); err == nil && total < offset+size {
		return ErrShort
	} else if first != offset || last != offset+size-1 {
		return errNoRange
	}
	return nil
}

func (b bucket) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	prefix := strings.TrimLeft(b.dir+"/", "/")
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix})
	for pages.HasMorePages() {
		page, err := pages.NextPage(b.ctx)
		if err != nil {
			return nil, b.explain(err)
		}
		for _, object := range page.Contents {
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") { // A console makes such a key for an empty folder.
				sizes[strings.TrimPrefix(key, prefix)] = aws.ToInt64(object.Size)
			}
		}
	}
	return sizes, nil
}

func (b bucket) Remove(name string) error {
	_, err := b.client.DeleteObject(b.ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.key(name)})
	return unlessMissing(b.explain(err))
}

// explain says what a failed request means for the user.
func (b bucket) explain(err error) error {
	if err == nil || b.ctx.Err() != nil {
		return err
	}
	reply, _ := errors.AsType[*awshttp.ResponseError](err)
	refusal, refused := errors.AsType[smithy.APIError](err)
	switch {
	case !refused || reply == nil:
		return fmt.Errorf("cannot reach %s: %w; if the bucket is not at AWS, set AWS_ENDPOINT_URL", b, err)
	case refusal.ErrorCode() == "NoSuchKey":
		return fs.ErrNotExist
	case refusal.ErrorCode() == "NoSuchBucket":
		return fmt.Errorf("there is no bucket called %s; make it first", b.name)
	case reply.HTTPStatusCode() == http.StatusForbidden || reply.HTTPStatusCode() == http.StatusUnauthorized:
		return fmt.Errorf("%s refuses these credentials (%s: %s); %s", b, refusal.ErrorCode(), refusal.ErrorMessage(), credentialsAdvice)
	case reply.HTTPStatusCode() == http.StatusRequestedRangeNotSatisfiable:
		return ErrShort
	case reply.HTTPStatusCode() == http.StatusPreconditionFailed:
		return errReplaced
	case reply.HTTPStatusCode() == http.StatusMovedPermanently:
		return fmt.Errorf("the bucket %s is not in %s; set AWS_REGION", b.name, b.client.Options().Region)
	}
	return fmt.Errorf("%s: %w", b, err)
}
