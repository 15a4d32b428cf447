"""Refuses a subinterpreter. It must come before the native module, which would hang there as it loads."""

import ctypes


def _state(name: str) -> object:
    return ctypes.PYFUNCTYPE(ctypes.c_void_p)((name, ctypes.pythonapi))()


if _state("PyInterpreterState_Get") != _state("PyInterpreterState_Main"):
    raise ImportError("fablock works only in the main interpreter: "
                      "under mod_wsgi, set WSGIApplicationGroup %{GLOBAL}")
