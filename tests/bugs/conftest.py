import sys

import pytest

from scene import BUILD, Scene

sys.path.insert(0, str(BUILD / "python"))


@pytest.fixture
def scene(monkeypatch):
    made = Scene()
    monkeypatch.setenv("PYTHONPATH", str(BUILD / "python"))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    monkeypatch.setenv("XDG_STATE_HOME", str(made.folder / "state"))
    monkeypatch.delenv("FABLOCK_SECRET_FILE", raising=False)
    yield made
    made.close()
