add_test(NAME runner COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(runner PROPERTIES LABELS release-only ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/scripts)
