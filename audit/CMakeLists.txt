# The audit sees what a user sees: the public headers, the Python module and the command.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(
  fablock-audit-client
  client/ambush.cpp client/c_interface.cpp client/columns.cpp client/datasets.cpp client/locks.cpp client/main.cpp
  client/raw.cpp client/record.cpp client/section.cpp client/submit.cpp)
target_link_libraries(fablock-audit-client PRIVATE fablock::fablock CLI11::CLI11 nlohmann_json::nlohmann_json)

if(FABLOCK_TESTS AND FABLOCK_PYTHON)
  add_test(NAME Audit.EveryPromiseHoldsUnderFaults
           COMMAND ${PROJECT_SOURCE_DIR}/scripts/audit --build ${PROJECT_BINARY_DIR})
  set_tests_properties(Audit.EveryPromiseHoldsUnderFaults PROPERTIES LABELS release-only RUN_SERIAL ON TIMEOUT 900)
  add_test(NAME Audit.ExcusesOnlyWhatThePromisesDo
           COMMAND Python::Interpreter -B -m pytest -q -p no:cacheprovider tests/audit
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(Audit.ExcusesOnlyWhatThePromisesDo PROPERTIES LABELS release-only)
endif()
