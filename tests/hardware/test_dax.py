"""The direct back end on a DAX device, which two QEMU guests share.

That memory is coherent. So this tests the mapping, the hosts and their fences, and no flush.
"""
import json
import pathlib
import re
import subprocess
import threading
import uuid
from collections.abc import Callable, Iterator

import pytest
from conftest import CHECKOUT, SCRATCH, shell, unpack

DAX = "/dev/dax0.0"
PATIENCE = 600  # Seconds. Only a hang reaches it.
MODULES = "libnvdimm nfit nd_btt nd_pmem dax_pmem device_dax"
# Emulation is slow, and nobody here is to be revoked for silence.
INIT = f"fablock init {DAX} --fabric direct --size 64M --domains 16 --hosts alpha,beta --dead-after-ms 600000"


def prepare_guests(command: pathlib.Path) -> pathlib.Path:
    """Makes their file system, with that `fablock`, and gives their kernel."""
    root = unpack("amd64", "linux-image-amd64", "busybox-static", "ndctl", "libndctl6", "libdaxctl1",
                  "libjson-c5", "libiniparser1", "libkmod2", "libkeyutils1")
    shell(f"""
        rm -rf guest; version=$(ls {root}/lib/modules)
        mkdir -p guest/{{bin,dev,etc,proc,sys,tmp,lib/modules/$version}}
        for module in {MODULES}; do
          cp "$(find {root}/lib/modules -name $module.ko)" guest/lib/modules/$version
        done
        {root}/bin/busybox depmod -b guest $version
        cp {CHECKOUT}/tests/hardware/guest-init guest/init
        cc -o guest/bin/without-huge-pages {CHECKOUT}/tests/hardware/without_huge_pages.c
        cc -shared -fPIC -o guest/lib/pause-at-store.so {CHECKOUT}/tests/hardware/pause_at_store.c
        cp {root}/bin/busybox {root}/usr/bin/ndctl {command} guest/bin
        export LD_LIBRARY_PATH={root}/usr/lib/x86_64-linux-gnu:{root}/lib/x86_64-linux-gnu
        ldd guest/bin/{{ndctl,fablock}} | awk '/=>/ {{ print $3 }}' | sort -u | xargs cp -t guest/lib
        install -D /lib64/ld-linux-x86-64.so.2 guest/lib64/ld-linux-x86-64.so.2
        cd guest; find . | {root}/bin/busybox cpio -o -H newc >../initrd""", SCRATCH)
    return next(root.glob("boot/vmlinuz-*"))


@pytest.fixture(scope="module")
def kernel() -> pathlib.Path:
    return prepare_guests(CHECKOUT / "build/bin/fablock")


