import os
import re
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from conftest import CHECKOUT, run

AS_ROOT = "" if os.geteuid() == 0 else "sudo"
TOOL_DEPENDENCIES = ["Boost", "CLI11", "fmt", "GTest", "nlohmann_json", "pybind11", "Python"]


def run_the_examples(prefix, cwd, env):
    shutil.copytree(prefix / "share/doc/fablock/examples", cwd / "examples")
    output = run("""
        flags="-Wall -Wextra -pedantic -Werror $(pkg-config --cflags --libs fablock)"
        c++ -std=c++20 examples/quickstart.cpp $flags
        ./a.out
        cc -std=c99 examples/quickstart.c $flags
        ./a.out
        cmake -S examples -B build && cmake --build build
        build/quickstart
        build/quickstart-c
        /usr/bin/python3 examples/quickstart.py
    """, cwd, env)
    assert output.count("appended in epoch") == 5
    assert run("fablock cat quickstart.region orders", cwd, env).count("3 pens") == 5


def test_the_examples_build_and_run_against_an_installation(prefix, installed, tmp_path):
    run_the_examples(prefix, tmp_path, installed)


def test_a_c_project_finds_the_package_without_enabling_cpp(installed, tmp_path):
    assert "appended in epoch" in run(f"""
        cmake -S '{CHECKOUT}/tests/install/c_only' -B . -DEXAMPLES='{CHECKOUT}/examples'
        cmake --build . && ./quickstart-c
    """, tmp_path, installed)


def test_each_installed_header_compiles_by_itself(prefix, tmp_path):
    for header in (prefix / "include/fablock").iterdir():
        (tmp_path / f"{header.name}.cpp").write_text(f"#include <fablock/{header.name}>\n")
    run(f"c++ -std=c++20 -fsyntax-only -Wall -Wextra -Werror -I{prefix}/include *.cpp", tmp_path)


def test_the_installed_module_carries_its_types(installed, tmp_path):
    (tmp_path / "user.py").write_text('import fablock\nreveal_type(fablock.Table("r").lock("a").epoch)\n')
    assert 'Revealed type is "builtins.int"' in run("mypy --strict user.py", tmp_path, installed)


def test_fetch_content_builds_the_library_without_the_dependencies_of_the_tools(tmp_path):
    hidden = " ".join(f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in TOOL_DEPENDENCIES)
    output = run(f"""
        cmake -S '{CHECKOUT}/tests/install/fetch' -B . -G Ninja {hidden} \\
            -DURL='file://{CHECKOUT}' -DCOMMIT=$(git -C '{CHECKOUT}' rev-parse HEAD)
        cmake --build . && examples/quickstart && examples/quickstart-c
    """, tmp_path)
    assert output.count("appended in epoch") == 2


def test_the_command_line_of_the_systemd_unit_serves_a_region(prefix, installed, tmp_path):
    unit = (prefix / "lib/systemd/system/fablock-server.service").read_text()
    command = re.search("^ExecStart=(.*)", unit, re.MULTILINE)[1].replace("/var/lib/fablock/", "")
    assert "served" in run(f"""
        fablock init region
        read -r line < <({command})
        fablock run "${{line##* }}" orders -- echo served
    """, tmp_path, installed | {"LISTEN": "127.0.0.1:0"})


def test_the_systemd_unit_is_sandboxed_and_leaves_its_folder_where_it_is(prefix, tmp_path):
    unit = prefix / "lib/systemd/system/fablock-server.service"
    run(f"systemd-analyze security --offline=true --threshold=20 '{unit}'", tmp_path)
    assert "DynamicUser" not in unit.read_text()
    users = prefix / "lib/sysusers.d/fablock.conf"
    made = run(f"mkdir etc && systemd-sysusers --dry-run --root '{tmp_path}' '{users}' 2>&1", tmp_path)
    assert re.search("^User=(.*)", unit.read_text(), re.MULTILINE)[1] in made


def test_the_relays_unit_is_sandboxed_and_its_command_line_relays(prefix, installed, tmp_path):
    unit = prefix / "lib/systemd/system/fablock-relay@.service"
    run(f"""cp '{unit}' relay@etl.service
            systemd-analyze security --offline=true --threshold=20 ./relay@etl.service""", tmp_path)
    command = re.search("^ExecStart=(.*)", unit.read_text(), re.MULTILINE)[1]
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"tcp://127.0.0.1:{server.getsockname()[1]}"
        assert url in run(f"read -r line < <(exec {command}); kill $!; echo $line", tmp_path,
                          installed | {"URL": url})


def test_lintian_finds_no_error_in_the_debian_package(tmp_path):
    run(f"cpack --config '{CHECKOUT}/build/CPackConfig.cmake' -B .", tmp_path)
    run("lintian --fail-on error ./*.deb", tmp_path)


@pytest.fixture
def debian_package(tmp_path):
    present = subprocess.run(["dpkg", "--status", "fablock"], capture_output=True).returncode == 0
    if present and not os.environ.get("CI"):
        pytest.skip("this would replace the fablock package that is installed")
    run(f"cpack --config '{CHECKOUT}/build/CPackConfig.cmake' -B package", tmp_path)
    try:
        run(f"{AS_ROOT} dpkg --install package/fablock_*.deb", tmp_path)
        yield
    finally:
        run(f"{AS_ROOT} dpkg --purge fablock", tmp_path)
    assert "No module named" in run("! /usr/bin/python3 -c 'import fablock'", "/")


def test_the_debian_package_has_all_that_the_examples_and_an_operator_need(debian_package, tmp_path):
    run_the_examples(Path("/usr"), tmp_path, {})
    assert "/usr/share/man/man1/fablock.1" in run("dpkg --listfiles fablock", tmp_path)
    assert run("systemd-analyze verify --man=no fablock-server.service", tmp_path) == ""
    assert "fablock" in run("id fablock", tmp_path)
