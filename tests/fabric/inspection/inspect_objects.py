"""Fails if an atomic read-modify-write, kernel lock or socket in the upper layers can reach region memory.

It reads the library's own object files, and checks three things of the layers above the fabric:

1. They cannot come by a pointer into the region, a kernel lock or a socket: they call nothing outside a short
   list, name no back end, and make no system call of their own.
2. The fabric's interface, their one way to the region, hands out no pointer to memory.
3. Each atomic instruction belongs to a std::atomic object or a reference count, which by 1 and 2 is private.
"""

import argparse
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

UPPER_LAYERS = ("region", "membership", "lock", "reclaim", "catalogue", "migrate", "offer", "table", "column",
                "raw", "packed", "retention", "restore", "capacity", "submit", "dataset", "source")
KEEPS_FILES_OF_ITS_OWN = "restore/notes.cpp.o"

HARMLESS_C = re.compile(
    r"_?_?(mem(cpy|move|set|cmp|chr)|str(n?len|n?cmp|chr))(_chk)?|bcmp|abort|pthread_self"
    r"|(l?l?round|lrint|ceil|floor|log2?|ilogb|(ld)?exp|pow)f?|malloc|realloc|free"
    r"|__cxa_\w+|_Unwind_\w+|__gxx_personality_v0|__dso_handle|__stack_chk_fail|__assert_fail|__tls_get_addr"
    r"|__libc_single_threaded|_GLOBAL_OFFSET_TABLE_|__popcountdi2|__u?(div|mod)ti3"
    r"|pthread_mutex_(un|try)?lock|pthread_rwlock_(rd|wr|un)lock|pthread_once|__once_proxy|__dynamic_cast"
)
FILE_ACCESS = re.compile(r"std::(basic_[io]?fstream|basic_filebuf|__basic_file|filesystem)")
LOCATING = re.compile(
    r"fablock::detail::(open_pool|create_pool|create_backup_file|has_had_a_table|has_every_write"
    r"|is_same_memory|served_spec"
    r"|remap_if_lost|refuse_copy|is_half_formatted|note_table_in|note_migrated|ask_note_keepers|in_bulk)\(")

INSTRUCTION = re.compile(r"\s*[0-9a-f]+:\t(.*)")
SYSTEM_CALL = re.compile(r"syscall|sysenter|int\s+\$0x80|svc\b")
ATOMIC = re.compile(r"lock\b|xchg\s.*\(|(ldx|ldax|stx|stlx|cas|swp|ldadd|ldset|ldclr|ldeor)\w*\s")
PRIVATE_ATOMIC = re.compile(r"/c\+\+/.*(atomic_base\.h|atomicity\.h|shared_ptr_base\.h|/atomic):")
ON_ANY_MEMORY = re.compile(r"atomic_ref|__atomic_impl")

# What a method of Fabric, Pool or BatchStream may give back.
RESULT = re.compile(r"\s*virtual (.*?)\s*~?\w+\(")
PLAIN_RESULTS = {
    "",
    "void",
    "bool",
    "AddressRange",
    "Costs",
    "Time",
    "Duration",
    "Stripes",
    "StartName",
    "LateLine",
    "const PoolSpec&",
    "std::string",
    "std::unique_ptr<Fabric>",
    "std::shared_ptr<BatchStream>",
    "BatchTicket",
    "WaitEnd",
}


def output_of(*command: str | Path) -> list[str]:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()


def symbols(path: Path, which: str) -> list[str]:
    return output_of("nm", "--demangle", "--format=just-symbols", which, path)


def strong_symbols(path: Path) -> set[str]:
    rows = (line.split(" ", 2) for line in output_of("nm", "--demangle", "--defined-only", path))
    return {name for _, kind, name in rows if kind in "TDBR" or name.startswith("typeinfo for fablock")}


def bad_calls(path: Path, back_ends: set[str]) -> Iterator[str]:
    for name in symbols(path, "--undefined-only"):
        if name in back_ends and not LOCATING.match(name):
            yield f"uses a back end: {name}"
        elif FILE_ACCESS.search(name) or (name.isidentifier() and not HARMLESS_C.fullmatch(name)):
            yield f"calls {name}"


def instructions(path: Path) -> Iterator[tuple[str, str]]:
    """Gives each instruction with where it came from: its source line, and what it is inlined in."""
    source = ""
    inliners: list[str] = []
    options = ("--disassemble", "--line-numbers", "--inlines", "--no-show-raw-insn")
    for line in output_of("objdump", *options, path):
        if instruction := INSTRUCTION.match(line):
            yield instruction[1], " ".join([source, *inliners])
            inliners = []
        elif line.startswith("inlined by"):
            inliners.append(line)
        elif re.match(r"\S+:\d+", line):
            source = line


def bad_instructions(path: Path) -> Iterator[str]:
    for instruction, origin in instructions(path):
        source = origin.split(" ")[0]
        private = PRIVATE_ATOMIC.search(source) and not ON_ANY_MEMORY.search(origin)
        if SYSTEM_CALL.match(instruction):
            yield f"makes a system call at {source}"
        elif ATOMIC.match(instruction) and not private:
            yield f"has an atomic instruction outside any std::atomic at {source}: {instruction}"


def bad_results(interface: Path) -> Iterator[str]:
    for line in interface.read_text().splitlines():
        if (method := RESULT.match(line)) and method[1] not in PLAIN_RESULTS:
            yield f"may hand out memory: {line.strip()}"


def in_layer(path: Path, layer: str) -> bool:
    return f".dir/{layer}/" in str(path)


def findings(interfaces: list[Path], library: list[Path], planted: list[Path]) -> Iterator[str]:
    lower = [path for path in library if in_layer(path, "fabric") or in_layer(path, "wire")]
    back_ends = set().union(*map(strong_symbols, lower))
    yield from (f"{header.name} {fault}" for header in interfaces for fault in bad_results(header))
    for layer in UPPER_LAYERS:
        if not any(in_layer(path, layer) and any(instructions(path)) for path in library):
            yield f"no machine code was given for {layer}"
    upper = [path for path in library if any(in_layer(path, layer) for layer in UPPER_LAYERS)]
    for path in [path for path in upper if not path.match(KEEPS_FILES_OF_ITS_OWN)] + planted:
        for fault in [*bad_calls(path, back_ends), *bad_instructions(path)]:
            yield f"{path.name} {fault}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", type=Path, nargs="+", required=True)
    parser.add_argument("--objects", type=Path, nargs="+", required=True)
    parser.add_argument("--planted", type=Path, nargs="+", default=[], help="objects that should be caught")
    parser.add_argument("--expect", nargs="+", default=[], help="succeed only if each of these is reported")
    arguments = parser.parse_args()
    report = "\n".join(findings(arguments.interface, arguments.objects, arguments.planted))
    print(report or "the upper layers reach the region only through Fabric")
    missed = [words for words in arguments.expect if words not in report]
    if missed:
        print("not caught:", missed)
    return 1 if missed or (report and not arguments.expect) else 0


if __name__ == "__main__":
    sys.exit(main())
