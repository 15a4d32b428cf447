// Plays a FUSE file system, whose server knows only of the pages that a file had when it was last synced.
// It remembers one file: the last of at least 2 MiB that this process synced.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

enum { kMostStretches = 4096, kLeastBytes = 2 << 20 };

static struct { off_t begin, end; } stretches[kMostStretches];
static int known;
static ino_t inode;

static off_t seek(int file, off_t offset, int whence) { return syscall(SYS_lseek, file, offset, whence); }

int fstatfs(int file, struct statfs* into) {
  const int outcome = (int)syscall(SYS_fstatfs, file, into);
  into->f_type = FUSE_SUPER_MAGIC;
  return outcome;
}

int fdatasync(int file) {
  struct stat status;
  if (fstat(file, &status) == 0 && status.st_size >= kLeastBytes) {
    inode = status.st_ino;
    known = 0;
    for (off_t at = 0; known < kMostStretches && (at = seek(file, at, SEEK_DATA)) >= 0; ++known) {
      stretches[known].begin = at;
      stretches[known].end = at = seek(file, at, SEEK_HOLE);
    }
  }
  return (int)syscall(SYS_fdatasync, file);
}

off_t lseek(int file, off_t offset, int whence) {
  struct stat status;
  if (whence != SEEK_DATA || fstat(file, &status) != 0 || status.st_ino != inode)
    return seek(file, offset, whence);
  for (int index = 0; index < known; ++index) {
    if (stretches[index].end > offset)
      return stretches[index].begin > offset ? stretches[index].begin : offset;
  }
  errno = ENXIO;
  return -1;
}