class Guest:
    def __init__(self, name: str, kernel: pathlib.Path, memory: pathlib.Path, serial: int) -> None:
        self.machine = subprocess.Popen(
            f"qemu-system-x86_64 -accel tcg -cpu max -machine pc,nvdimm=on -m 512M,slots=1,maxmem=2G "
            f"-object memory-backend-file,id=pool,share=on,size=256M,align=128M,mem-path={memory} "
            f"-device nvdimm,memdev=pool -nodefaults -nic none -display none -serial stdio -no-reboot "
            f"-uuid {uuid.UUID(int=serial)} -kernel {kernel} -initrd {SCRATCH}/initrd -append".split()
            + [f"console=ttyS0 loglevel=0 panic=-1 name={name}"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, errors="replace", bufsize=1)
        self.watchdog = threading.Timer(PATIENCE, self.machine.kill)
        self.watchdog.start()
        self.answer()

    def answer(self) -> tuple[int, str]:
        assert self.machine.stdout
        said = ""
        for line in self.machine.stdout:
            if found := re.search(r"status (\d+)$", line):
                return int(found[1]), (said + line[:found.start()]).strip()
            said += line
        raise AssertionError("the guest has stopped: " + said)

    def run(self, command: str, status: int = 0) -> str:
        print(command)  # For the report of a failure.
        print(command, file=self.machine.stdin)
        found, said = self.answer()
        assert found == status, said
        return said

    def hold(self, domain: str) -> None:
        self.run(f"fablock run --lease 3600 {DAX} {domain} -- sh -c 'touch /tmp/{domain}; sleep 3600' & "
                 f"until [ -e /tmp/{domain} ]; do sleep 0.1; done")

    def power_off(self) -> None:
        self.watchdog.cancel()
        self.machine.kill()
        self.machine.communicate()


Boot = Callable[..., Guest]


@pytest.fixture
def boot(kernel: pathlib.Path, tmp_path: pathlib.Path) -> Iterator[Boot]:
    guests: list[Guest] = []

    def start(name: str, serial: int = 0) -> Guest:
        """With no serial number, its firmware has no id."""
        guests.append(Guest(name, kernel, tmp_path / "memory", serial))
        return guests[-1]

    yield start
    for guest in guests:
        if guest.machine.returncode is None:
            guest.power_off()
    (tmp_path / "memory").unlink()


def grant(guest: Guest, domain: str) -> str:
    return guest.run(f"fablock run {DAX} {domain} -- sh -c 'echo dirty $FABLOCK_DIRTY'")


def test_a_host_that_is_powered_off_keeps_its_domains_until_it_is_fenced_or_back(boot: Boot) -> None:
    alpha = boot("alpha")
    assert "no device" in alpha.run("fablock init /dev/dax1.0 --fabric direct", status=66)
    alpha.run(INIT)
    assert "huge pages" in alpha.run(f"without-huge-pages fablock status {DAX}", status=71)
    beta = boot("beta")
    for guest in alpha, beta, alpha:
        guest.run(f"hostname | fablock append {DAX} rows")
    assert beta.run(f"fablock cat {DAX} rows").split() == ["alpha", "beta", "alpha"]

    beta.hold("job")
    beta.power_off()
    assert "no confirmed fence" in alpha.run(f"fablock revoke -w 1 --grace 0 --of-host beta {DAX}", status=75)
    alpha.run(f"fablock run -w 1 {DAX} job -- true", status=1)
    alpha.run(f"fablock revoke -w 600 --grace 0 --of-host beta --fence-command true {DAX}")
    assert grant(alpha, "job") == "dirty 1"

    alpha.hold("other")
    assert "another machine" in boot("alpha").run(f"fablock run {DAX} rows -- true", status=64)
    alpha.power_off()
    alpha = boot("alpha")
    alpha.run(f"fablock revoke -w 600 --grace 0 --of-host alpha {DAX}")
    assert grant(alpha, "other") == "dirty 1"
    alpha.run(f"fablock check {DAX}")


def test_a_format_that_cannot_fence_a_host_leaves_the_region_working(boot: Boot) -> None:
    alpha = boot("alpha")
    alpha.run(f"{INIT} && echo kept | fablock append {DAX} rows")
    beta = boot("beta")
    beta.hold("job")
    beta.power_off()
    assert "cannot revoke" in alpha.run(INIT + " --force", status=73)
    alpha.run(f"echo more | fablock append {DAX} rows")
    assert alpha.run(f"fablock cat {DAX} rows").split() == ["kept", "more"]
    alpha.run(f"FABLOCK_FENCE_COMMAND=true {INIT} --force")
    assert grant(alpha, "job") == "dirty 0"


def test_a_backup_goes_back_onto_its_device(boot: Boot) -> None:
    alpha = boot("alpha")
    alpha.run(f"{INIT} && echo kept | fablock append {DAX} rows && fablock backup {DAX} /tmp/backup")
    lost = json.loads(alpha.run(f"echo lost | fablock append --json {DAX} rows").splitlines()[-1])
    restore = f"fablock restore /tmp/backup --above 1 --to {DAX}"
    assert "--force" in alpha.run(restore, status=73)
    alpha.run(f"{restore} --force --domains 1 --size 256K", status=73)
    assert alpha.run(f"fablock cat {DAX} rows").split() == ["kept", "lost"]
    alpha.run(f"{restore} --force --peers 100")
    beta = boot("beta")
    more = json.loads(beta.run(f"echo more | fablock append --json {DAX} rows").splitlines()[-1])
    assert more["epoch"] > lost["epoch"] and more["position"] > lost["position"]
    assert alpha.run(f"fablock cat {DAX} rows").split() == ["kept", "more"]
    alpha.run(f"fablock check {DAX}")


def test_cloned_machine_takes_paused_holder_for_dead(boot: Boot) -> None:
    original = boot("alpha", serial=1)
    original.run(INIT)
    original.hold("job")
    original.power_off()  # No other machine can tell this from a pause.
    clone = boot("alpha", serial=2)
    assert "another machine" in clone.run(f"fablock run -w 20 {DAX} job -- true", status=64)
    clone.power_off()
    restarted = boot("alpha", serial=1)
    restarted.run(f"fablock revoke -w 600 --grace 0 --of-host alpha {DAX}")
    assert grant(restarted, "job") == "dirty 1"


def test_paused_revoke_writes_into_next_table(boot: Boot) -> None:
    alpha = boot("alpha")
    alpha.run(init := INIT.replace("alpha,beta", "alpha --peers 2"))
    alpha.run(f"(echo row; sleep 3600) | fablock append --lines {DAX} rows & "
              f"until fablock cat {DAX} rows | grep -qx row; do sleep 0.1; done")
    alpha.run(f"LD_PRELOAD=/lib/pause-at-store.so fablock revoke -w 5 --of-host alpha {DAX} & tool=$!; "
              "until grep -q ') T ' /proc/$tool/stat; do sleep 0.1; done")
    alpha.run(init + " --force")
    for domain in "one", "two":
        alpha.hold(domain)
    alpha.run("kill -CONT $tool; wait $tool; true")
    peers = json.loads(alpha.run(f"fablock status --json {DAX}").splitlines()[-1])["peers"]
    assert [peer["revocation_held_up"] for peer in peers] == [None, None]
    alpha.run(f"fablock check {DAX}")


def test_forced_format_keeps_old_rows(boot: Boot, tmp_path: pathlib.Path) -> None:
    alpha = boot("alpha")
    alpha.run(f"{INIT} && echo a private row | fablock append {DAX} rows")
    assert b"a private row" in (tmp_path / "memory").read_bytes()
    alpha.run(INIT.replace("64M", "4M") + " --force")
    assert b"a private row" not in (tmp_path / "memory").read_bytes()


def test_a_device_of_version_1_opens_whole_once_its_dead_peer_is_fenced(boot: Boot,
                                                                        tmp_path: pathlib.Path) -> None:
    shell(f"tar -xf {CHECKOUT}/tests/hardware/version1.tar.xz", tmp_path)
    alpha = boot("alpha")
    assert alpha.run(f"fablock cat {DAX} rows").split() == ["alpha", "beta"]
    assert "fence" in alpha.run(f"echo early | fablock append -w 1 {DAX} rows", status=75)
    alpha.run(f"fablock revoke -w 600 --grace 0 --of-host beta --fence-command true {DAX}")
    alpha.run(f"echo new | fablock append {DAX} rows")
    assert alpha.run(f"fablock cat {DAX} rows").split() == ["alpha", "beta", "new"]
    assert (grant(alpha, "rows"), grant(alpha, "job")) == ("dirty 0", "dirty 1")
    alpha.run(f"fablock check {DAX}")
