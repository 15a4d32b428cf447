"""The library, built for AArch64 and run by qemu-user. Its cache instructions execute, and do nothing."""
import pathlib
import subprocess
from collections.abc import Callable

import pytest
from conftest import CHECKOUT, SCRATCH, shell, unpack

FABLOCK = CHECKOUT / "build/bin/fablock"
Peer = Callable[..., "subprocess.Popen[str]"]


@pytest.fixture(scope="module")
def peer() -> Peer:
    root = unpack("arm64", "libssl-dev", "libssl3", "libboost-context1.74-dev", "libboost-context1.74.0")
    libraries = root / "usr/lib/aarch64-linux-gnu"
    shell(f"""
        cmake -G Ninja -S {CHECKOUT}/tests/hardware/arm -B arm -DCMAKE_SYSTEM_NAME=Linux \\
          -DCMAKE_SYSTEM_PROCESSOR=aarch64 -DCMAKE_C_COMPILER=aarch64-linux-gnu-gcc \\
          -DCMAKE_CXX_COMPILER=aarch64-linux-gnu-g++ -DCMAKE_PREFIX_PATH={root}/usr \\
          -DCMAKE_CXX_FLAGS='-O1 -isystem {root}/usr/include/aarch64-linux-gnu -L{libraries}'
        cmake --build arm --parallel "${{JOBS:-$(nproc)}}" """, SCRATCH)

    def start(*words: object, processor: str = "neoverse-n1") -> "subprocess.Popen[str]":
        emulator = f"qemu-aarch64 -cpu {processor} -L /usr/aarch64-linux-gnu -E LD_LIBRARY_PATH={libraries}"
        return subprocess.Popen([*emulator.split(), str(SCRATCH / "arm/peer"), *map(str, words)],
                                stdout=subprocess.PIPE, text=True)

    return start


def outcome(process: "subprocess.Popen[str]") -> tuple[str, int]:
    return process.communicate(timeout=120)[0], process.returncode


def test_a_killed_peer_is_revoked_from_its_own_host(peer: Peer, tmp_path: pathlib.Path) -> None:
    pool = tmp_path / "pool"
    assert outcome(peer("format", pool, "direct")) == ("", 0)
    assert outcome(peer("append", pool, "written on Arm")) == ("", 0)
    holder = peer("hold", pool)
    assert holder.stdout and holder.stdout.readline() == "dirty 0\n"
    holder.kill()
    outcome(holder)
    assert outcome(peer("lock", pool)) == ("dirty 1\n", 0)
    assert shell(f"{FABLOCK} cat pool rows", tmp_path) == "written on Arm"


def test_a_file_for_a_word_server_can_be_formatted(peer: Peer, tmp_path: pathlib.Path) -> None:
    assert outcome(peer("format", tmp_path / "pool", "shim")) == ("", 0)
    shell(f"{FABLOCK} check pool", tmp_path)


def test_cache_lines_of_256_bytes_are_refused(peer: Peer, tmp_path: pathlib.Path) -> None:
    assert "cache lines" in outcome(peer("format", tmp_path / "pool", "direct", processor="a64fx"))[0]
