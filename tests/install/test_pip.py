"""pip builds the module and the command from a git URL and as a wheel, for the oldest Python and the newest.

Those and their build tools come from conda-forge. With no micromamba, it is the system's Python and PyPI's.
"""

import shutil

import pytest
from conftest import CHECKOUT, run

URL = f"git+file://{CHECKOUT}"
TOOLS = "pip pybind11 pytest scikit-build-core"
INSTALLS = {
    "python=3.9": f"pip install --no-build-isolation '{URL}'",
    "python": f"pip wheel --no-build-isolation '{URL}' && pip install --no-index ./fablock-*.whl",
}


@pytest.mark.parametrize("python, install", INSTALLS.items(), ids=["oldest-git", "newest-wheel"])
def test_pip_installs_a_module_that_passes_its_tests(python, install, tmp_path):
    make = f"/usr/bin/python3 -m venv env && env/bin/pip install {TOOLS}"
    if shutil.which("micromamba"):
        make = f"micromamba create -y -q -p ./env --override-channels -c conda-forge {python} {TOOLS}"
    run(f"""
        {make}
        PATH="$PWD/env/bin:$PATH"
        {install}
        test "$(command -v fablock)" = "$PWD/env/bin/fablock"
        python -B -m pytest -q -p no:cacheprovider \
            '{CHECKOUT}'/tests/python/test_{{locks,columns,submit,aio,consumers}}.py
    """, tmp_path, {"PYTHONPATH": "", "TMPDIR": str(tmp_path), "CCACHE_BASEDIR": str(tmp_path)}, timeout=1800)
