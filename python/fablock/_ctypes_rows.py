"""ctypes describes a union or a packed structure as plain bytes, whatever is in it."""

import ctypes


def holds_pointers(kind: type) -> bool:
    if issubclass(kind, (ctypes.Structure, ctypes.Union)):
        fields = [field for base in kind.__mro__ for field in vars(base).get("_fields_", ())]
        return any(holds_pointers(field[1]) for field in fields)
    element = getattr(kind, "_type_", None)
    if issubclass(kind, ctypes.Array) and isinstance(element, type):
        return holds_pointers(element)
    return not isinstance(element, str) or element in "OPXzZ"
