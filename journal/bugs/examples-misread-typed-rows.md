# examples-misread-typed-rows

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** Given `pens 1,000`, compactor.cpp counted 1 and compactor.py died, as did each standby. dictionary.cpp stored 1 for `put pens 1,000`, and dictionary.py 0 for `put pens`.

**Cause.** The C++ programs stopped at the first odd character, and the Python ones did not check.

**Fix.** A compactor leaves out a whole row that is not names and plain numbers, and says so. A dictionary exits with a message at a line that is not a whole command.

**Test.** `test_examples_misread_typed_rows` in `tests/bugs/test_examples.py`.

**Cost.** None.
