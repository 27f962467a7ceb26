//go:build !linux

package export

import "os"

// syncsEachFile is true because only Linux has syncfs.
const syncsEachFile = true

func syncFileSystem(file *os.File) error { return file.Sync() }
