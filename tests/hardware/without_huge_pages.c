// Runs a program with transparent huge pages forbidden, as some databases run their children.
#include <sys/prctl.h>
#include <unistd.h>

int main(int count, char** arguments) {
  if (count < 2 || prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) != 0) return 1;
  return execvp(arguments[1], arguments + 1);
}
