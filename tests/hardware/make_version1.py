"""Writes version1.tar.xz: the memory of a device that release 0.1.0 used. Give that release's `fablock`."""
import pathlib
import sys

from conftest import CHECKOUT, SCRATCH, shell
from test_dax import DAX, Guest, prepare_guests

kernel = prepare_guests(pathlib.Path(sys.argv[1]).resolve())
memory = SCRATCH / "memory"
alpha = Guest("alpha", kernel, memory)
alpha.run(f"fablock init {DAX} --fabric direct --size 64M --domains 16 --hosts alpha,beta "
          "--dead-after-ms 5000")
beta = Guest("beta", kernel, memory)
for guest in alpha, beta:
    guest.run(f"hostname | fablock append {DAX} rows")
beta.run(f"fablock run {DAX} job -- sh -c 'touch /tmp/job; sleep 3600' & "
         "until [ -e /tmp/job ]; do sleep 0.1; done")
for guest in beta, alpha:
    guest.power_off()
shell(f"fallocate -d memory; tar -ScJf {CHECKOUT}/tests/hardware/version1.tar.xz memory; rm memory",
      SCRATCH)
