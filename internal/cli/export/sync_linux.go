package export

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncsEachFile is false because one call of syncfs replaces an fsync for each of thousands of files.
const syncsEachFile = false

// syncFileSystem writes all files of the file system of file to the disk.
func syncFileSystem(file *os.File) error { return unix.Syncfs(int(file.Fd())) }
