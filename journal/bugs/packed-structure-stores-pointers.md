# packed-structure-stores-pointers

State: fixed.

Found by a model that read the code. The release has it too.

**How it showed.** A ctypes structure with `_pack_` and a `py_object` field was stored, pointer and all.

**Cause.** The check read the buffer's format. ctypes gives plain bytes as that of a union or a packed structure, and leaves out the fields of a base class.

**Fix.** For an object of ctypes it walks the fields too.

**Test.** `test_a_buffer_of_pointers_is_refused`.

**Cost.** That walk, for each such row.
