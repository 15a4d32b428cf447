import sys

import pytest

from scene import BUILD, Scene

sys.path.insert(0, str(BUILD / "python"))


@pytest.fixture
def scene(monkeypatch):
    made = Scene()
    made.set_environment(monkeypatch)
    yield made
    made.close()
