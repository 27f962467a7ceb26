package s3

import (
	"path"
	"strings"
)

// GetDatasetName returns the bucket, whether url addresses it by its path or by its host name.
func (c *connector) GetDatasetName() string {
	if bucketPath := strings.Trim(c.bucketURL.Path, "/"); bucketPath != "" {
		return path.Base(bucketPath)
	}
	bucket, _, hasServiceLabel := strings.Cut(strings.ToLower(c.bucketURL.Hostname()), ".s3")
	if !hasServiceLabel {
		bucket, _, _ = strings.Cut(bucket, ".")
	}
	return bucket
}
