# subinterpreter-hangs

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Importing the module in a subinterpreter, as mod_wsgi does, hung.

**Cause.** pybind11 takes the interpreter's lock through an interface that knows only the main one.

**Fix.** The package refuses the import before it loads the native module, and names the setting for mod_wsgi. The module itself cannot check, since it hangs before its own code runs.

**Test.** `test_subinterpreter_hangs`.

**Cost.** The import needs `ctypes`.
