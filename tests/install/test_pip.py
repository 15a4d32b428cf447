"""pip builds the module from a git URL, and installs a wheel of it, for the oldest Python and the newest.

Those come from conda-forge. A machine with no micromamba tries its own Python instead.
"""

import shutil

import pytest
from conftest import CHECKOUT, run

URL = f"git+file://{CHECKOUT}"
INSTALLS = {
    "python=3.9": f"pip install '{URL}'",
    "python": f"pip wheel '{URL}' && pip install --no-index ./fablock-*.whl",
}


@pytest.mark.parametrize("python, install", INSTALLS.items(), ids=["oldest, from git", "newest, from a wheel"])
def test_pip_installs_a_module_that_passes_its_tests(python, install, tmp_path):
    make = "/usr/bin/python3 -m venv env"
    if shutil.which("micromamba"):
        make = f"micromamba create --yes --quiet --prefix ./env --override-channels --channel conda-forge {python} pip"
    tests = " ".join(f"'{CHECKOUT}/tests/python/test_{name}.py'" for name in ["locks", "columns", "submit", "aio"])
    run(f"""
        {make}
        PATH="$PWD/env/bin:{CHECKOUT}/build/bin:$PATH"
        {install}
        pip install pytest
        python -B -m pytest -q -p no:cacheprovider {tests}
    """, tmp_path, {"PYTHONPATH": "", "TMPDIR": str(tmp_path), "CCACHE_BASEDIR": str(tmp_path)}, timeout=1800)
