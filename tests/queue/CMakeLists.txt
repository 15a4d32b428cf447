# It has its own program, since it replaces operator new.
fablock_tests(queue_tests)
target_include_directories(queue_tests PRIVATE ${PROJECT_SOURCE_DIR}/bench)
