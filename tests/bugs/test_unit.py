"""Settings of the systemd unit whose harm only a running systemd shows."""
import configparser
import pathlib

from known import promised

UNIT = configparser.ConfigParser(interpolation=None)
UNIT.read(pathlib.Path(__file__).parents[2] / "packaging/fablock-server.service")


def test_unit_restart_deletes_shm_regions():
    for setting in "RemoveIPC", "DynamicUser":  # The second implies the first.
        promised(not UNIT["Service"].getboolean(setting), f"{setting} empties /dev/shm at every stop")


def test_unit_gives_up_after_five_seconds():
    assert UNIT["Service"]["Restart"] == "on-failure"
    promised(UNIT["Unit"].get("StartLimitIntervalSec") == "0", "systemd stops trying after five starts")
