package bucket

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// list does not take the store's word that a page is the last. SeaweedFS counts empty folders against a page, and then
// says so too early. So it also asks for what lies behind that page. The cluster's records are few, and are spared that.
func (s *S3) list(ctx context.Context, r Request) (Reply, error) {
	began := s.Time()
	reply, err := s.listPage(ctx, r)
	if err != nil || reply.More || len(reply.Page) == 0 || recordKey.MatchString(r.Key) {
		return reply, err
	}
	behind, err := s.listPage(ctx, Request{Key: r.Key, After: reply.Page[len(reply.Page)-1].Key})
	if err != nil {
		return Reply{}, err
	}
	missed := slices.DeleteFunc(behind.Page, func(o Object) bool { return slices.ContainsFunc(reply.Page, hasKey(o.Key)) })
	// Objects that have only just been written join the page. To go on for their sake could follow a busy writer for ever.
	wasThere := func(o Object) bool { return began.IsZero() || o.Modified.Before(began) }
	reply.More = behind.More || len(reply.Page)+len(missed) > MaxBatch || slices.ContainsFunc(missed, wasThere)
	if !reply.More {
		reply.Page = append(reply.Page, missed...)
	}
	return reply, nil
}

func hasKey(key string) func(Object) bool {
	return func(o Object) bool { return o.Key == key }
}

func (s *S3) listPage(ctx context.Context, r Request) (Reply, error) {
	in := &s3.ListObjectsV2Input{
		Bucket:  &s.location.Bucket,
		Prefix:  s.absolute(r.Key),
		MaxKeys: new(int32(MaxBatch)),
		// Without this, one foreign key that XML cannot carry would spoil its whole page.
		EncodingType: types.EncodingTypeUrl,
	}
	// SeaweedFS forgets the prefix when it is asked to start outside it.
	if r.After != "" && strings.HasPrefix(r.After, r.Key) {
		in.StartAfter = s.absolute(r.After)
	} else if r.After > r.Key {
		return Reply{}, nil
	}
	if r.Token != "" {
		in.ContinuationToken = &r.Token
	}
	out, err := s.client.ListObjectsV2(ctx, in, s.patiently)
	if err != nil {
		return Reply{}, fmt.Errorf("list %s: %w", r.Key, classify(err))
	}
	reply := Reply{More: aws.ToBool(out.IsTruncated)}
	if reply.Page, err = s.relative(out); err != nil || len(reply.Page) > 0 || !reply.More {
		return reply, err
	}
	if reply.Token = aws.ToString(out.NextContinuationToken); reply.Token == "" || reply.Token == r.Token {
		return Reply{}, fmt.Errorf("list %s: the store has more, and does not say from where", r.Key)
	}
	return reply, nil
}

func (s *S3) relative(out *s3.ListObjectsV2Output) (page []Object, err error) {
	for _, entry := range out.Contents {
		key := aws.ToString(entry.Key)
		if out.EncodingType == types.EncodingTypeUrl {
			if key, err = url.QueryUnescape(key); err != nil {
				return nil, fmt.Errorf("list: %w", err)
			}
		}
		// The prefix itself is a key when a console has made a "folder" for it.
		if key, ours := strings.CutPrefix(key, s.location.Prefix); ours && key != "" {
			page = append(page, Object{
				Key: key, Size: aws.ToInt64(entry.Size), Modified: aws.ToTime(entry.LastModified), ETag: Unquoted(aws.ToString(entry.ETag)),
				Archived: entry.StorageClass == types.ObjectStorageClassGlacier || entry.StorageClass == types.ObjectStorageClassDeepArchive,
			})
		}
	}
	return page, nil
}
